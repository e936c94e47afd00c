# Hearing the seats of a continuous chain

The ledger's rules take two new entries from the leader: a roll of absent seats, and an agreement. One wrong name on 300 rolls in a row is a theft,
and each block that the agreement misses adds 2 s to a wait whose target is 10. The rules are 27 to 29 of "Continuous settlement" in docs/protocol.md.

## Presence

| option | why not, or why |
|---|---|
| the reports of the majority that closes the round | A seat with one path, to a slow replica, makes all its moves and yet goes dormant. The model shows the theft. |
| a bitmap over the call's seats | 25 bytes, but the leader must keep old lists, and a replica that is stuck on an unknown call makes everyone present for ever. |
| a flooded list at each call and new connection | It queues behind megabytes of moves, and a replica with no call sends none. |
| **8 bytes of each owner's key, in every report** | 1.6 KB ten times a second from each replica, or 0.6% of a link between two. It needs no call and no state, and reports go ahead of moves. |

Two keys with the same 8 bytes are present together. That keeps a dead seat awake, which a holdout can do anyway.
A link carries only a signer's newest report, so a seat stays named for 1.25 s after its last connection. At first the genesis's constants decided whether to name anyone.
After an amendment of an hourly chain, every seat would then have been absent. The call now says so, and a replica with no call names its seats.

## Endorsements

An agreement confirms only the oldest pending epoch, and a block holds one. So a backing needs one signature, and the seat's client makes the next when a head shows a confirmation.
Signing all 19 would save no block: four pending epochs were confirmed in four blocks. It would let liars cost each replica 19 times the checks.

The design kept the first endorsement of each seat and epoch. Then one lost flood, or one wrong signature from a validator that is later repaired, costs a whole window.
Here each seat has a slot in each call, as for claims. That is about 45 KB a call on each link, and a signature that is already held is not checked again.

## Counting the blocks

The close, the claim with its agreement, and the pages take one block each. Pages cannot share the agreement's block, since that confirms at its end.
Two rules of the hourly hearing would have cost a block:

- A seat had no turn until it backed the open game. If one block confirms an epoch and closes the next, the pages would wait for the slowest execution. Any seat is now asked for pages.
- A seat has one turn in a round, so it would then have missed its claim. A turn that has had no claim now gains one when the backing grows. Dealing the turn again was rejected, since it would double the liars' first credit.

On five simulated replicas 160 ms apart, with the honest seat's one path ending at a follower, all nine epochs were paid within 3 blocks of saving their first withdrawal.
Beside a liar who claimed first in every epoch, the waits were 21 blocks, with a window of 16 and a spacing of 4.

On real processes, two minutes of the scenario agree (3 million accounts, one validator and 199 stand-ins, 2 s blocks) paid 3,120 withdrawals on a very busy machine.
From the request, the median was 6.0 s, the 99th percentile 8.1 s and the longest 9.97 s. Some epochs took a third block from close to payout, for a reason that was not traced.

## Holes that the design did not name

- **A twin that has stopped executing** answers all that it is asked, so it kept the turn, and nobody played the later games. The line that backs fewer epochs now loses it.
- **A round can be older than the head.** A validator drops a confirmed epoch, and its backing then starts below the call's oldest game. A line keeps the epochs that it has backed.
- **A head said only that the oldest game was backed.** A connection that swallowed later backings would have looked sound for a window. Heads now name the last epoch that has come.
- The seat's client took a head with two unrecorded epochs for a forgery, and hung up. The first run on simulated replicas stopped after two epochs.

## The largest call

`BenchmarkTheLargestCall` has 6,601 games and 6,400 due nodes, on a busy core. The call has 2.3 MB, and 12.5 KB once compressed against the last.
Reading it and dealing 200 turns takes 12 ms, and compressing it 14 ms for each link. With all 32 epochs that the rules allow it has 3.2 MB, of the 4 MiB that a link carries. So the encoding stays as it was.

## Each rule of the review, and what fails without it

| rule | the change that was tried | fails |
|---|---|---|
| 2 | ignore a new era, or the setting `restored` | `TestAfterARestoreNothingIsConfirmedEarlyForAWindow` |
| 4 | count only reports that come in time to close a round | `TestOnlyASeatThatNoReplicaHearsGoesDormant`, `TestASeatIsAbsentOnlyIf…` |
| 7 | ask a leaving seat for moves | `TestALeavingSeatEndorses…` |
| 8 | keep asking about a confirmed game; forget a line's older epochs | `TestAConfirmationInMidRound…`; `TestABackingThatHasDropped…` |
| 11 | close a call at once if it has no game | `TestATickNeedsARoundWhileAnEpochIsUnpaid…` |

## Changed tests

- `TestAReplicaDoesNotStartOnAContinuousChain` and `TestAContinuousChainIsNotFounded` went with the gate. Their heirs are replica/continuous_test.go and the scenario agree-small.
- `TestEveryMessageIsReadBack` measures a backing of 32 epochs, which is now the longest.
- `TestMessagesAreReadBackWhateverSectionsFollow` uses tags 2 and 3, since 1 is taken. `FuzzMessages`, `FuzzDecode` and `FuzzWhatALeaderSigns` compare encodings without the new sections, before which a skipped one may come.

## Limits

- A machine that loses its power stays connected until its socket's buffer is full of heads. That takes minutes, and only delays dormancy.
- A connection that is made after a confirmation, in a round that began before it, backs nothing until the next call.
