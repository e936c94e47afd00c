# Holds: delaying an amendment without the council

Four bugs needed a pending amendment to wait: [1841](bugs/bug-1841-a-notice-runs-on-full-disks.md), [2000](bugs/bug-2000-a-guest-inherited-planted-scratch.md), [2010](bugs/bug-2010-new-terms-while-the-escrow-was-short.md) and [2015](bugs/bug-2015-a-restore-forgot-a-cancellation.md).
A new edition cannot do that, since only the council adopts one, by the very amendment in question. Changing the old editions would change stored blocks' hashes.

So the leader adds an entry, as it does a roll. Old blocks have none, and replay as before. The rule says only what a hold does, and `holdFor` decides when. The ledger is trusted already, and a hold never hastens terms.
A pause leaves at least one block of notice, so that one number both stops the enactment and keeps the status true.

| for old terms that would inherit the built-in guest's scratch | verdict |
|---|---|
| Hold them for ever | Every status would promise a time that never comes. |
| Raise their edition as soon as a new leader sees them | During a rolling upgrade the four other replicas would stop. |
| Raise it in the last block, and enact | A validator that is too old would get no warning, and could not defend that epoch. |
| **Raise it in the last block, and restart the notice** | Chosen. Such a validator has a whole notice of alarms. |

The council did not sign that edition. It brings only what every new chain has, and gives the guest the empty scratch on which it passed its trial.

A guest that was signed for `rules` 0 [gets no data](bugs/bug-2210-a-hold-gave-a-guest-data.md) by it. No hold is added [while most replicas are old](bugs/bug-2212-a-hold-stopped-a-rolling-upgrade.md).

**Cost.** A hold is a new kind of entry, so a replica or a watcher of an earlier release stops at the first. The entry is 66 bytes. `TestTheModelAndTheLedgerKeepTheThirdEditionAlike` holds the checker's model to the rule.
