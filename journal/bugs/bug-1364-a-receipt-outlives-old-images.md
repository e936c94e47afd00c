# Bug 1364: a receipt outlived a restore from images of the disks

**Seen.** A payment got its receipt. Every disk was put back to an older image, and each replica was started with `--restored`, as the runbook says. `kestrel verify lost.json --roster recent.json` still said that it was paid.

**Cause.** The fix of [bug 845](bug-845-a-receipt-outlived-a-restore.md) compares eras, and only `kestrel recover` began one.

| option | verdict |
|---|---|
| Any `--restored` begins an era | A replica gives up committed blocks to a later era. One operator's flag would then do what needs the authority's key. |
| A receipt names the last block that said "restored" | We took this for the likeliest. But only a continuous chain has such blocks, and the ledger would have to keep that height. |
| Count restores in the low bits of a term | Two restores of one image would get the same count. An era has the time. |
| **An era begins if a majority say that they were restored, or have lost their logs** | Chosen. A majority can lose blocks anyway, and fewer cannot. No rule, receipt or stored byte changes. |

A replica says so in its reports until its gate opens. The first to open after such a restore must hear from all, so it sees the majority. Each later one sees either that, or the new term.

**What it costs.** If `restored` is left in a majority's settings, every outage of them all begins an era, and older receipts must be asked for again. If fewer than a majority are told, the lost receipt still holds.

**Tests.** The end of `TestAReceiptFromBeforeARestoreFailsAgainstARecentOne` was marked, and now requires the refusal. `TestOldImagesBeginAnEraOnlyIfAMajoritySaysSo` is new.
