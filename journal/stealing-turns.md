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

## Fresh hosts, at first

**Fresh hosts could all spend their allowances at once.** 5,000 hosts have 50 s of the port's time between them, and pass for a crowd until it is spent. `mob.toml`'s users come 20 s into its flood, so it does not show this.

| attack by 4,000 or 5,000 hosts | at first | a minute in |
|---|---|---|
| A new connection for each call of 2.8 s, which is the answer to the first fix. | 63 of 200, from 15 s to 25 s | 200 |
| Each fetches `wallet.js` once a minute. | 517 of 800 in the first 40 s, half after 6.5 s, if they start together | 200, if they are spread over the minute |
| Each fetches it again and again. | **0 of 200** from 10 s to 20 s, and 436 of 1,200 in the first minute | not run |
| Each sends requests of 20 KB that are refused. | 65 of 200, from 8 s to 18 s | not run |

We tried ranking a light caller 10 s later for each millisecond that its host has cost above 4. Against the second attack, 602 of 800 were then answered, half of them in 1.3 s, and against the third 717 of 1,200.
It is not kept, because it was not run against `overload.toml`, where it might starve users who are half served. It would also only raise the number of hosts needed: with 30,000, the first attack let 64 of 200 in.

## The second attack: real clients were never light

[A smaller allowance](fresh-hosts.md) answered that, and someone else attacked it. The scenarios' users send one move that is already signed, and try once. These were 5 a second, each with the Go
client's `Send` from a new host, and each kept trying for 20 s. The replica had TLS, two turns and three cores of a busy machine. Each figure is from one run, and counts the users of the first 20 s.

| attack | before | after | the cause |
|---|---|---|---|
| 9,000 hosts come over 20 s, and each asks for `wallet.js`. | **0 of 99** saved | 91 | The client probed the replica on a second connection, which alone made its host heavy. A lone call is now probed only once it is late. Dropping just the first probe saved 33. |
| 9,000 hosts come over 18 s, and each asks once for a feed of 100 events, in JSON. | 63 of 99, with that first fix | 96 | A turn is paid for when it ends, and this one took 4.5 ms. A handler that may take so long calls `Dear`, and waits as if it had paid. |
| 4,000 hosts come at once, and fetch `wallet.js` again and again. | 82 of 99 | 92, with all three fixes | A client that was turned away paid for each of its five tries a second, and so stayed dearer than the flood. A heavy host now pays nothing for being turned away. |

The first fix has a price: a lone `Submit` leaves a silent replica after 4.7 s, where it took 2.7. We did not have the port learn which procedures are dear, since an attacker could
teach it that a dear one is cheap, and a slow disk that `Submit` is dear.

That fix also let a caller who gave up on each call before it was late stay at a silent replica for ever, as a test under a false clock showed. Now only an answer puts off the probe.

## What is still open

Such users have since been [let in by lot](bugs/bug-32-cheaper-hosts-kept-every-user-out.md), and the slow block was mended as [bug 48](bugs/bug-48-a-pool-that-expires-at-once.md).

- **A user who is let in and then not served still falls behind.** Each connection that it gives up has cost a millisecond. Of those who came in a flood's first 10 s, up to 10 of 49 were not saved within 20 s, and
  at most 3 of the next 50. Longer pauses between tries would help, but would also lengthen every failover.
- **The wallet's page costs as much as a flood's host does,** so its visitors share the flood's fate. No host of those floods ever got the whole script.
- **A full pool whose moves all expire together** made one block take 0.96 s to build, in memory, where the others took 10 to 33 ms. It takes half a million moves each time.

## What did not work

- 118,000 requests with extreme numbers and real ids, to every procedure of a replica, a validator, a provider and a watcher, caused no panic.
- 300 hosts that asked for `/metrics`, for ranges, or sent forms, delayed no user.
- 73,000 attempts to connect a second, from 5,000 hosts, kept none of 99 real clients out. Nor did 5,000 hosts that held streams, or 200 that searched the explorer.
- 4,000 streams with requests of 96 KB took 800 MB. That is bounded by the places.
- With 8 million accounts and a disk of 30 MiB/s, two snapshots of 96 MB did not trip the watchdog, and no commit took 100 ms.

These were only read. No call could be found that holds a lock for the 0.8 s that shutting a procedure takes. No header makes a caller exempt. A replica that copies its state from a
peer whose disk hangs loses 20 s, and then asks the leader. A leader whose every sync takes just under 4 s keeps the lead, and makes blocks at that pace. `safe-to-stop` exits
with 0 when a replica alone keeps old blocks, and only its words say so.
