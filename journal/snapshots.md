# A larger table, and a lock that nothing slow holds

A snapshot was encoded under the lock that blocks need, and $36,846 of overdrafts made one hold it for 4.9 s. Doubling the table of
accounts would make that worse, and the leader reads the game under the same lock.

| option | why not |
|---|---|
| Encode faster. | It still grows with the state, and an attacker chooses the state. |
| Take snapshots from a second ledger that replays the archive. | It doubles the memory and the work of every block. |
| Encode a piece at a time, with a log of what changed meanwhile. | Every rule would have to know of it. |

So `Freeze` returns a copy that shares whatever never changes: settled epochs, the moves of past blocks, and the game's facts.
The accounts are in chunks of 256, and the ledger copies a chunk before its first change after a freeze. Chunks of 4,096 would
have let one block of scattered payments copy the whole table. What is still copied is bounded by the constants: a pointer for each chunk, and
32 bytes for each node of the game, which a block with a move reads anyway.

We had guessed that snapshots were the only slow thing under that lock. There were three more.

- The index of accounts doubled at once, in whichever block opened account 2^22 + 1. It is now in 1,024 shards that grow apart.
- Applied moves were forgotten as they expired, so senders could have one block forget two million. They are now forgotten by the block that held them.
- A peer's snapshot was read under the lock. It is now read into a new ledger, which then takes the old one's place.

`go test ./internal/rules/ledger -run - -bench LargestLedger -benchtime 1x` fills the table from 3 million accounts, and then an inbox,
with two million moves still alive. These are single runs on a busy machine, with the inbox's earlier limit of 3.7 million messages.

| under the lock | before | after |
|---|---|---|
| taking a snapshot | 3,654 ms | 0.4 ms, and 348 ms outside it |
| taking a peer's | 5,904 ms | one assignment, and 4,051 ms outside it |
| the slowest of 4,400 full blocks | 1,368 ms | 32 ms |

On an idle machine with 8 cores, and the inbox's present limit of 2^21, freezing took 0.08 ms and the slowest block 20 ms. Neither run had a game or sales.
A drill with 8,388,000 accounts and blocks of 250 ms kept every promise. Its longest gap was 439 ms, in the epoch in which a follower and the validator were wiped, and no replica passed 1,039 MiB.

## The table

It had 4.2 million places, and $1.2 million would fill it for good. It now has 2^23. The balances moved down to `0x0200_0000`, so that no
other table moved, and a call still walks the 2^22 accounts that have a scratch word, so that the costliest epoch is no dearer to hash. The largest
state is 130 MiB: 64 of balances, 32 of scratch, 32 of records and 2 of verdicts.

The price rises past 5 million accounts, by as much as 4 cents in a block, so a payment names the most that it will pay. That limit is
left out of the id, as a tip is. Otherwise a payment that was refused as too dear could not safely be raised until it had expired.
