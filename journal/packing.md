# A wiped validator's download

**The problem.** In `cold` a wipe took 108 to 130 s. Three replicas each give the honest seat a 200th of 70% of a gigabit, which is 1.31 MB a second.

**The roofline** is the entropy of what it must fetch.

| | bits each | MB |
|---|---|---|
| 8.4 million lognormal balances | 16.6 | 17.4 |
| 2.4 million scratch words, and their places | 66 | 19.9 |
| 2.05 million records | 37 | 9.6 |
| 2.07 million random calls | 151 | 39.1 |
| **all** | | **86, or 65.5 s** |

Zstandard made 103.8 MB of that, and coding by columns makes 87.6, which is 0.98 of the roofline. `go test ./internal/lab/bench -run '^$' -bench AWipe -benchtime 1x` measures it, and times a recovery alone.
