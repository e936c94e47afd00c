# Bug 743: a key without its record founded the chain again

**How it showed.** On real processes. A real chain ran, and its disks were then emptied. The authority's key was at hand, but not `authority.key.issued/`. `kestrel found` printed a line about certificates, and began a second history, in which old orders can be paid twice.
Every chain of an earlier release starts out with no record, and the replicas' own message names that command.

**The cause.** A missing record counted as a record that says "never founded".

**The fix.** `init` and `certify` put every certificate in the record, so one with none is not the record. `found` now refuses it, unless it is given `--again`.
Both `found` and `recover` also note the founding whenever they see a chain that has begun, and not only when `found` succeeds.

**What is left.** A copy of the record that was made before the founding, and has not been used since, still allows it. The runbook makes its copies afterwards.

**Why that is a limit.** With every disk emptied and such a copy, the command and the replicas have exactly the bytes that they had at the first founding. Whatever allowed that one allows this one.

| option | why not |
|---|---|
| Tie the record to its path or machine | That was [the founding word](../live-consent.md), and copies of machines beat it. It would also refuse the key that comes out of its safe. |
| Let the record expire some time after `init` | It refuses a slow first start, and allows a quick second one. |
| Ask the validators and watchers | They may be new too, and none need be running at a founding. |
| Always ask a person | `kestrel found` is that already. The record only guards against a script that is run twice. |
| Draw the chain's id at the founding | Old orders would be void, but only because it is another chain, which `kestrel init` gives today. No settings or clients could name the id beforehand. |

**The test** is `TestAKeyWithoutItsRecordDoesNotFoundAChainAgain`.

**What is left is marked** in `TestAnEarlyCopyOfTheAuthoritysRecordDoesNotFoundAChainAgain`, on real processes. With the early copy, `kestrel found` needs no `--again`, and one named payment is made in both histories.
`found` could refuse while a witness holds a head. That has not been tried, and the test's chain has no witnesses.
