# Bug 609: a newer library would raise the stores' format, and going back took that for damage

**How it showed.** A reviewer renamed the file in which Pebble keeps its format, as a later release would have. Each of three replicas then took its log for damage, moved it aside, and asked to accept a loss.

**The cause.** There were two. The stores were opened with `pebble.FormatNewest`, so any update of the library changed what is on the disk. And Pebble's refusal of an unknown format is an ordinary error, which `storage.IsDamage` counts as damage.

**The fix.** The format is named: 24. `storage.CheckPebbleFormat` reads the marker before Pebble does, and reports a higher number as unsupported. A replica checks its log so before it writes to any store.

**What it costs.** The marker is a file's name, and has no checksum. If damage raised that number, the replica would stop and name the store, and an operator would have to move it aside.

**The tests.** `TestGoldenStoresInALaterFormatStopTheStartAndAreLeftAlone` and `TestGoldenStoresAreNotRaisedToANewerFormat`.
