# Bug 3820: abandoned copies got a waiting move refused

It loses no money and pays nothing twice. But a user was told `busy` for a move that still waited, and that a block then took.

**How we knew.** `guard-slows`, on three starved cores, broke promise 2 with one withdrawal that was refused while at most 65,129 moves waited.
Its record had 2,822 answers of `busy`, of all four kinds of move. None was to a first try, and every move was saved. So no queue was full.
The checker samples such answers, and counts the moves of all queues together, which excused the rest of its sample.

**The cause.** A client leaves a replica that is slow to answer a probe, and sends its waiting moves to the next. The leader's pool never hears that a caller has hung up, so each try leaves a ticket there.
It kept 65,536 tickets beyond each move's first, and refused any more. The run had up to 65,000 moves waiting, most of them tried two to five times. The first guess, that a replica had forwarded its moves again, was wrong: those tries were the clients'.

| option | verdict |
|---|---|
| Tell the pool when a caller hangs up | It needs a new frame between the replicas, and a follower that dies sends none. |
| Keep 16 tickets for every move | That is millions of tickets, which is why there is a limit. |
| Drop the oldest copy of any move | Once more than 65,536 moves have been sent again, that copy is a live one. |
| Let the newest ticket replace the move's first | Anybody who has seen a move could then get its sender refused. |
| **Let it replace the move's oldest copy, and always keep the first and the latest** | Chosen. The limit grows by one ticket for each waiting move. |

**What is left.** The ticket that makes way is answered `busy`. Its caller is still there only if two callers have sent the same move again at once, while the room for copies is used up. A move's 17th ticket is still refused while there is room.

**Tests.** `TestAbandonedCopiesDoNotKeepASenderFromItsAnswer` failed at the fourth try, and passes now.
`TestCopiesAreBoundedInAll` demanded the very refusal. It keeps its workload, and now counts the tickets that stay. That is still an exact number, which is 99 higher: one for each move that comes after the room is gone. Nobody else has read that change.
With the fix, `guard-slows` passed its one run, unchanged and on three cores. Its clients made 139,549 repeated tries, where the failing run had 153,893, and none was answered `busy`.
