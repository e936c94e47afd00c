# Why bids were late when the pool was full

**The problem.** In `sybils.toml` half a million accounts keep the pool full, and a bid must still be saved in the next block. At `e5cb0bb` one took 2 blocks in one run and 7 in the other, and the wait was up to 308 blocks where 303 are allowed.

There were three costs that grew with the crowd. Their profiles were not kept, so we cannot say how much each contributed.

| cost | now |
|---|---|
| Each block looked at every waiting move, to find those that had expired, and set aside each that did not fit. | A second tree holds the moves by expiry, and a block only remembers how far it has come in each queue. |
| Each move that arrived was looked up in the index on disk. | The pool takes it without that. |
| The HTTP/2 library looks through all of a connection's calls for each frame that it sends, and a connection could have 8,192. | A connection has fewer, and a caller dials another. |

The generator of the sybils was also made cheaper, since it shares the drill's eight cores. The scenario's file is unchanged.

**Measured.** One run at `a213a99` saved each bid in one block and waited 303. Two at `860f829` also waited 303, but their slowest bids took 2 and 3 blocks, so **the scenario still fails**. We have not traced those.
