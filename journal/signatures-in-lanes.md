# Checking signatures in vector lanes: built, and taken out

**The problem.** Signatures are the largest single cost of a follower: 10.2 µs of the 54 that it spent on [each move](pipeline.md), since each replica checks a fifth of them at 51 µs each.
That is already the library's batch equation, for 16 at a time.

| option | verdict |
|---|---|
| Larger batches, by Pippenger's method | By a count of point additions, 88 for each signature against 95. Not built. |
| Eight signatures at once, one in each lane of AVX-512 IFMA | Built. It halved the cost, and was taken out again. |

## What was built

Each lane checked its own signature by ZIP 215's equation, with no random coefficients, so a bad signature spoilt no other. It took 170 lines of assembly for the field, and 340 of Go for the curve.
Tests compared the arithmetic with `math/big` at the limbs' extremes, and the verdicts with the library's on every flipped bit, on points of small and mixed order, and on encodings that are not canonical. None differed.

| one run each, on a crowded Xeon of 2.8 GHz | µs |
|---|---|
| a signature alone, by the library | 107 |
| in the library's batch of 16 | 45 |
| in lanes | 19 |
| signatures for each move in a replica's profile, at 10,000 a second: before, and in lanes | 10.2, and 4.8 |

By a count of instructions we had expected 11 µs for a signature. A table of 256 multiples of the base point should gain a tenth more, and sharing the doublings between two signatures in each lane about a quarter.

## Why it is not in the product

It is curve arithmetic of our own, and one false accept would let anyone spend another's money. A lost carry is too rare for random tests to find, and an attacker can search for it.
The bridge is to rest on well-kept libraries, with each piece of logic written once. So 5 µs for each move are left on the table until such a library does this.

The code is in the commit "Check users' signatures eight at a time, where the processor has AVX-512 IFMA".
