# Bug 2520: a thief's messages followed a top-up

**Found by** a tester of the fixes to amendments. On an hourly chain, a repair's notice ran out while the open epoch was empty. The operator topped up the escrow, and a thief then made and withdrew $499 with the broken guest.

**Cause.** The leader [refuses messages](bug-2214-traffic-blocked-a-repair.md) only once the epoch would have closed. An empty one needs a message first, and so the gate was open. The same held for an epoch that was not yet due, on any chain.

| option | verdict |
|---|---|
| After a top-up, admit only a harmless message | Nobody knows which messages a broken guest mishandles, and the balances outlast the repair. |
| Shut the gate as soon as the notice has run out | An empty epoch would never close. |
| **Refuse the top-up until the gate is shut** | Chosen. Every message that the broken guest will get is then on the ledger before the money is. |

**Fix.** From the end of a repair's notice until the gate shuts or the epoch closes, a top-up is refused as `repair_due`, whose text says what to do.

**Cost.** Whoever pays may have to send one withdrawal first, or wait until the epoch is due. A top-up before the end of the notice is taken as before, and so is one for an empty epoch that has [no room left](bug-2441-a-full-guard-stopped-a-repair.md). A thief can follow either.

**Test.** `TestNoMessageToABrokenGuestCanFollowATopUp`. On real processes the thief got the $499 before, and not after.

**Open** for those two. A thief who sends before the notice ends also adds to the debt that a top-up must cover, as a tester showed with `thief-first.sh`. `TestNoMessageToABrokenGuestCanFollowAnEarlyTopUp` is marked.
Users must be able to call and withdraw during a notice, and the leader cannot tell a thief's messages from theirs. Refusing top-ups for the whole notice would delay their payouts and save nothing, since what the thief withdraws meanwhile must be paid too.

A client of 3fddd8af does not know `repair_due`, and says that the top-up may or may not be saved. It is not.
