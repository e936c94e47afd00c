# Parting the replica by job

## The problem

`internal/replica` had 56 source files and 7,468 lines at its top. Nearly all were methods of one struct, so any file could read any field, and
the tree told nothing of the design. The names misled too: `pending.go` was the forecast, and `gather.go` was receipts. `consensus` had 5,076 lines,
of which about 2,000 never touched the log.

## What was done

The top now has 9 files and 1,055 lines: settings, wiring, status and metrics. `consensus` has 3,017. [The architecture](../docs/architecture.md#where-things-are)
has the tree, and `TestEachPartOfAReplicaIsBuiltOnlyFromThoseAfterIt` holds the imports to one order.

Each cut was chosen by having the type checker list every name that would cross it.

| package | what it takes from the others |
|---|---|
| `peerport` | one function, which may refuse a peer |
| `peerport/stream` | a codec; it knows no message |
| `consensus/statecopy` | two functions of the state machine |
| `consensus/handover` | seven methods, none of which changes the log or the gate |
| `barrier` | two methods of consensus, and the applied chain |
| `forecast` | a ledger, and three things that the replica has seen |
| `leader` | the applied chain, the log, the seats' port and one function of `supply` |

Handing over was the riskiest cut, since its state lay inside the core's. We hashed every message of 60 seeded storms before and after, and the hashes were equal.

**It cost about 575 lines.** Each package has imports, a comment, and a struct that states what it needs. Before, that was said nowhere.

## What stayed, and why

- **The boot gate, the roster and consent stay in `consensus`.** They write the log, wait for its writes, and start Raft. A package for them would
  need the log's whole interface, and the argument for safety would then span two packages.
- **Tests that start a cluster stay at the top,** since they test the wiring.
- **`Backing.Epoch`, `Start` and `Inbox`.** No validator sends them. But they are the check that keeps a stale backing of nodes from spending a bond,
  the lab's liars use them, and a fault test takes its limit from their size. They are about 15 lines.
- **`seatwire.SettlementOf`** was listed as serving only tests. A seat uses it for a head that is not signed.
- **The warnings about `accept_loss_after`, `founding_dir` and `found --config`.** The script of bug 423 starts a replica with such a line.
- **`wallet/older.go`** reads orders that are stored on users' disks. Without it a retry could pay twice.
- **The parser of `/proc/self/net/dev`.** `procfs` opens the file for each reading, and ours must work in a process that has run out of files.
- **A seat's allowance of bytes.** It is granted at each sweep and reads no clock, so `x/time/rate` does not fit.

## What was removed

Two token buckets are now `x/time/rate`'s. The seats' port and the peers' port open and steer their lobbies with the same code, and three copies
of the call that reaches a socket's descriptor are one. `replica.CanRun`, `Head.Settled` and three wrappers of the replica's struct are gone.

**A wrong guess:** we expected thousands of lines of dead or repeated code. `deadcode` found four functions that the program cannot reach, and tests or tools use all four.
Nothing is left of the relays. Of the 200 largest repeats, one in the product was worth merging: the lobbies. So the product will get much smaller only by giving up a feature or a defence.

## Renames

| was | is |
|---|---|
| door (the peers' port) | listener |
| knock and notice (the peers' port) | preauth, and its reply; two errors in the log keep the old word |
| acquaintance; ration (the peers' port) | `peerKeys`; a `rate.Limiter` |
| plea; grant | rejoin request; rejoin reply |
| letter | `stream.Envelope` |
| porch | cookie listener |
| filing | `item`, of a batch |
| `appliedChain`; `payoutForecast`; `keptStates` | `applied.Chain`; `forecast.View`; `supply.Service` |
| the type `intake` | `route` |

The seats' knock, hail and badge, and the annal, keep their names. They are in the protocol, and their code was not rewritten.

## Tests that changed

None was deleted, and each keeps its assertions. Most only moved, or took new names for what they call. These have another setup:

- `TestWhatThePeersKeepCountsOnlyUntilABarrierHasPassed` and `TestNoStateIsDeletedUntilABarrierHasPassed` pass a real barrier over a fake log. They used to set a counter.
- The tests of the peers' listener use up the strangers' share by giving it a burst of 0.
- `TestReplicasComeBackWhileStrangersCall` spells out the 42 bytes of its bad preauth.
- `TestAHeadTellsHowTheSeatsClaimStands` and `TestALinkIsLeftOnceTheChainHasLeftItBehind` give their heads the settlement that `Head.Settled` used to derive.
