# Bug 58: a decoy kept a provider quoting until a lie had won

**How it showed.** No honest validator plays. A liar claims a history that is false in its first step, but ends in the true state. Near the end of the window he enters a lie that is true but for its end, and refutes the decoy with it.
On the ledger's own rules, at the reference's window, the lie won in block 303, and the provider's last quote was good until block 328. The runbook promises that it stops in time.

**The cause.** A provider keeps no history, so it takes the decoy for the true claim. Until the lie enters, the game looks like any quiet one. A quote lasts 30 blocks, and the lie needs only a few.
The count of lost ticks from [bug 19](bug-19-a-decoy-hid-a-theft.md) does not help, since the decoy loses none.

**The fix** (`lastSafeBlock` in `provider/claims.go`). No quote outlasts the first block in which a lie could win, whichever claim is true. No claim wins before the game has had a window of ticks.
If the game has only one claim, a lie also needs a block for each move of a path, since the lane checks each move against the block before. So a game that nobody disputes stops no quote.
In one with rivals, quotes stop two blocks before the window is over, until it is decided. A call then waits up to 1.5 s, and ends in `unavailable`, after which clients ask again.

**The tests.** `TestNoQuoteIsAliveWhenALieWins`, which [now asks the provider's own handler](../changed-tests.md) and has the lie enter at three moments. All three fail without the fix. `TestAProviderQuotesInEveryBlockOfAQuietGame`.

**What it cost.** In the last 30 blocks of a game, quotes shrink to 5 blocks. A disputed game ends with a pause of two blocks and as many more as the true claim has lost ticks: about a dozen, or up to `stall_ticks` if its validator was away.

**What was not taken.** A quote could name the closed epoch's true end, for the ledger to check. That costs no sale, but changes the quote, the rules and both clients, and a provider would still be quoting in the block in which a lie wins.
A provider that hashed the history would need a validator's cores.

Nothing saves what a provider has bought before, which a lie that wins can take in any case.

**The attack on the fix.** In a test on the ledger's rules, the lie entered at each of 2 to 13, 40 and 100 ticks before entry closed. It never won within the last safe block of any earlier tally, so a stale tally is safe too. No decoy was run on real processes.
Of the drills in CI only `market` sells while a disputed game ends. It sold every valid withdrawal, also with liars who move at the last moment. A Go client gives up after five tries, so the pause costs a sale only if it lasts some 8 s, or 40 of that drill's blocks.
At the reference's 2 s, five tries take about 12 s. So a pause of more than six blocks does leave some withdrawals unsold, to be tried again or to go the free way.
