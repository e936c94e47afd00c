# Bug 5470: the receipt of a block that a restore had kept was refused

**How it showed.** A model's run of the outside check found it. In the episode `old_images`, old images were put back with no flag. `kestrel verify --roster` then refused the receipt of block 35, which the images had. `727021fe` takes it. No release had the bug.

**The cause.** Since the fix of [bug 5010](bug-5010-a-returned-disk-stopped-the-ledger.md), a restore that the witnesses find begins an era, to fence off the lost disks. The verifiers refused every receipt of an earlier era before they looked at the history.
One number thus meant both "these disks are outranked" and "all receipts are outdated". A reseeded witness outdated them all too, with no block lost.

**The fix.** The term says who called for an era: the witnesses' begins halfway through the era's runs. A receipt's `history` already has each run's number, so the Go and TypeScript verifiers can find the newest era that the replicas were told of. Only that outdates all receipts. Otherwise the history decides.

| option | against |
|---|---|
| Change the check's rule | The rule is right. The block stands, and the last release said so. |
| Let the history decide after every era | P119 promises that a restore which the replicas were told of outdates earlier receipts. |
| State only the told era in `era` | Clients refuse a receipt whose era is below the status's, so they could gather none. |
| A new field in the statement | Replicas of the last release would sign other bytes, which could leave a mixed cluster with no majority. |
| Odd eras for the witnesses | Half of the eras that are stored already would be misread. |
| **A bit in the run's number** | Chosen. No format changes. |

**The tests.** `TestARestoreThatTheWitnessesFindOutdatesOnlyTheReceiptsOfLostBlocks`, and two of six new cases in `api/testdata/histories.json`, failed before. The outside check is unchanged.

**What it cost.** An era that the witnesses call for has room for 8,192 outages, which is half of another's. To run over outdates older receipts, and does nothing else.
A verifier of `727021fe` still goes by the era alone, so it refuses such a receipt and says to ask for a new one.
