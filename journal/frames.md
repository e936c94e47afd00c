# Frames of 64, with effects packed in twos

> The format is still in use. The figures for the dispute bound D and for the flood are from plain bisection, which [wide splits](wide-splits.md) replaced.
> A proof could then have 64 KiB, and now has 40.

**The problem.** [The baseline](old/baseline.md) spent 1.7 hashes' time on a step, against a target of 1.0. An effect is
16 bytes and a leaf 32, so half of all hashes were of zeros and two effects.

**Options.** `kestrel bench commit --steps-log2 30 --cores 8 --seed S` for S = 11, 12, 13, taking the
builds in turn on an idle 8-core AMD EPYC virtual machine. `hash_ns` was 44 to 55.

| format | commit | hashes a leaf | CPU ns a step | wall, s | largest witness | blocks of proofs |
|---|---|---|---|---|---|---|
| 64, unpacked, stock hash | `6287170` | 1.13 | 82.3, 79.7, 82.7 | 11.5, 10.9, 11.3 | 38,898 | 30 |
| 64, packed, stock hash | `196f506` | 0.64 | 49.5, 48.6, 50.2 | 8.2, 7.0, 7.2 | 38,898 | 30 |
| 32, packed | `FrameBits = 5` | 0.78 | 35.1, 37.2, 31.3 | 6.6, 6.5, 5.3 | 20,818 | 17 |
| **64, packed** | `fcb86ae` | 0.64 | 29.0, 28.3, 26.8 | 5.9, 5.7, 5.0 | 38,898 | 30 |
| 128, packed | `0560260` | 0.57 | 25.3, 22.5, 24.5 | 5.6, 4.5, 4.8 | 72,978 | 57 |

The packed formats also have a quicker interpreter, which is worth about 1 ns. Those that do not use the stock hash have
AVX-512, and hash in place ([commit-speed.md](commit-speed.md)). Hashes a leaf are
counted, without memory's. Blocks of proofs is what 6,398 of the largest witness would fill: their
part of the dispute bound D. D itself charges each proof the whole 64 KiB that a move may have, or 51.

**The choice.** Frames of 128 save 14% of the CPU, but their largest witness does not fit a move. A
guest that stored 127 scattered words in a frame would have a seal that nobody could prove, and one
such leaf loses the game. Kestrel's own guest never does, but the bridge must not rest on that.
Larger moves would add 6 blocks to D. Frames of 32 would take 13 blocks off the worst case that can
really happen and none off D as it is promised, for 23% more CPU in every rebuild. So 64 stays, and
packing costs nothing on either count.

Frames of 128 are commit `0560260`. `kestrel drill scenarios/smoke.toml` passes on it, with 24 false claims;
the judge's test of a seal of scattered stores, written for 63, does not.

**In the flood.** `kestrel drill scenarios/flood.toml` at that commit and at its parent, once each, on two
8-core machines that also ran the replicas and the liars. Both passed. The size of a frame changes CPU and nothing that a user sees.

| frames | `wait_max` | `false_timer_max` | `recovery_blocks` | `honest_cpu_s` | `honest_rss_mib` |
|---|---|---|---|---|---|
| 64 | 385 | 107 | 13 | 297 | 799 |
| 128 | 385 | 106 | 13 | 263 | 867 |

**Packing must not let a span have two pairs of halves**, or a liar could bisect a true node into
false children. `Join` refuses a leaf that is not zero where it is dropped, and a test flips each of
the 512 bits. Any 32 bytes at height 1 now have halves, which anyone can read off; that is harmless,
since any seat may bisect anyway.

**Not built.** A shallow subtree for the stack: the guest's calls keep their state in registers, and
memory's whole tree is under 2% of an ordinary epoch's hashes. Effects of 8 bytes: without the pc and
the word in the leaf, the judge would have to execute the frame, and not one instruction.
