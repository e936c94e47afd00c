# The ledger asks, on one clock

**The problem.** At `3722c91` seats offered moves, and the leader waited for each connection by a clock of that connection's own. That
clock stood still whenever the delay might be the leader's. So the wait was bounded in blocks and not in seconds. Four times lying seats found a state
in which no clock ran, and the last time they stopped all blocks for as long as they liked with 27-byte TLS key updates. Each was mended where
it was found, until one connection had 25 fields, and eight of them were booleans that three files set.

**The cause** was that one number, the time between blocks, did two jobs. It was how long users waited, and how long seats were given.

**The choice.** Blocks keep a schedule, and a bit in the header says whether seats have had their time. The leader asks for what is due, so a seat
has nothing to send that it was not asked for. [The protocol](../docs/protocol.md#the-seats-port) has the rules, and [the results](../docs/results.md) what they do under attack.
Five things were decided while building it.

**A backing names nodes, and a pass earns nothing.** A lie agrees with the truth up to its first false leaf, so nearly all that is due under the
true claim is due under the lie too. A liar that backed only its claim would be asked thousands of honest questions in random order, and would use up its 40 KiB
passing them before it was asked its own. We could have given credit back for a pass. But then each seat could draw seven questions a sweep for nothing, or
12 MB a round from all of them, and could pass until it held the same question as its friends. So a backing may list 32 nodes instead. That gives liars nothing
new, since they could always make a claim with just so many nodes due under it.

**The lane keeps no copy of the game.** The old one played each move on a copy, because a seat could offer a move that built on another in the same block. The copy took most of a
second to make for the largest game. Now only what was due after the last block is asked for, and a due move stays due until it is made. So each answer is checked
against the ledger as it stands. Our first sketch stopped there, and was wrong twice:

| a block would refuse what the lane took | what it would cost |
|---|---|
| a seat's second claim, with one bond | A liar answers first with the true claim. The honest one is dropped as a copy, and then the liar's is refused. |
| a second proof under one false base | The round counts a move that the block lacks. |

The lane counts those two, and every test of the ledger checks that a block takes all that a lane took. If one ever did not, the leader would withhold the tick.

**Every replica asks for parts,** and not the leader alone. With only the leader asking, one leader whose reads hang would hold the only copy of a state, the state would
never be recorded, and no later epoch would close. Parts use the same credit as moves, which spares a second set of rules. Two differences remain: a copy of a part earns
nothing, since no clock runs on parts, and a turn has at most 16 unanswered, or five replicas could put a seat on 100 Mbit/s two turns behind.

**A seat has four connections in a queue.** With two, a validator that dials again while it keeps the old connection would push out its twin. With four and
plain rotation, three dead ones would cost three ticks. So a backing moves its connection to the front, and a passed or unanswered question moves it to the back. A seat
never hangs up on a silent connection, because the one that it gave up might hold the turn of a leader that is only slow.

**A jammed link makes no tick, by default.** See [jam](jam.md).

**How it is checked.** Package `round` does no I/O. Its simulation plays a leader that stalls and commits slowly, an honest seat at 100 Mbit/s and 100 ms, and up to 199
hostile seats that go first on the link. It fails on any tick that leaves out a move that was due when its round began, and found none in 400 seeds
(`SEEDS=400 go test ./internal/replica/round`). Of 26 rules that we broke by hand, in the core, the loop, the handshake and the lane, the tests caught 25. The last was a
seat's allowance for downloads, which the kernel's pacing enforced in its place. Pacing cannot limit requests for parts that are missing, so there is now a test of those.
