# Bug 410: under systemd, `kestrel found` looked for blocks in the wrong directory

**How it showed.** A tester of the operator's tools stopped five replicas that had run as the shipped unit runs them, and repeated the runbook's `kestrel found`. Each was given a word.
Started with their disks not mounted, they began the chain again, and a saved payment was made a second time.

**The cause.** The data directory had two names. The unit gave `/var/lib/kestrel/ledger` by a flag, and `config.toml` still said `data`.
So the guard of [bug 294](bug-294-a-word-for-a-running-chain.md) looked in a directory that never exists, and `kestrel replica`, run by hand, would have started on an empty one.

**The fix.** The replica's unit passes no directory. `config.toml` is the only source, and the runbook's steps set `data_dir` there.
If that step is left out, the replica does not start, since the unit lets it write nothing in `/etc/kestrel/data`. So it cannot gain blocks where `kestrel found` does not look.

**The test.** `TestFoundRefusesAReplicaThatHasRunUnderItsUnit` runs the unit's command and the runbook's lines as they are written, though not under systemd. It failed before.

**What it cost.** Whoever installs the new unit must set `data_dir` first.

**What was not done.** Adding the flag to the runbook's `kestrel found` would have left both names. The other units keep their flag, since no second command reads those nodes' settings.
An operator who names the directory by a flag in a unit of their own must still give `kestrel found` the same flag.
