# Bug 562: a replica moved, and the validators still dialled its old address

**How it showed.** A tester of the operator's tools followed the runbook's "Replace a replica" on real processes, and gave each of the five a new IP address. Each move cost the validator a path. After the fifth a lie won, 2 times of 2.

**The cause.** The procedure named only the other replicas' `peers`.

**The fix.** It now names the replica's own addresses and certificate, the validators' `seat_ports`, and the watchers' and providers' `replicas`. It says to move no other replica until the seats have connected to the new one.

**The test.** No program changed, so there is none. The new steps were followed once for all five on real processes, with a validator and a watcher, and the honest side won. That was on loopback, so no certificate was reissued.

**What it cost.** Nothing.
