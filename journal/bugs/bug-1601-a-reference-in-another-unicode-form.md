# Bug 1601: a row saved again in another Unicode form was a new payment

**Seen.** A payout's file had the reference `rené`. Saved again with the accent as a character of its own (NFD), it looked the same, had other bytes, and counted as a new payment.

| option | verdict |
|---|---|
| Compose each reference as the file is read | A row that a client library had paid under the decomposed bytes would then be paid again by the command. |
| Compose it in every client | Stored references are hashes of their bytes, and curl would differ from the rest. |
| **Refuse the file, and name the row** | chosen, as for all else that a file could mean in two ways |

`--reference` and the libraries still take a name byte for byte. The test is a case in `internal/ui/sheet/sheet_test.go`.
