# A hundred thousand epochs on real nodes

**The problem.** A continuous chain closes 21,600 epochs a day, so whatever a node keeps for each will fill it. The tests of that covered the ledger and the archive, and no whole process.

`tools/repro/many-epochs.sh` runs one replica, a validator and a watcher, with blocks of 10 ms and a minute's retention. One run at `1b7f9a59` took 62 minutes on crowded cores. Each figure is the least sample in its fifth of the epochs.

| | heap, MB: second fifth | last fifth | disk, MB: second fifth | last fifth |
|---|---|---|---|---|
| replica | 23.3 | 24.3 | 218.5 | 218.8 |
| validator | 18.7 | 16.8 | 0.27 | 0.27 |
| watcher | 9.1 | 10.4 | 1.2 | 4.6 |

Goroutines and open files did not change. The watcher keeps every verdict, which took 58 bytes an epoch. The heaps are sampled without a collection, so this cannot tell a leak of 20 bytes an epoch from none.
With one replica it says nothing of the links between them.
