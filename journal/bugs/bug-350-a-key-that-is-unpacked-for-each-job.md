# Bug 350: a key that is unpacked for each job could pay only once

**How it showed.** On real processes. A job copied the key into a new directory, paid, and deleted the directory. Every later job was refused, whatever it asked for, though no order had been lost. It had worked before [bug 304's fix](bug-304-orders-were-found-by-a-files-name.md).

**The cause.** A signpost said only where the orders had been, and not what they were.

**The fix** (`internal/ui/wallet/traces.go`). Each order has a small file beside the signpost, its trace, from before it is signed until it is deleted. If the orders have gone, only a payment that has a trace is refused, and the error names the file to delete.
Any other begins a new directory of orders, and lifts no refusal. If the home can no longer be written, every payment is refused as before.

**The test.** `TestAKeyThatIsUnpackedForEachJobIsRefusedOnlyWhatItMayRepeat` failed at its second job before the fix. Bug 304's tests are unchanged.

**What it cost.** Two more syncs for each move, and an empty file in the home for each reference.

**What it cannot do.** Some orders have no trace: those of an earlier release or of another home, those made while the home was full, and one that a keeper has just put back. If such an order is deleted with its directory, its retry pays again, as it did before bug 304's fix.
A file that has followed a signpost has a link of its own, and still refuses everything until that is deleted too.
A test that starts one genesis afresh, with the same key and the same references, is the same chain in all that a command can see. It needs its own `XDG_STATE_HOME`. (Until [bug 555](bug-555-advice-to-name-another-directory.md), `--orders-dir` would also do.)
