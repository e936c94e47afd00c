# The outside check on edition 5

[The check](../tools/outside/README.md) knew editions 0 to 4, and `init` had begun to found edition 5.

## The old chains

| chain | what today's commands did | what was done |
|---|---|---|
| continuous | `init` fell back to edition 4, but only because a window of 100 leaves no room for votes. | They now name `rules=4`. |
| `amended` | `propose --preset continuous` raised the window to 112 and turned votes on, which the judge does not know. | It names `rules=4`. |
| hourly | They get edition 5, which has no votes there. | Nothing: they follow the default, as before. |

No rule or limit of theirs changed, and none needed the last release's program.

Each way of founding them was started. On seed 60113, `amended`, `application`, `ninth` and the four old episodes passed. The other chains were not played, but for `upgraded`.
**That broke P42, P64 and both rules of P103** when I ran it at idle priority on busy cores. The leader waited up to 2.8 s for a core at those times. On three cores of its own, with the same seed, those of P64 and P103 held.
**But P42 broke again, and P76 did,** with a median error of 30 blocks in the forecasts. The leader again waited for a core when blocks were late. P76 is not traced, and this chain has yet to pass on these rules.

## The new episodes

Teaching the main judge votes and the kernel would have put every theme on the default chain. But its rules for silence, agreements and outages would each have needed a twin.
So four short episodes have a judge of their own, written from the documents. The default chain therefore meets no volleys, floods or pruning here.

An application's verdicts can be worked out only if the judge knows its code, so the check brings its own. It has ten deeds, seven of them hostile, and is deployed twice.

Old images allow a theft only if the honest seat has no veto in them. A stolen key would need a program that votes with it. A seat that had been dead for a window when the images were taken needs none.
**With the witnesses put back too, that theft was settled,** so they alone prevent it.

Blocks are 400 ms. Each figure is from one run on loopback, on a machine that others were using.

| run | cores | result |
|---|---|---|
| `bad_day`, seed 1 | 3, 99% busy | **Failed.** In three of six faults of a twin, most payouts took two or three blocks. With no fault, 19 of the last 45 did too. |
| `bad_day`, seed 60113 | 8 for three episodes, 90% busy | 20 of 385 payouts under a twin's fault took more than a block. Only my rule for receipts failed. |
| `bad_day`, seed 71209 | 8, half busy | All 417 took one block. **A paused leader seemed to cost 8.9 s;** see below. |
| the same, with a sender that waits for no answer | 8 | It passed. All 582 took one block. A lost leader cost 0.7 to 1.6 s, and payouts resumed 1.1 and 1.9 s after the power's return. |
| `broken_seats`, seed 60113 | 8 for two | It passed. The longest wait was the window's 170 blocks. The next 165 withdrawals that were timed took one block, before and after a power cut. |
| `broken_seats`, seed 71209, with the added sender | shared, at idle priority | **Failed.** The wait was 190 blocks. The buckets ran out after just 170 ticks, but the leader was starved, and 20 blocks were no ticks. The rule counts blocks, and stays as it is. |
| `old_images`, seed 60113 | 8 for two | It passed. A lost block's receipt was refused from the first second on. |

## What failed, and whose fault it was

- **Bug 3440, in the product.** `kestrel attack` could not start once the recorded epoch was one that votes had settled, since it expected a span. It now goes by the end.
- **The paused leader.** Blocks went on after 0.9 s. But my twelve senders each wait for two replicas, and within a second all were waiting for the paused one. One more sender now waits for nobody. The limit and the seed are the same.
- **The era.** I expected it to rise when witnesses find old images. It rises only if the replicas are told, as the API says. The rule now demands a firm wait in every status of that window, and kept receipts must still verify.
- **Receipts.** My rule took a valid withdrawal to another payee for an overdraft.
- **The liars' report.** They attacked three epochs, and the users stopped before the third closed. They now attack one.

## A second reading of the model of votes

[That model was changed](absentees-and-newcomers.md) after searches with three pending epochs failed, so that a game's window runs from its first claim. **The change is right.**

- I ran the old model again. Four of the first eight searches of `-sweep 1 -pending 3` fail, and I stopped the rest. In the trace that I read, a game ends although the seat has been heard for only three ticks since its first claim.
- A real game cannot. Entry closes a window after that claim, and the timers on a path count disjoint ticks since then. [The page](../docs/votes.md#what-is-promised) was reworded to match, and now asks less of an honest seat.
- The failure does not return with more pending epochs. A game exists only under a true claim on each earlier epoch, so from its first claim on no earlier lone lie can keep the seat's vote out. That is an argument, and I searched no more than three.
- All twelve searches now hold. So do the twelve of `-sweep 1` when a game may empty the seat one tick sooner than the model allows.
- Every planted error is still caught. One was moved to a smaller size, and is still caught at its old one, in minutes.

The ledger's tests that changed with that rule keep their assertions. Three gained a vote before the game's end, which is the new assumption and no more.
