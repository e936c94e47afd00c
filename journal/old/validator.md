# A validator that remembers nothing

> The one path of recovery stands. The rules for sending a move again were replaced by [the seat's offers](seat.md), and the figures are from
> plain bisection, which [wide splits](../wide-splits.md) replaced.

**Problem.** Moves can be lost by a silent replica, a fallen leader, a censor, a full pool or a crash, and each
tick that passes without one counts for a lie. A path of recovery for each cause would be five paths that are
seldom run.

**Choice.** One path. After every block the agenda is drawn up again from the game and the true history, so a
lost move is simply still on it. Anything worse (a block that does not fit, an epoch confirmed before it was
executed, a history that fails its check) makes the validator drop what it is doing and start again from a survey of the ledger, as
after a crash. Only checked states are carried over.

## When to send again

Sending everything in every block is simplest, but behind full blocks the copies would fill the seat's queue.
A timeout cannot tell a lost move from one that waits its turn. The ledger has an exact signal: a tick holds
every move that was waiting. So a move is sent again when a tick passes without it, unless it left in the second
half of the block.

At first that also changed replica at once. But receipts arrive just after their block, so a plain refusal looked
like a loss, and the change cancelled the receipt that said why. Now the replica has a quarter of a block more.
A silent stream is left after 625 ms rather than 2.5 s; with the longer wait, pausing the replica just before a
block cost one block (80 against 79).

With 2-second blocks and a slow liar, each of these left `excess_blocks` at its floor of 2, in one drill each: the
followed replica paused, muted, deaf or isolated; the leader paused; the leader killed at the confirmation.

## Fifty validators, one set of moves

We thought of letting a validator stand by while another key is seen making the true moves, and step in after
one tick. It needs no trust and fits the two ticks a move, but a liar who copies moves and then stops gains that
tick. We measured first. In `scenarios/crowd.toml` without its watchers (600 lies, a window of 90), the five
replicas used 51 CPU-seconds with one honest validator and 66 with fifty, since the game refuses a duplicate before
the judge sees it. So every validator sends everything.

## Coming back

    kestrel bench defend --lies 3184 --cores 8 [--cold] [--worst] --json

These are from a machine that was busy with other work (load average 60 to 90 on 32 cores), so the times are upper
bounds. Memory is the whole process, of which the in-process ledger and the liars held 270 MiB (398 with `--worst`).

| start | `ready_s` | `moves_per_s` | CPU a lie | `rss_mib` |
|---|---|---|---|---|
| disk intact | 1.3, 1.7 | 11,000, 7,600 | 3.7, 4.5 ms | 1,035, 1,027 |
| `--cold` | 35.5 | 10,900 | 4.0 ms | 1,034 |
| `--cold --worst`, with the collector at 50% rather than 25% | 67.3 | 8,500 | 7.4 ms | 2,278 |

**Not built: hashing only the due spans after a wipe.** A validator could recognise its own claim on the ledger,
and trust the nodes under it. But against hundreds of scattered lies the due nodes cover the whole trace, and the
highest false total is set by the last node to be answered. It would help only against few or clustered lies.

**Flat over time.** Over 24 epochs of 60 million steps, with 300,000 accounts and 40 lies each, the peak of each
epoch stayed between 345 and 404 MiB of memory, and between 66 and 73 MiB of disk. We have not run 24 full epochs.

**A limit.** The next epoch is executed while this one is disputed, so two histories are held at once. Two of the
costliest kind in a row would pass 2 GiB. The memory limit is soft, and we would rather pass it than claim late.
