# Bug 304: a key's orders were found only by the name of its file

**How it showed.** On real processes. A link that had never signed, whose target had been made anew, paid again despite its `--reference`. A copy of the key did too.
Bugs [192](bug-192-a-link-to-a-key.md), [202](bug-202-orders-went-with-a-links-target.md) and [153](bug-153-a-second-link-to-a-key.md) had the same cause.

**The cause.** Only a path led from a key to its orders, and a key can have any number of paths.

**The fix** (`internal/ui/wallet/signposts.go`). Before it signs, a command places a signpost, `~/.local/state/kestrel/orders/ADDRESS/CHAIN`, which is a link to the orders. `XDG_STATE_HOME` moves it.
A key file with no orders of its own follows the signpost, and gets its own link. If the orders have gone, a command that might repeat one of them refuses. If they have moved with their key, the signpost follows them.
Of two files that first sign at the same time, one fails having sent nothing, and follows the signpost when it is run again. Orders stay where they are, in the same format.

**The tests.** `TestAKeyFindsItsOrdersUnderANameThatHasNeverSigned`, `TestAKeyRefusesOnceItsOrdersHaveGoneWithItsFileButNotOnceBothHaveMoved` and `TestTheFirstCommandsOfTwoCopiesOfAKeyPayOnceThoughTheyOverlap` each paid twice before the fix.

**What it cost.** A link in the user's home for each key and chain, and one more call in a new file's first command. `--orders-dir` neither places nor follows a signpost.

**What was not taken.** Keeping the orders themselves in the home would lose them wherever the key lasts and the home does not, as in most containers. For the same reason the links of bugs 202 and 153 stay.

**What it cannot do.** A copy that another user or another machine signs with still needs a shared `--orders-dir`. Two copies that both had orders before this release keep them apart, and the later one says so in each command.
A key's first command says so if no signpost can be written.

**A run on real processes.** Four scripts paid the same 30 references, under random kills, with a new copy of the key for each try. They paid $142 before the fix, and $30 after.

**The attack on the fix.** On real processes, a key that is unpacked afresh for each job was refused every payment after its first. That is [bug 350](bug-350-a-key-that-is-unpacked-for-each-job.md).
With no home, and with one that cannot be written, commands pay and their JSON is whole (`TestAKeySignsWithoutAHomeThatItCanWriteTo`). A home that two users share was only read.
The repository's own scripts, and two of its tests, left signposts in the real home. They now set `XDG_STATE_HOME`.
