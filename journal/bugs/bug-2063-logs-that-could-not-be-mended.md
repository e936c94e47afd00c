# Bug 2063: a replica could not mend a flipped marker, or a log on its own disk

**Found by** the testers of the record and of faults, with `log-on-own-disk.sh`.

**Seen.** With one bit flipped in the name of Pebble's marker, a replica stopped as if a later release had written it. With `log/` a mount point, any damage ended each start with "device or resource busy".

**Cause.** The marker has no checksum, and was the only witness of the format. A damaged log was set aside by renaming its directory.

**Fix.** Pebble also writes the format into its file of options. If that has ours, a higher marker is damage. If the directory cannot be renamed, its files move to `log/damaged-N`, the markers first. That directory and `lost+found` no longer count as a damaged log.

**Cost.** If both witnesses are damaged, the replica still stops. A release that raises the format must delete the old options first, as this one does at each start. The golden test of a later format now changes both.

**Test.** `TestALogWithADamagedMarkerIsSetAsideEvenOnADiskOfItsOwn`.

The tester of this fix found two more of its kind, with `own-disk-again.sh`. An index that is a mount point is now emptied, and a log that is a link stays one (`TestADamagedLogThatIsALinkStaysOnItsDisk`). A damaged index that is a link is still built again beside the blocks.
