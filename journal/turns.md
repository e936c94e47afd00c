# Turns in place of prices

**The problem.** The drills' users all came through one exempt proxy, so nothing had ever sent the public port a crowd. With a connection for each user,
a replica saved 14% of 900 withdrawals a second. [The accounts](old/public-port.md) guessed what each thing cost, and when memory was short they dropped the oldest
connection, whose call was the nearest to finishing. Whatever had no price was free: 4,000 silent connections a second let 2 users of 36 in, TLS's key
updates stretched blocks to 5.9 s, and closed sockets held 228 MB of the kernel's memory.

**The choice.** A connection is one goroutine, which runs only in a turn, and turns are timed. [`daemon.Port`](../internal/sys/daemon/port.go) explains it.
The decisions are in [turns.go](../internal/sys/daemon/turns.go) and [places.go](../internal/sys/daemon/places.go), which read no clock.

| option | why not, or why |
|---|---|
| more prices | Each attack had found a cost that nobody had thought of. |
| HAProxy in front, or a gateway of our own | In a prototype they served users no better, and operators would have had more to run. |
| `net/http`'s server beneath the turns | While a handler runs it reads the connection from a second goroutine, where TLS would follow key updates outside any turn. Exempt callers still get it. |
| **our own loop around `http.ReadRequest`** | The library still parses. We write only the answers' framing. The price is that a caller who hangs up is noticed only at the next write. |
| one queue of light callers, in order of asking | Under overload a caller would pass the newcomers again at each step. **They go in the order in which their calls began.** |
| a table of costs by the hash of a host | 62,500 heavy hosts would make 6% of all others heavy. **A list of the last 131,072 hosts** is exact. |

**A host's cost is kept as a time:** when it will have decayed to the allowance. So the order of hosts does not change while they wait in a heap.

**Four holes in the first design.**

- *A disk that hangs would have kept the turns for good,* since the disk is read inside them. Asking each handler to take care is how the old limits went wrong. So the port takes a turn
  back after 100 ms, and shuts a procedure that has eight such calls for each turn. That also bounds the threads that a disk can hold. The same rule catches a handler that
  forgets `Aside`, and one test finds every procedure in the schema and fails if any has.
- *A bid too low for a block was neither heavy, silent nor a stream,* and could keep its place until it expired. So any call may be put out once it has lasted 3 s. We first
  chose 5 s, but 5,000 hosts that each stay light could then hold 3,900 places.
- *A byte now and then ended a silence.* Silence now adds up until a request has arrived or an answer has left.
- *A host's thousand connections all kept the rank that it had when they woke.* The head of the queue is now ranked afresh.

An answer of megabytes, such as a game's claims, was outside every bound. It takes a place for each 128 KiB until it is sent.

**Wrong guesses in the lab.** The first flood from 5,000 hosts passed easily, because on one core it had starved itself, and made not one silent connection.
Its game of 500 lies was also over before the users came. And the first load at 6,000 a second counted the time that it took to prepare as lateness.

**What it costs.** Strangers have no HTTP/2, and so no gRPC, and a client needs a connection for each call that it has open. One replica saves at most
4,096 moves a block. Cheapest first is hard on an honest host that is heavy: under a flood from many cheaper hosts, a provider or a watcher
gets no turn until its cost has decayed to theirs, so an operator should exempt its own. And a flood whose hosts all stay light cannot be told from a crowd.
[The results](old/results.md#a-crowd-at-the-public-port) give figures.
