# An attack on the public port's turns

Someone who did not write [the port](turns.md) attacked it, and then the disk's watchdog and `kestrel safe-to-stop`. Nothing was stolen, no answer was wrong, and no process died. But users could be shut out for 2 Mbit/s.

Each figure is from one run of one replica with TLS, two turns and four cores of its own. The attack had four other cores. Meanwhile 20 users a second each sent one withdrawal from a new host, tried once, and waited 8 s.
With no attack, all 200 were answered, half of them in 1.0 s, and the replica took 40 MB. Beside 4,300 hosts that each held a stream, all were answered too, and it took 168 MB.

## What worked, and was mended

| attack | before | after | the cause |
|---|---|---|---|
| 4,300 hosts each keep a connection, and call `Follow` again and again with a timeout of 2.8 s. They send 1.8 Mbit/s. | 0 of 200 answered | 200 | Each call renewed the caller's claim to its place. A stay now counts from when it came. |
| The same with `/healthz`, three times a second. Every daemon serves that. | 0 of 200 | 200 | The same. |
| 100 hosts keep 39 idle connections each until they are light again, and then use all at once. | half waited 3.0 s, and the last 8.0 | 1.0 s, and 2.0 | A connection stayed in the light queue after its host had become heavy. |
| 4,000 streams whose requests hold 9,990 unknown groups, one inside another, in 20 KB. | 781 MB | 251 MB | Protobuf skips a group by recursion, and the connection keeps the stack. A request may now hold no group, and nothing nested. |
| 4,000 hosts ask for 2,000 ranges of `wallet.js`. | 2.2 cores | 0.3 cores | One turn lasted for many. No page needs a range. What is left is a flood of downloads; see below. |

Three more were found by reading. A caller that made room for its own long answer could be put out twice, which was a panic. `Content-Length :` with a space was ignored, where a proxy might heed it.
The explorer parsed a multipart body outside any turn. The first two have tests.

## What is still open

**Fresh hosts can all spend their allowances at once.** 5,000 hosts have 50 s of the port's time between them, and pass for a crowd until it is spent. `mob.toml`'s users come 20 s into its flood, so it does not show this.

| attack by 4,000 or 5,000 hosts | at first | a minute in |
|---|---|---|
| A new connection for each call of 2.8 s, which is the answer to the first fix. | 63 of 200, from 15 s to 25 s | 200 |
| Each fetches `wallet.js` once a minute. | 517 of 800 in the first 40 s, half after 6.5 s, if they start together | 200, if they are spread over the minute |
| Each fetches it again and again. | **0 of 200** from 10 s to 20 s, and 436 of 1,200 in the first minute | not run |
| Each sends requests of 20 KB that are refused. | 65 of 200, from 8 s to 18 s | not run |

We tried ranking a light caller 10 s later for each millisecond that its host has cost above 4. Against the second attack, 602 of 800 were then answered, half of them in 1.3 s, and against the third 717 of 1,200.
It is not kept, because it was not run against `overload.toml`, where it might starve users who are half served. It would also only raise the number of hosts needed: with 30,000, the first attack let 64 of 200 in.

## What did not work

- 118,000 requests with extreme numbers and real ids, to every procedure of a replica, a validator, a provider and a watcher, caused no panic.
- 300 hosts that asked for `/metrics`, for ranges, or sent forms, delayed no user.
- 4,000 streams with requests of 96 KB took 800 MB. That is bounded by the places.
- With 8 million accounts and a disk of 30 MiB/s, two snapshots of 96 MB did not trip the watchdog, and no commit took 100 ms.

These were only read. No call could be found that holds a lock for the 0.8 s that shutting a procedure takes. No header makes a caller exempt. A replica that copies its state from a
peer whose disk hangs loses 20 s, and then asks the leader. A leader whose every sync takes just under 4 s keeps the lead, and makes blocks at that pace. `safe-to-stop` exits
with 0 when a replica alone keeps old blocks, and only its words say so.
