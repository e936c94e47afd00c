# The example exchange records what it used to infer

**The problem.** Four bugs had one cause. The books took a balance less the credits for a deposit ([5324](bugs/bug-5324-a-gap-credited-a-sweep.md)), the list of requests for the list of what a restore can undo
([5325](bugs/bug-5325-a-dropped-address-kept-a-lost-credit.md)), an empty name for a missing one ([5329](bugs/bug-5329-an-order-was-given-back-to-another-customer.md)), and a flag for a block ([5331](bugs/bug-5331-an-undone-sweep-still-counted.md)).
Only the chosen options were built. The others were judged by reading, and nothing was timed.

| for sweeps | |
|---|---|
| Mark the receiving address as swept too | It is safe, but every later gap then needs a person. On a chain that has pruned, no watcher can fill one. |
| Count what came in, in the recipient's statement | It misses a sweep that only the sender's feed showed, and `rewind` must take it back. |
| **Record each sweep by its move, with its cursor** | Either feed will do, and reading it twice changes nothing. A settlement asks which cursors stand, so a restore needs no change to them. |

| for a dropped address | calls in a round, for n of them | |
|---|---|---|
| Read every address in the books | n | Dropping one would save nothing. |
| Read one in each round | 1 | One that is stuck at a gap would be logged for ever, and a lost credit would stay for n rounds. |
| Rewind all when `watchLedger` sees a restore | 0 | It misses a cursor that was above `Seen`, and books that are stuck already. |
| **Check it until it is recorded as resting** | 0, and n once after a restore | It rests once its cursor stands at or below `Seen`. |

A sweep that lies within a gap at both ends still cannot be told from a deposit. The README has always said to sweep only while the exchange is reading.
