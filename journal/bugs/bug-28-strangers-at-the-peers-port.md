# Bug 28: a stranger at the peers' port ended replicas, or stopped the blocks

**How it showed.** With no key and no firewall in the way, one host did any of three things.

- It made 10,000 silent calls a second, and the replica exited with `too many open files`.
- It repeated a TLS hello for P-521, at 1 Mbit/s for each replica, and the ledger made 1 block in 42 s.
- It showed a certificate that had been issued and not yet used, without its key, and the present holder of that place stopped for good.

**The cause.** The port gave every caller a file and a handshake, on a curve of the caller's choice, before it knew who called. It took in the caller's
certificate from a callback that TLS runs before it has checked the proof of the key. The stores took any failure to open a file for the end of their disk.

**The fix.**

- A peer puts a [knock](../../internal/replica/peerport/preauth.go) before its hello, in the same packet. Its MAC is under a secret that the two certificates' keys share, and it is good once.
  A stranger's costs the callee one hash, or two while a key is being replaced. No address is trusted.
- Every knock is answered with the callee's certificate. Replicas dial each other all the time, so each learns the key with which the other will knock, at its own pace.
  That is how a wiped replica and a new key get in. What is learnt so serves only for knocking, and never enters the roster.
- Each peer has a [lobby](../../internal/sys/lobby/lobby.go), as each seat has, so a flood that fills the kernel's queue drops none of its calls. One more is for peers that need a new salt after a restart.
- Callers without a good knock share 40 handshakes a second, of at most 5 kB each, on X25519. They hold at most 384 files.
- Both ends take in a certificate only once the handshake has ended.
- A call to the disk that finds too many files open is tried until it succeeds. After 4 s it counts as a hang, so the replica says why it is not ready, and hands over.

**The tests.** `TestStrangersAtThePeersPortCannotTakeEveryOpenFile`, `TestACallerThatProvesNoKeyChangesNoRoster`, `TestOneStrangersHandshakesCannotStopTheBlocks`,
`TestOneStrangersSilentConnectionsCannotEndAReplica` and `tools/peerfaults/stranger` are the reproductions. `TestReplicasOutlastAShortageOfOpenFiles` lets five real replicas open
nothing for 10 s. [door_linux_test.go](../../internal/replica/peerport/listener_linux_test.go) brings back a restarted peer, a wiped one and a new key with the ration used up, and gets a peer in though the common queue never moves.

**What it cost.** The replicas' protocol is now `kestrel-stream/5`, and their handshakes no longer use a post-quantum key exchange. A knock takes no round trip of its own.
On a path that drops SYNs with data, each new connection takes a second longer. A replica that is started with far too few files waits for them, where it used to exit.

**Where it is weakest.** Two replicas that do not know each other's keys need one answered call in the common queue. Under a flood of more calls than a core can hang up on, that
is a matter of tries. A replica that has a new key and a damaged genesis too does not listen yet, so it competes with strangers for the ration.

**What we did not take.** A trial rationed only the addresses at which no peer had been reached, which a stranger at a peer's address passes. Another kept the
last 1,024 callers, so a flood pushed true peers out. One secret for the whole chain would need no notices, but the holder of a replaced key would keep it for ever.

**The attack on the fix.** Five real replicas each had about 3,000 calls a second from one stranger: forged knocks with the true salt and a hello, handshakes that he never finished, and single bytes.
No gap between blocks was over 3 s by a clock of whole seconds. A restarted replica, a wiped one and then all five were each ready in about a second, and one held 373 files. That flood did not fill the kernel's queue, so the weakness above was not tested.
`FuzzWhatAStrangerSendsAPeer` and `FuzzParseMessage` found nothing in a minute each.
