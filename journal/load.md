# Landing a load in its epoch

**Problem.** A scenario says how many withdrawals an epoch has, and the drill shortens the epoch to what
they need. If some land late, the epoch that is measured is not the one that was asked for.

**Pace.** A rate in seconds overruns whenever the ledger stalls, and a burst "in the last 30 s" needs to
know the close, which waits for the game before it. *Chosen:* after each block, divide what is unsent by
the blocks that the epoch is sure to have left. No claim is confirmed sooner than a window after the
first, which gives that number during a dispute too. Blocks are planned 90% full, and whatever their
length at no more than 1,000 requests and 2^25 steps a second, so that short blocks do not ask more of
a machine than the reference chain does.

An epoch of 40,000 withdrawals and a full trace then needs under 65 blocks. A bank run with a burst of a tenth took 224, on five
replicas with 2-second blocks: all 394,000 valid requests landed in the epoch, none was answered
`busy`, and `save_p99_ms` was 2,138.

**Valid requests must stay valid in any order.** With zipf 1.1 one account sends an eighth of the
requests, over 200 a block, through five replicas, so their order is lost. Sending them one at a time
would take a day. *Chosen:* a valid request spends only what its sender had when the epoch opened, and
an overdraft asks for more than that and all the epoch's credits, less the requests before it. Only an
overdraft waits, for its sender's earlier requests. `paid` and `rejected` then come out exactly.

*A mistake.* An overdraft was priced as if its sender's transfers of that epoch had all been made. One
that came before such a transfer was covered and emptied the account, and every later request of that user
was rejected: 160 rejections an epoch in place of 50, once the busiest account had drawn a transfer.

*Another.* At first an overdraft also waited for earlier overdrafts, so the busiest account could send
one a block. On the first real run, one request of 3,000 spilt into the next epoch. The tests had not
shown it, because they drive the pure core and the waiting is in the shell. In a bank run it would have
been hundreds.
