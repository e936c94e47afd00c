# Bug 5301: after an outage, a provider bought under a guest that it had not approved

**Who found it.** A model's test of the promises, on real processes. It showed the purchase, and no loss, since that guest was sound.

**How it showed.** Ten blocks before a new guest, the provider rightly refused. The replicas then stalled for 13 s. It quoted again, and a few blocks later paid $4,994.95 for a withdrawal of the new guest's epoch.

**The cause.** An outage begins a pending notice again, and the witnesses' `resume` takes that back at once. The provider took a long `NoticeLeft` to mean that the terms could not begin within a quote's life. No block says that a wait is open.

| option | verdict |
|---|---|
| Stop buying as soon as unapproved terms are announced | It is simplest, but stops a provider for a week. |
| Go by the least notice that it has seen | A provider that starts during the wait has seen only the long one. |
| **Count only the blocks that are certain to come** | Chosen. That count falls with each block. It rises only at a new announcement, or when the ledger's status shows no wait that can end early. |

`Status` had the same fault, and told users of a week's notice. Its sentence now adds what a resume would leave.

**The test.** `TestANoticeThatMayBeCutShortGivesNoTimeToBuy` has a running provider and a restarted one.

**What it cost.** With unapproved terms pending, a provider that starts during an open wait buys nothing until that ends.
