# Bug 1421: an index that could not be written hid the replica's health

**Seen.** The index's tables hung, and Pebble stopped taking writes once its memtables were full. `Archive.Health` then never returned. The metrics and the call `Replica` need it, and those are how an operator learns that a disk hangs.

**Cause.** Since [blocks are indexed in the background](../index-in-runs.md), whoever counted the lacking blocks first waited for the newest.

**Fix.** The health leaves out the one block that is being indexed. Queries still wait for it, since they could otherwise deny a saved move.

**Test.** `TestTheHealthIsKnownWhileTheIndexCannotBeWritten` failed before.
