# Bug 43: seats that send copies outlast the promise

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**The attack that showed it is defeated, but the bug is open:** with commits of half a second, a model of stronger liars still passes the promise.

**How it showed.** 199 seats back the same few nodes, give one move away at a time, and each send a padded copy of it. On real processes, together with [bug 44](bug-44-parked-calls-slowed-every-block.md), a withdrawal was paid
671 blocks and 1,343 s after the close. The promise is 640 and 1,281. In simulation, with commits of 480 ms and without bug 44, it was 659 blocks. With 640 seats it was 767.

**The cause.** The bound allowed 45 blocks that are neither full nor ticks. That was fitted to one attack, with quick commits and 199 seats. A round's clock stands both for the commit and for the answers' bytes,
so once the commit has used up the half second that a block leaves, every copy is delay. And each copy earned credit for more.

**The fix** has four parts. None shortens a round or changes which blocks are ticks, so 222 stands.

1. *Credit follows the settled front* of a secretly shuffled turn (`round/turn.go`). The honest seat settles its own front, so it is asked at least as fast as before. A question that stops being due in mid-round is *moot*, and leaves no gap.
2. *A seat is asked for only one of any rival leaves.* Liars backed both, and so doubled their copies of each proof.
3. *The leader catches up* (`Rounds.CatchUp`). A round that ended just after a late block lay idle until the next was due. That block may now come early, by as long as answers have held the link.
4. *The allowance is derived* from the constants (`chain/slow.go`). The reference's is 48, and its promise is still 640. Drills and the outside check keep their old limits, as `drill_bound`.

| the wait, in blocks | commits | before | after |
|---|---|---|---|
| the attack, on real processes, with parked calls | 315 ms | 671 | 540, or 1,081 s |
| the attack, simulated with the real rules, without part 3 | 300 ms | 594 | 528 |
| the same | 480 ms | 659 | 611 |
| the same, with part 3 | 500 ms | | 599 |
| the greedy model, at its best plan | 333 ms | | 602 |
| the same | 400 ms | | 627 |
| the same | 500 ms | | **662** |

The greedy model (`round/greedy_test.go`) has no game. It counts every question as a largest answer, uses all 222 ticks, and slows 16,384 pages too. It fills lanes with the splits, and then gives six proofs away in each round.
Nobody has built real liars that do as well, and nobody has shown that they cannot. With 10 proofs a round it got 664.

**The tests.** The three in `internal/replica/leader/outlast_test.go` failed before, and pass with the same attacks. The one with 640 seats waits 668 blocks, and passes because that chain now states a looser bound. `round/front_test.go` has each rule.
`TestGreedyLiarsStayWithinTheDerivedBound` tries three chains, and `TestGreedyLiarsCannotOutlastThePromiseWithCommitsOfHalfASecond` is marked as expected to fail. `go run ./internal/lab/leech/play` plays the attack on real processes.

**What it cost.** A seat that passes a move earns no more credit in that turn, unless another seat makes it. The honest validator passes a true move only if it doubts its own history. A block can be up to a quarter of a block early,
and a slow seat then loses idle time that it was never promised. A chain with quick blocks states a far looser bound: with 500 ms and 200 seats, 1,000 blocks.

**What was tried, and failed.**

- Part 1 alone left the greedy model at 693, and parts 1 and 2 at 684.
- *Letting the clock run during a commit in mid-round,* in the greedy model only, gave 660 for 662. Allowing blocks half a block early as well gave 659. The time that it saves lies idle, since blocks keep their schedule. So it was not built.
- *Sending the block that is no tick at the start of a late round,* so that the round's clock can run through the whole of its commit. That was built into the greedy model's leader, with commits of 500 ms.
  It gave 656 where a block may be a quarter of a block early, as now, and **634** where it may be half a block early.
  It was not built into the replica. The model lets answers be judged during that commit, which is not safe today: a lane's entries expire with the next block, and a liar's unstake in that block could displace an honest move.
- A spare tick between rounds would give a lie more ticks. Forgiving some of the answers' bytes would give a slow seat less time. Both are ruled out.

**What is left to try** is to overlap the commit that *ends* a round with the next round. That would give every round 500 ms more, and 100 are enough. But the leader would have to ask and judge against a block that it has built and not yet applied.
The plan that gave 634 needs less: a lane that outlives a block with none of the game's moves and no unstake in it, and blocks that may be half a block early. It leaves only six blocks to spare, and only one plan of the liars' was tried on it.

**The attack on the fix.** Someone else found no way to gain a tick by it. No attack was played on real processes.

- *Read:* each refusal that makes a question moot follows from the committed game and the move's name, so no answer of a liar's can settle an open question. The honest validator backs one claim, which has no two rivals under it.
  It passes one move among others only when it doubts its history. A block is early only after its round has ended, and the schedule does not move.
- *Tested:* in `TestLiarsWhoAnswerPassOrBackRivalsCostTheHonestSeatNoRoundTrip`, up to 30 liars answer, pass and offer false rivals, over 200 seeds. The honest seat never needed more round trips than it does alone.
  The simulation of a leader that catches up passed 400 seeds.
- *Found:* the looser bound had two side effects, which are [bug 230](bug-230-the-looser-bound-reached-two-checks.md).
