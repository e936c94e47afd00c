# Bug 2213: watchers served scratch that had been cleared

**Found by** the tester of edition 3, with `read-after-clearing.sh`. After an amendment with `--scratch clear`, `kestrel read` gave the old application's words until the watcher restarted. No release had this.

**Cause.** A watcher refreshes its copy of scratch from the tiles that the guest touches, and an installation touches none.

**Fix.** It copies all of scratch again at each installation.

**Cost.** One more pass over scratch for each new guest.

**Test.** `TestScratchIsReadAsTheNewGuestFindsIt`. The script exits 0.
