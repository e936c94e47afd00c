# Bug 168: the shipped firewall blinded an operator's commands

**How it showed.** A tester of the operator's tools found it, on real processes. On a replica's machine, `kestrel safe-to-stop` and `kestrel generations` called four sound replicas silent.

**The cause.** The firewall tracks nothing that comes from a public port, and let in untracked replies only from the peers' port.

**The fix.** It lets them in from the public port too, under the same rule and the same limit on resets.

**The test.** `tools/repro/as-shipped.sh` now runs `safe-to-stop` behind the firewall, and failed with the old rules.

**What it cost.** The file must be loaded again.
