# Bug 1404: a caller whose reset was lost waited for 15 s

**Seen.** Overloaded replicas were never more than about 4 s of work behind, yet the p99s gathered at 20 s and 33 s. The busiest machine's link dropped 6% of the packets that it sent.

**Cause.** The port turns a caller away with one reset, which TCP does not repeat. A caller whose bytes were acknowledged has nothing to send again. So it learns nothing until its first keepalive, which Go sends after 15 s, or until its own timeout.

**Fix.** The Go client and the load's users send a keepalive after 3 s of silence, and then every 2 s. An orderly close would be repeated by the server, but would let a flood keep state in its kernel.

In Node, the TypeScript client does the same. It finds each request's socket through the diagnostics channel of Node's `fetch`. An agent of its own would have needed a dependency, and would have passed over the program's proxy.
Its test reads the kernel's timer, which stood at 60 s before. With a reset dropped by `nft`, a call failed after 3.4 s, where it had waited for all 15.

**Not mended.** A browser shows no sockets, and still waits for its 15 s. No test in the repository loses a reset: the evidence is [runs 9 and 10](../own-connections.md). Once the backlog had gone, about 140 moves straggled in with the fix, and 2,400 without. The worst p99 did not improve.
