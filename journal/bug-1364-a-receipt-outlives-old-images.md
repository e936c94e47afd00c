# Bug 1364: a receipt outlives a restore from images of the disks (open)

**Seen.** A payment got its receipt. Every disk was put back to an older image, and each replica was started with `--restored`, as the runbook says. `kestrel verify lost.json --roster recent.json` still said that it was paid.

**Cause.** The fix of [bug 845](bug-845-a-receipt-outlived-a-restore.md) compares eras, and only `kestrel recover` begins one.

| option | why it was not built |
|---|---|
| `--restored` begins an era | A replica gives up committed blocks to a later era. One operator's flag would then do what now needs the authority's key. |
| A receipt names the last block that said "restored" | Only a continuous chain has such blocks, and the ledger would have to keep that height. It is the likeliest fix. |

**Meanwhile,** ask for a new receipt of the payment. A lost one has none.

**Test.** The end of `TestAReceiptFromBeforeARestoreFailsAgainstARecentOne` is marked.
