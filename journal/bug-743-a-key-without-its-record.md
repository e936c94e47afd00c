# Bug 743: a key without its record founded the chain again

**How it showed.** On real processes. A real chain ran, and its disks were then emptied. The authority's key was at hand, but not `authority.key.issued/`. `kestrel found` printed a line about certificates, and began a second history, in which old orders can be paid twice.
Every chain of an earlier release starts out with no record, and the replicas' own message names that command.

**The cause.** A missing record counted as a record that says "never founded".

**The fix.** `init` and `certify` put every certificate in the record, so one with none is not the record. `found` now refuses it, unless it is given `--again`.
Both `found` and `recover` also note the founding whenever they see a chain that has begun, and not only when `found` succeeds.

**What is left.** A copy of the record that was made before the founding, and has not been used since, still allows it. No file can show that it is the newest. The runbook makes its copies afterwards.

**The test** is `TestAKeyWithoutItsRecordDoesNotFoundAChainAgain`.
