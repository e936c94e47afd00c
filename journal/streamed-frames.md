# Streamed frames

**The problem.** With [the scout](scout.md), a rebuild without AVX-512 took 0.72 of the old time, and four fifths of it was SHA-256 at the processor's limit. Half needs fewer blocks.
A frame took 80, and half of those were only padding. Each block of a frame costs 1.3 s of CPU in 2^32 leaves, and the worst epoch had to lose 58 s of its 180.

| format | blocks a frame | |
|---|---|---|
| nodes without padding, within frames | 48 | misses |
| and in seals | 40 | reaches half only for the ordinary epoch; every `Join` would need the epoch's format |
| a frame is one stream | 34 | reaches half with no slack |
| **and a seal is one too** | **23** | chosen |
| and effects of 9 bytes | 16 | 1.2 times quicker in a prototype; the judge would have to merge partial stores |
| seals alone | 5 | the judge would run 63 steps |

The first two are [a patch](streamed-frames-unpadded.patch) on `79a8bb1b`. On a crowded host they took 33 and 30 ns a step, against 48. The last two are in [the prototype](scout-translated-workers.patch).

We first decided against any format. It saves 8 s of a budget of 240, and seemed to need the epoch's format in the game, its snapshots, every mirror and the decoder of blocks. Three choices removed most of that.

1. **The leaves say how they are hashed.** A frame's last step has 16 spare bytes that are not packed away, and a mark goes there. So a span is still a function of its leaves alone, and the game did not change.
   The wrong format is a lie like any other, which the judge refutes at leaf 62. Letting the game accept either hash of the same leaves would have made rivals with equal children.
2. **The last frame is never streamed.** A history still ends in a state's root, so claims, endorsements and payouts are as they were.
3. **The effects are hashed apart from the seal.** With one stream for both, a path would carry 63 effects, and a claim's would not have fitted a move. For one more block, no witness grows.
   The outer hash takes 65 bytes. With 64 it would be a `Join`, and a tree's right half could be passed off as a seal.

A streamed frame's span does not follow from its halves, so its bisection carries 32 more bytes in a block.

**On a chain of an earlier edition** no true history changes. At first a liar's frame with the mark folded as a stream there too, which was [bug 1480](bugs/bug-1480-a-mark-changed-old-rules.md). So the game does know whether its epoch has streams.

**The models** in `proofs/` assume only that a span has one opening, and that the judge accepts only the true leaf, so none changed. Tests flip every bit of a frame and every byte of seven witnesses.
The checker has its own fold. Half of the liars keep the mark, nested ones forge streamed frames, and `scenarios/streamed.toml` crosses the switch with a wipe.

## Figures

Without AVX-512, by turns on the same 8 cores, in seconds:

| | old | `rules` 1 | `rules` 2 | |
|---|---|---|---|---|
| `bench commit`, 2^32 | 26.9, 27.1, 27.7 | | 10.9, 10.3, 10.4 | 0.38 |
| the same, `--worst` | 36.0, 33.9, 34.2 | | 15.3, 14.8, 14.8 | 0.43 |
| a wiped validator in `BenchmarkAContinuousChain` | 19.3, 17.5, 19.0 | 11.7, 11.8, 14.2 | 12.0, 10.9, 9.9 | **0.57** |
| the same, worst | 19.4, 18.3, 18.7 | 13.1, 13.0, 13.7 | 11.7, 12.4, 11.5 | **0.62** |

Old is `1bacc1fe` in the first two rows. It has no continuous chains, so in the others it is the commit before the scout, and their last column was run later, by itself.
With AVX-512, on 8 cores of their own, `1bacc1fe` took 22.4, 21.5 and 21.0 s, and `ce3c16ed` 6.0, 6.2 and 6.0. With `--worst` those were 27.1, 26.8 and 26.3, against 9.9, 9.2 and 9.7.

The ordinary epoch's hashing floor is now 4.0 s, so it takes 2.6 times that. Interpreting is 2 s, and the scout and the second memory 1 s.
**The continuous chain misses half.** It keeps under five cores busy. We take that to be its confirmed epochs, which wait for the one scout, and each pending epoch's start and end. We did not profile it.

New continuous chains have had edition 2 since someone else [attacked it](bugs/bug-1480-a-mark-changed-old-rules.md). Mutation tests ran on the new code of `trace`, `judge` and `chain`.
`BenchmarkAContinuousChain` now uses the latest edition, and the validator's test world follows each epoch's format.

**As the default,** they passed `streamed`, `amend` and the demo, on eight shared cores at a load over 200. There `ambush-small` **failed**: the leader waited for a core for half of the run, so the attacks and the wipe fell short of the scenario's least figures.
We then ran it twice under each edition, by turns. Edition 1 failed twice and edition 2 once, each only because the wipe lasted 7 or 8 ticks, where 10 are expected. No lie passed 18 of 70 ticks. It still needs a run on quiet cores.
