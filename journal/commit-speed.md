# Making the commitment cheap

A validator must hash an epoch's 2^32 steps again after it loses its disk, and that time counts against its absence budget. We set three targets
for it. Two are multiples of `hash_ns`, the time of one SHA-256 of a tree's node on the same machine. [The baseline](old/baseline.md) is the first version that worked.

Figures are from `kestrel bench commit` on an AMD EPYC virtual machine. The first column is
`--steps-log2 30` with seeds 11 to 13, on an idle one of 8 cores. The second is `--steps-log2 29` with
seeds 31 to 33, on 8 cores of a larger one whose other cores were busy.

| target | at `fcb86ae` | at `fecdce4` | |
|---|---|---|---|
| committing, at most 1.0 × `hash_ns` a step (the baseline: 1.67 to 1.81) | 0.60, 0.61, 0.59 | 0.64, 0.70, 0.61 | met |
| executing, at most 0.05 × `hash_ns` | 0.056 to 0.075 | 0.071 to 0.111 | **missed** |
| 8 cores at least 6.5 times as fast as 1 | 4.5, 4.0, 4.7 | 6.1, 4.0, 5.2 | **missed** |

`hash_ns` is still the stock routine, as in the baseline, so that the yardstick does not move. Against
the quicker routine that we now use (`used_hash_ns`), committing is 1.1 to 1.3 on 8 cores, and 0.9 to
1.1 on one.

**What helped.**
- Packing effects in twos ([frames.md](frames.md)): 82 ns a step to 49.
- gohashtree prefers the SHA extensions to AVX-512, and on this processor is wrong to: 47 ns a node
  against 24. It has no option for it, so package `batchhash` times both at start and sets the library's
  own switch. If a later version renames the switch, we get the stock routine back and nothing
  breaks. The other binding of the same code ships prebuilt binaries, which we did not want.
- Hashing effects where the interpreter wrote them, where copying had been a tenth of the profile.
  With AVX-512, 49 ns to 28.
- A goroutine that only executes. At first each hashing goroutine executed its own batch and passed the machine
  on, to keep the batch in its cache; but the one sequential thing then slept at every handover. Over
  five runs each, in turn, 2^30 leaves went from 5.8 to 7.3 s down to 4.8 to 6.0 s. Batches of 16 or 32
  stretches, which fit a nearer cache, were slower than 64.

**What did not.** Huge pages for the guest's memory: 5.8 to 7.3 s with them, 5.6 to 7.1 s without.
They were taken out again.

**The interpreter** went from 3.8 to 5.1 ns a step in the baseline to 2.6 to 3.6. Averages were too
noisy to choose by, so these are the best of a thousand runs of 2^18 steps:

| | ns a step |
|---|---|
| one loop over decoded instructions | 3.2 |
| straight runs, each instruction in two words | 3.2 |
| and `srli`, `slli`, `or` dispatched as one rotation | 2.6 |
| and each case writing its own effect (kept) | 2.4 |
| comparing for the five commonest ops before the jump table | 2.4, no gain |
| not writing effects at all | 2.2 |
| no cache misses (all the guest's tables on one tile) | 1.7 |

**What limits it.** A call waits for two scattered loads every 267 steps, and memory is 200 ns away
here: 0.8 ns a step, a third of the target, that no interpreter can hide. The same code also runs at
either about 2.6 or about 4 ns from one second to the next, while a hash slows by only a fifth. We
take that to be the core's other hardware thread, but the virtual machine does not show it.

That is also why scaling is missed. Execution is sequential, and with all cores hashing it took 4.6
to 6 ns a step, nearly all of the wall time. With hashing down to 23 ns, that keeps about six cores
busy. The baseline, with three times the hashing, kept 7.5 busy and took twice as long; we chose the
shorter wait. Letting the executing goroutine write no effects, and the hashing ones execute again, would gain under a
tenth by the interpreter's table, and was not built. The next real step would be to compile the guest.
