# The first whole run after the merges

Hearing, continuous settlement, amendments and receipts were built side by side. The first `.ci/run` of them all failed five jobs of fifteen, on a machine with a load average of 100 to 600.
None of the five was a bug of the product. The second run showed [one](bugs/bug-1160-a-watcher-that-had-found-a-lie-said-it-was-checking.md).

| job | cause | what was done |
|---|---|---|
| `tools/test` | the ledger's test did not know two fields of an epoch that had become public | it works them out from the blocks |
| the linter | two findings in tests | mended |
| `ambush-small` | limits in ticks, and faults in seconds | [a clock that waits for ticks](drills-by-ticks.md) |
| the validator under the race detector | it was ended after 16 minutes, with 29 tests to go | a process for each test, on eight cores. Seven heavy ones are raced only by `.ci/long` |
| TypeScript | sixteen tests' orders expired | see below |

## Wrong guesses

**The TypeScript orders.** A new test ran a program three times with `execFileSync`, on the thread that 24 tests shared. That looked like the whole cause, but the same sixteen failed without it.
A log of each call, with 16 busy loops on two cores, showed the thread standing still for 2.5 s at a time. An order lasts 3 s there, and sending it takes four calls.
Now six tests run at once, and the payments that only set up a user are made anew when a majority has signed that they expired. On crowded cores one test of 95 then failed, which waits for a hung provider. Its order now lasts 6 s.
These tests still have a real deadline, and a thread that gets a small part of a core can miss it.

**Two lost alarms.** Under the race detector two tests of the validator came back from a restart with no alarm, which looked like a race. Forty repeats of one showed nothing.
In both, a file that the first process had saved was gone. The temporary directory had been cleared by hand while they ran.

## Changed tests

Three tests on real processes still expected a client to believe a forged "expired". Each keeps its forger and its checks of money.

| test | change |
|---|---|
| `TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory` | the command must say "may or may not be saved". The forger also answers the call for a receipt, or each of his tries would wait out its time |
| `TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce` | it expects the new sentence |
| `TestAPaymentThatThePageCalledNotMadeIsMadeOnceHoweverItIsRepeated` | its heir is `TestAPaymentThatThePageCalledRefusedIsMadeOnceHoweverItIsRepeated`, whose forger says `no_funds`. `TestAForgedExpiryDoesNotMakeThePagePayTwice` has the forged expiry |
