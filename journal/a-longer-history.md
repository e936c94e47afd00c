# The first kernel may lengthen the history

**The problem.** The last release founded a chain with a raw guest on 2^23 leaves, so that no guest could outlast a validator. The kernel's fuel must fit two windows in five eighths of a history.
With that chain's window of 361, a block got 6,717 fuel, which is less than one swap. No amendment could change `trace_bits`, so the chains that most needed the kernel could not use it.

| option | fuel a block | why not |
|---|---|---|
| keep 23 bits | 6,717 | one swap in 3 s |
| found a new chain | 4,194,304 | every user must withdraw and deposit again, and the id changes |
| any amendment may change `trace_bits` | the same as below | A raw guest could lose its bound, and a shorter history would have to hold what the longer one had admitted. |
| **only the first kernel may raise it** | **3,605,021** | chosen |

3.6 million is less than a new chain's, since the window of 363 is longer than 300. By arithmetic it is 222 swaps a second at an allowance of 8,100. No drill has played that rate on such a chain.

## Why it is safe

- Terms with an image never overlap those before. Their first epoch closes only once all earlier ones are recorded, so all the games at any moment have one height.
- The open epoch takes messages by the new length while the old games are played. Its steps were already counted apart from theirs.
- A path gains a move, from 23 bits to 32. The new terms must be valid by themselves, so their window covers it. `propose` adds those two ticks.
- A stolen replica's head can now name terms of 32 bits to a validator of a short chain. It could always do so on a default chain, with any image. Terms with no kernel are still held to the genesis's length.

## What assumed one length

Validators, watchers, providers and the explorer already took the length from each epoch's terms. These did not:

| where | what would have happened |
|---|---|
| the ledger made a game, and called the judge, by the **open** epoch's constants | The last short epoch would have had a game of 2^32 leaves, in which no honest validator claims. |
| **each replica's hearing checked claims by the genesis's constants** | It would have refused every claim after the switch, so nothing could be paid beside a holdout. Neither design document names this place. It now reads the height from the listed game. |
| a validator refused terms of another length than the genesis's | It would have executed nothing after the switch, and any lie would have won. |
| `AbsenceLacking` took a short history to mean that a raw guest may have filled the memory | With 32 bits it would have passed a budget that is too short for that state. It now asks how the chain was founded. |
| the checker, and the drills' liars | They went by the genesis. |

`WithKernel` only lowers `block_steps`, so a bounded chain would have kept its largest call of 131,072. `WithLongerHistory` scales that with the history first.

**The default.** `--kernel` raises the length unasked on a chain for real money, since a council that forgot would have no second chance. A trial keeps its own, because its blocks may be too quick for a validator to hash a full history.

## How it was shown

- `tools/repro/bounded-to-kernel.sh`, with `OLD` naming the program of `fb3032d8`. That founded an hourly trial of 23 bits with the raw swap, and 200 ms blocks. The nodes were upgraded in turn, and two amendments brought the built-in guest and the kernel.
  Two liars claimed the last short epoch, and then the first long one, while the validator was down. It came back on an empty disk each time, and won.
  With `restore`, the ledger then went back to a backup of the short history, and did all that again an epoch later. An application then sold tickets.
- On a chain that `fb3032d8` founded for real money, `propose --kernel` gave the figures above, and passed the check of the absence budget. That amendment was not enacted, since each window takes 12 minutes.
- The drill `amend-history` does the same from a pipelined chain, under load, with a provider and the checker. It passed on its first run: 891 withdrawals were paid, and the longest wait was 74 blocks.

All kept their data in memory, on busy cores. None has a full state or a full history, so a wiped validator's time on such a chain is only `params`' estimate.

## What we got wrong

- **The script first passed without testing the wipe.** It waited for an epoch's `claims`, which the ledger sets only at the confirmation, so the validator was wiped after it had won. It now stays down until both liars have a bond locked.
- With the validator down, the liars then made no claim in the first long epoch (bug 3960). `kestrel attack` gave serials to the claims of the hourly epoch before, which has none, and waited for a game that did not exist.
  That had gone unseen because the true claim had always come first, and so had the serial 0 by either count.
