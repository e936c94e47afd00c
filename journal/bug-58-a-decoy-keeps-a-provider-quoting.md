# Bug 58: a decoy keeps a provider quoting until a lie has won (open)

**How it shows.** No honest validator plays. A liar claims a history that is false in its first step, but ends in the true state. Near the end of the window he enters a lie that is true but for its end, and refutes the decoy with it.
On the ledger's own rules, at the reference's window, the lie won in block 303, and the provider's last quote was good until block 328. The runbook promises that it stops in time.

**The cause.** A provider keeps no history, so it takes the decoy for the true claim. Until the lie enters, the game looks like any quiet one. A quote lasts 30 blocks, and the lie needs only a few.
The count of lost ticks from [bug 19](bug-19-a-decoy-hid-a-theft.md) does not help, since the decoy loses none.

**The test.** `TestNoQuoteIsAliveWhenALieWins`, which is marked. Its control has no decoy, and passes.

**What could fix it.** None of these has been built.

- No quote outlives the first block in which a lie could win. That needs no new format. But quotes would grow short, and then stop, at the end of every honest game. Any liar could lengthen that pause with a late claim.
- A quote names the closed epoch's true end, and the ledger refuses it once another is confirmed. That costs no sale, but changes the quote, the ledger's rules and both clients. It is the one to try.
- A provider hashes the history as a validator does, and needs as many cores.

None of them saves what a provider has bought before, which a lie that wins can take in any case.
