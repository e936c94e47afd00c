# Drafting blocks without changing the ledger

> Drafts still work in this way. The pool no longer has queues for seats, since [the ledger asks for their moves](rounds.md), and users no longer only
> take turns, since [they can bid](bids.md).

**The problem.** A refused move takes no slot, and a block that is not full must hold every valid
move that was waiting. So the leader has to know which moves are valid before it proposes, and
validity depends on the moves before it in the same block: a duplicate, a bisection of a node that
the same block creates, a second withdrawal that is no longer free. Yet the block may never commit.

**Options.** These were compared on paper; only the last was built.

1. *Propose everything, and let replicas refuse when they apply.* Garbage would then travel through
   Raft to five disks, and fifty honest validators would make every block fifty times larger.
2. *Copy the state for each draft.* 24 MB of balances and a graph of up to 420,000 nodes, every two
   seconds, on the path that decides how soon a move is committed.
3. *A second, cheaper predicate for validity.* A twin of the rules that can disagree with them. If it
   is too strict it censors the honest side in a block that counts as a tick.
4. *One set of rules with an undo log.* `Draft.Try` really applies the move; `BuildAndUndo` takes the block
   back; `Apply` runs the same code and keeps it.

The price of the undo log is that the leader applies each block twice, and that each rule must record its undo.
The tests check the undo: after every draft, in every test of the package, the snapshot must be
byte for byte what it was. And `Apply` sees only the accepted moves, so a refusal that left a trace
shows as a diverged header.

**Blocks hold no signatures.** The ledger is trusted, and many game moves share one signature, of
which a block may take only some. The replica that receives an envelope checks it once.

## Holes that building it showed

- **The last page holds older records.** The outbox is not cleared between epochs, so the page that
  ends an epoch may go on with accepted records of a larger, earlier one. Requiring the *page* to lie
  within the epoch's count would pay those a second time. The ledger counts *records*
  (`TestPagePaysItsOwnRecordsOnce`).
- **The next dispute can crowd out payouts.** An epoch can close in the block that confirms the one
  before it. If seats simply took turns, 150 liars opening the next flood would leave the honest seat
  about 10 slots a block, and 313 pages would take 31 blocks. Pages therefore go first in the lane.
  They are finite, and a block that they fill is not a tick, so this costs the dispute nothing.
- **The bound on payouts assumed that an epoch runs for 1,800 blocks.** It runs longer when the epoch
  before it is slow to confirm, which shortened epochs make common. An epoch now admits at most
  `block_moves x epoch_blocks` messages however long it stays open.
- **On a short trace the reserve is larger than the trace.** 512 withdrawals x 128 steps x 20 blocks
  is already more than 2^20. The reserves are capped at half of an epoch's steps.
- **Bad proofs are free to send and not free to check.** A seat could queue 12 MiB of them for each
  block. After 512 KiB of failed proofs, the rest of that sender's queue is refused unread.

## Taking turns slows the busiest accounts under stuffing

`bank-run.toml` sends 222 withdrawals a block, with zipf 1.1, all through the flood. Its first report gave
`save_p99_ms` 86,370 against our target of 2,500. The record showed who waited and when. Outside the 90
censored ticks the 99th percentile was at most 2.02 s in every stretch of 25 blocks. Inside them 256
stuffers filled the users' lane, so each account's turn came 2 to 8 times a block, and the three busiest
accounts, which send more than that, fell behind by up to 131 s. They made 4,377 of the 4,398 requests that
took over 5 s. No account's first withdrawal took more than 2.1 s.

Two changes would make the figure pass: a class of their own for all withdrawals, or 16 withdrawals to a
turn. Neither was made. A withdrawal costs a stuffer the same cent as a payment, so both would beat only our
own stuffer, and the second would let a real one delay light users sixteen times as long. Serving the oldest
move first would let a stuffer's backlog delay everyone. What would really help a busy account is to let it
bid for slots, which [came later](bids.md).
