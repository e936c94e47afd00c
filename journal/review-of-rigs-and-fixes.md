# A second reading of eleven changes to tests, and of four fixes

The reader wrote none of them. The changes are named in [paying-once-reviewed](paying-once-reviewed.md), [review-of-replica-tests](review-of-replica-tests.md), [bug 746](bugs/bug-746-loopback-waived-the-beacon.md) and [simulated-clusters](simulated-clusters.md).
They were read beside their earlier forms. None was run with a planted fault.

| change | verdict |
|---|---|
| `TestAValidatorHasNoOtherWayOutOfItsProcess` allows `env.go` | **Weaker, and mended.** Any file of a validator could dial, listen or reach the disk through its `Env`, unnoticed. Each such use must now be listed. Like the rest of that test it reads names, so a copy in a variable escapes it. |
| The checker's excuse for `busy` | Stricter, and true to the pool: a rival holds a place only in its own way of waiting, and a replica looks the reference up before it gives any refusal. |
| The outside check's page answers the question about pasted digits | As strict. It changes only how the key is loaded, and the question has a test of its own. |
| Bug 513's tests read `WithdrawalSlot` | As strict. The bids and the figure are the same, and the clients' vectors show that a withdrawal meets that rate. |
| The echo test's loopback case | Stricter: it wants no tick. The case that names the exception still wants ticks. |
| `newCluster` names two exceptions | As before, since loopback gave both. No test in that package shows a replica that lacks them; `TestLoopbackDoesNotExcuseARealChainFromNamingABeacon` does. |
| The consensus harness's consents | As strict. Consent is given unasked only until the first gate opens, and a forced one replaces the whole list, as it replaced the single one. |
| A stopped replica refuses a call | A different fault, and what a dead process really does. No assertion depended on the hanging up. |
| `TestThousandsWaitAtOneFollower` exempts all of loopback | The same calls are exempt, and the peers' as before, when all had one address. |
| The full disk's ports are closed by the network | The same writes fail, and the same sentence and money are asked for. |
| `refusal` gives an address that cannot be opened | As strict. It still wants the format named, and the directory unchanged. |

## The fixes

| fix | what was tried |
|---|---|
| 722 | **A forger could use it.** He has the first order dated far ahead, and keeps it. To the retry he gives the true height and a long memory, so it is ordered again. This was argued and not played. [Conditions](conditions.md) void his copy. |
| 723 | Its two stated cases were real, and are closed. Going back through the files showed no other. |
| 743 | **Broken:** [bug 821](bugs/bug-821-a-new-record-founded-the-chain-again.md). |
| 744 | It held. While a queue waits, unpaid bids still lift `slot` from nothing to one cent, as its test allows. `kestrel status` prints only `slot`, and not the two new rates. |
