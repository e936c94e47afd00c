# Bug 310: a command was killed between its order and the minutes

**How it showed.** In the outside check of `d1fb93a`, with seed 31. One payment with a `--reference` was made twice, in blocks 464 and 467 (P35). Its directory held two orders, and a draft that was a second name of the older.

**The cause.** Two equal commands had joined one party. One stored its order, and was killed before it wrote that in the party's minutes. The other looks only for orders that the minutes name, so it made a second.
A later retry then found the first, and sent it. The links through which this caller names his key played no part.

**The fix.** `keepNew` writes the order's id in the minutes before it stores the order. An id that has no file is passed over.

**The test.** `TestACommandTakesUpTheOrderOfAnEqualOneThatWasKilledInItsTurn` failed before, with a reference and without.
On real processes, we had `strace` kill one command as it deleted its draft, while its twin waited to connect. One reference then had two orders before the fix, and has one now.

**What it cost.** One more write, which is not synced.

**Where it is weakest.** A command that takes up such an order does not sync its directory, which the killed one may not have done. That needs a power cut within seconds too, and was only read. Nobody else has attacked the fix.
