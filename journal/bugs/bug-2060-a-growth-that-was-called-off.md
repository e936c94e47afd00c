# Bug 2060: a growth that was called off blocked new keys, and ended receipts

**Found by** the tester of the operator's tools, with `growth-called-off.sh`.

**Seen.** After one certificate for replica 6 of 7, `certify` refused any of five. A later `recover` taught it to the replicas, and every receipt then needed four signatures and had three.

**Cause.** The largest size that was ever signed was taken for the chain's.

**Fix.** The record's size is the largest for which every place has a certificate, since the ledger cannot run at that size before. A replica shows nobody a certificate of a place that it does not have, so rosters that hold one already are mended too.

**Cost.** Each of a growth's certificates needs `--grow`, as the runbook has it. To call one off after all seven are signed, the operator takes them out of the record.

**Tests.** `TestAChainKeepsItsSizeUntilEveryPlaceHasACertificateOfTheNew` and `TestAGrowthThatWasCalledOffSpoilsNoReceipt`.
