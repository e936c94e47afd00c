# Bug 136: false hope kept a user out of the draws

**How it showed.** [The lottery](bug-32-cheaper-hosts-kept-every-user-out.md) is only for callers who are turned away. A flood had the user let in, to a queue that never reached him, and each such try cost him his client's 15 s.
In the schedule's simulation, with 1,000 calls a second at one port, he was not served within ten minutes in 4 to 8 of 10 seeds.

**The causes** were two. A newcomer had hope if he was as cheap as the head of the queue, and that could be a dear host of the flood's which had won a draw.
And a flood that hung up all its calls every two seconds ended the swamping for a second, in which everyone was let in.

**The fix.** The head counts by its rank, which for a winner is the lowest. A swamped port also puts out a heavy caller who has waited a second, has no hope, and has not got as far as a request. He then calls again, and takes part in the draws.

**The test.** `TestNeitherDearWinnersNorPausesKeepAUserOutOfTheDraws`. Neither flood was played against real processes.

**What it cost.** Under a flood, a dear host may be reset in the middle of its handshake, where it used to wait.

**What is left.** A flood that pauses still leaves less time for draws: at one port, the longest of ten waits was three minutes, against 72 s beside a plain flood. A user has five ports.
One who has made a request can still wait on that connection until his client gives up. A flood that fills every place and keeps the queue short was not played.

**The attack on the fix** was only read, and found no new way.
