# Bug 723: after a restore, one reference paid twice

**How it showed.** A named transfer was rejected, and replaced with `--anew`. A restore then lost both. The command was run again on its own machine and on another, both exited 0, and $18 arrived for a transfer of $9.

**The cause.** A replacement's reference is derived from the id of the rejected move. The command began at its newest file, found that unsaved, and sent it under the derived reference.
The other machine found nothing under the name, and paid under that. The model has no restore, so there a saved move is never unsaved.

**The fix.** The command goes back through its files, and then to the name, until it finds a saved move. The ledger's answer alone then says which reference comes next, and a file is resumed only if it has that one.
A first payment and its retry make no more calls than before. An unsaved replacement costs one more.

The same function now says when a file is older than the ledger's memory. That also mends **bug 725**: `kestrel status --reference` said of a forgotten payment that there was none, and that running its command again would "pay it once".
On another machine that paid twice. Beside the file it now exits 3, and elsewhere it gives the condition.

**Two more cases.** A lost replacement was signed, so whoever kept a copy could still send it. It now [names a block](../conditions.md) that the restore has lost too, and is refused.
And an unnamed replacement that was killed before it reported was resumed under its derived reference. Its file's name now has the reference that it replaces, and it is resumed only while the ledger has that failure.
`TestACopyOfAReplacementThatARestoreHasLostIsRefused` and `TestAnUnnamedReplacementThatWasKilledIsMadeOnce` play the two.

**The tests.** `TestAReplacedPaymentThatARestoreHasLostIsMadeOnce` failed before, in both orders. So did the new line of `TestAFileThatIsOlderThanTheLedgersMemoryStopsItsPayment`.
