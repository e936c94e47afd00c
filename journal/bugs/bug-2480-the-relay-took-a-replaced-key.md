# Bug 2480: the relay took a replaced key

**Found by** the tester of the replica's fixes, with `relay-takes-replaced-key.py`. The fix of [bug 2178](bug-2178-a-hung-disk-at-a-start-keeps-seats-out.md) made it.

**How it showed.** All had heard that a key was replaced, and then all went down. One started on a disk that hung, and the old holder linked to it.

**Cause.** The relay runs on an empty disk, so its roster was empty until a sound peer spoke.

**Fix.** It neither takes nor dials a link until it has shaken hands with a majority of the places, not counting its own or other relays (`consensus/linksonly.go`). The boot gate trusts a lost disk's roster on like grounds.

Reading the roster's file in the background was rejected. That fails when the whole disk hangs, and the file lags the log by a second.

**Cost.** A relay that can dial no such majority passes nothing, so that much of bug 2178 is open again. To the old holder the relay is a replica that is down: it stops only once it meets one that runs.

**Test.** `TestNoReplacedKeyLinksToAReplicaWhoseDiskHangsAtItsStart` failed before, with two links.
