# Bug 746: a seats' port on loopback waived the beacon

**How it showed.** On real processes, a chain made with `--no-trial` named neither a beacon nor the exception, and did not say so. Its seats' ports were on loopback, where a proxy can bring seats from anywhere.
A flood of the uplink then looks like a silent liar, as in [bug 112](bug-112-one-uplink-before-most-replicas.md). The runbook forbids such a proxy, but no running node was meant to guess.

| option | result |
|---|---|
| Drop the waiver for all | Every stored devnet stops being ready, since its genesis cannot say that it is a trial. |
| Keep it where `without` lists `timing` | The devnets of `a70a977` list nothing. |
| **Keep it only on loopback with blocks too quick for a real chain** | Chosen. `init` now founds no real chain with such blocks, so this covers only stored ones. |

**What it costs.** A stored chain on loopback with blocks of 2 s and no beacon must list `uplink` in `without`, as any other must. With one replica it must list `probes`.

**What is left.** A stored chain with quick blocks on loopback is still taken for a devnet. A lie can beat a distant validator there with or without a beacon. Behind a proxy no interface's counter is watched, unless `seat_interface` names one.

**The tests.** `TestLoopbackDoesNotExcuseARealChainFromNamingABeacon` failed before. One case of `TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes` pinned the waiver, and now expects no tick. The clusters of `replica` name the exceptions that loopback used to give them.
