# Bug 171: ready, with no ticks

**How it showed.** With UDP dropped between all five replicas, no block was a tick, so no withdrawal could be paid. Each replica still said `ready`.

**The cause.** `/readyz` asked only whether the replica could answer clients.

**The fix.** It also fails, with the reason, once the probes have allowed no tick for 3 s. A follower says so only if no other replica could do better, since its own link otherwise stops nothing.

**The tests.** `tools/peerfaults/no-ticks`, and `TestAReplicaSaysThatNoTickCanBeMadeOnlyIfThatLastsAndNoOtherCouldMakeOne`.

**What it cost.** A balancer that goes by `/readyz`, or by gRPC's health check, drops a flooded leader, and all five if all are flooded, though they would still save moves. Our clients do not go by it, and the metric `serving` is as it was.

**What is left.** Only the probes are asked. A link that the interface's counter alone shows to be full, or a full table of flows, shows in `LinkJammed` and not here.

**The attack on the fix.** This was only read, and nothing was found. The existing scripts for floods, firewalls and the shipped deployment, which wait for `/readyz`, still pass.
