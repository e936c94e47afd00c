# Wallets that wait, in held calls

**The problem.** `AwaitWithdrawal` asked each second. With an address and a connection for each wallet, 10,000 worked, and at 20,000 the p99 of a poll was 10 s, since five replicas have 20,480 places in all.
Beside a holdout a withdrawal waits for ten minutes, and a few blocks then pay tens of thousands. The target was 50,000 wallets, each told within 0.5 s of the block.

**The choice.** [`FollowWithdrawal`](../docs/api/wait.md) is a stream. The port keeps it in [a parking of its own](../internal/sys/daemon/holding.go), and the replica wakes it with its [cohort](../internal/replica/query/cohorts.go).

**The result.** Five replicas hold 50,000 wallets, and tell each the truth. One replica with eight cores tells its share of 10,000 within 0.31 s.
**The 0.5 s was not shown for all 50,000 at once.** With five replicas, the validator and all the wallets on the same eight cores, the last heard after 1.6 s. That takes five machines, and was not tried.

## The limits

- **The link.** Strangers share 25 MB a second at a replica. A last message with its packet is about 750 bytes by our count, so 10,000 take 0.30 s. The 0.31 s is at that limit, and 16,384 would take 0.5 s.
- **The cores.** In a profile, the last message took about 20 µs to describe and 30 µs to write on loopback. Closing the connection took more than both.
- **Open files.** Each wallet takes one. The machine allowed a process 20,000, which leaves room for 10,976 held calls at a replica.

## The options

Only the chosen one was built. The others' figures are arithmetic, from the measured cost of a poll (293 µs at all replicas) and of a new connection (about 1.4 ms).

| option | for 50,000 wallets | verdict |
|---|---|---|
| more places, and polls as before | 15 cores; told up to 1 s late | no |
| slower polls, by the forecast | cheap, but late by the whole interval whenever the forecast is wrong | no |
| a long poll of 10 s | 5,000 calls a second. A crowd's connections end with their answers, so that is 8 cores | No, though curl could have used it. |
| `Follow`, with each wallet reading blocks | every payout goes to every wallet | no |
| a stream in the moves' parking | 8,192 spaces, all taken from those who send moves | no |
| **a stream in a parking of its own** | 1.2 cores and 39 KiB each, as measured below | chosen |
| the same, leaving out the fields that never change | 0.18 s on the link, and not 0.30 | Not needed yet. Every client would have to merge messages. |

**Cohorts.** Waking each call at each block would be a poll inside the replica. But all withdrawals of one asset that one block saved on one page go through every stage together.
So one goroutine looks at each cohort, and reads the disk once for it. A block with no news wakes no call, except once after a cohort's first call. Only the end of a debt concerns one withdrawal, so that is read at each heartbeat.

**Truth.** The call passes a read barrier, and later messages come from applied blocks. A heartbeat needs a recent barrier too. A cohort belongs to one era and one count of outages, so its calls end after any restore.
The clients then ask the plain query, which already deals with restores, pruning and silent replicas. So the stream has no failover of its own, and a client that meets an older replica or a buffering proxy still gets its answer.

**An election does not end the calls.** `Follow` ends as soon as a barrier is late, but 50,000 new handshakes would cost more than the election. Each call looks only at its own heartbeat, and then waits as long as any query.
The price is that a wallet at a frozen replica hears up to about 12 s late, where a poll would have left within 2 s.

## Measurements

[The command](../internal/lab/waiters/main.go) gives each wallet a real Go client, TLS, and an address of its own. It checks every answer, and times it from when any replica first streamed the block.
The kernel says when the answer reached the wallet's socket. The client's return comes later when thousands of wallets share a few cores. Each row is one run, on virtual cores of a busy machine.

| wallets | how | to the socket: median, p99, longest | to the return: p99 | other users' first read: p99 |
|---|---|---|---|---|
| 10,000 at one replica | 8 cores for the nodes, and 3 for the wallets; the first version | 0.22, 0.49, 0.50 s | 0.54 s | 0.014 s |
| the same | with late closing and a small stack | 0.19, 0.31, 0.31 s | 0.57 s | 0.008 s |
| 20,000 | all on 8 cores | 0.13, 0.51, 0.54 s | 0.68 s | 0.14 s |
| 50,000, of whom one block paid 41,808 | all on 8 cores | 0.94, 1.47, 1.63 s | 2.36 s | 0.75 s |
| 500 that poll, before this change | all on 3 crowded cores | 0.51, 0.94, 0.95 s | 0.94 s | 0.04 s |
| 3,000, and a replica is killed | the same | 0.24, 1.73, 2.31 s | 2.22 s | 0.16 s |
| 3,000, and a replica is frozen | the same | 0.07, 9.49, 9.71 s | 9.49 s | 1.18 s |

The last of the 20,000 may still have been connecting when their wait began to be timed. In each run of the table, no other user failed, and their moves' p99 stayed under 2.1 s, or 2.8 s with a fault. While 50,000 waited, a first read's p99 was 0.028 s.
The replicas then used 2.1 cores in all, against 0.9 with one wallet, and 39 KiB more of memory for each wallet. About a third of that is its goroutine's stack.

On a devnet with blocks of 2 s, four tries each, in milliseconds after the block's own time:

| | paid in the block that saves it | paid later, since the validators were paused |
|---|---|---|
| `kestrel withdraw --wait`, before | 36 to 43 | 82 to 102 |
| the same, now | 28 to 41 | 23 to 47 |
| the Go client | 17 to 21 | 8 to 33 |
| the TypeScript client | 33 to 43 | 22 to 34 |
| `kestrel pay` | 15 to 23 | |

So the usual case never waited for a poll, since the first query follows the receipt at once. The old command's 0.1 s was luck: it began at a block, and two polls take a block's time.

With 12 cores for the nodes and 4 others for the wallets, and nothing else on them, one later run of 50,000 had a median of 0.10 s and a longest of 0.32 s to the socket. To the client's return those were 0.23 and 0.59 s. So the earlier miss was for lack of cores.

## What each change gained

- **Closing late, and a small stack,** were measured together: the longest went from 0.50 to 0.31 s. A connection now lingers for 1 to 3 s after its last message. Copies of the forecast had made one frame 9 KB, and it is now 1 KB.
- **Heartbeats in batches** halved the cost of waiting. With 8,000 wallets a replica used 1.9 and 1.6 s more than its neighbour in 10 s, and then 1.0 and 0.7 s.
- **The last message and the stream's end in one packet** was not measured alone.

## What failed

- **Held calls first went behind every other caller.** In the first run of 50,000, 23,919 never heard and 206 other users failed. One replica had 9,392 callers queued.
  The wallets' own collector was thrashing, which began it. But by the code a busy port then sends no heartbeats, so each wallet connects again, and keeps the port busy.
  Held calls now queue with the heavy callers by their host's cost, and a test keeps their heartbeats going at a full port. We mended both faults at once, so the run does not show which mattered more.
- **Wallets that arrive at a fixed rate starved each other** on three cores, took that for the replicas' silence, and probed over new connections. They now arrive as fast as they can connect.
- **A run of 50,000 with the wallets on three other cores is void.** Other work had those cores, and only about half had connected when the payouts came. 12,012 had no answer when the run ended, most likely since they had not begun.
  One of 3,000 that poll, on three crowded cores, was stopped after 100 s with no result.

## Not done

- When a replica dies, its 10,000 wallets connect to the others at once. That was tried with only 600.
- Some 430 hosts with 38 calls each can fill a replica's held calls, by arithmetic, without any becoming dear. Wallets then poll, as they did before.
- The wallet page hears of a payout at once, but still asks for the chain's status each second. So an open page still takes a place.
- A command asks the watchers for a verdict before it waits. If they are down, it can tell of a payout up to 5 s late.
