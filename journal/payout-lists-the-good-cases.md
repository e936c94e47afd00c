# A payout lists the good cases, and keeps its record apart from its report

**The problem.** `payout` had been patched three times, each time by listing what was known to be bad. Trying the faults that users have reported of other software then found six more, each with a script on real processes.

| bug | what happened |
|---|---|
| 3010 | The output of `feed --csv` has the columns `reference`, `to` and `amount`, so a loop over a folder paid $2,100 again, and exited 0. |
| 3012 | 150000 JPY was paid as $150,000 under 8 headers of 8 in the script. Two had the word "currency", and were excused by our own exception for `in` and `rate`. |
| 3013 | A reference with U+200E after it was a new payment. See [plain-names](plain-names.md). |
| 3015 | A second key paid a file again, beside results that said `paid`, and overwrote them. |
| 3018 | `--out /dev/stdout >>log` erased 300 lines of the log. |
| 3021 | A row to the escrow's address passed the check, and was refused once the others were paid. |
| 2823 | A full disk under mounted results lost the ids of 95 of 600 paid rows. |

## Columns

| option | 3010 | 3012 | a memo that is dropped | costs |
|---|---|---|---|---|
| Lengthen the lists, and refuse the feed's header | until a column is renamed | until the next language | likewise | a fourth round |
| Refuse any cell that is a currency's code | no | not for `¥` or `yen`; and `ALL`, `TOP` and `TRY` are words | no | false refusals |
| Refuse every other column outright | yes | yes | yes | every export must be edited, which is where references get rewritten |
| **Read five columns, and have the user name any other** | yes | yes | yes | one flag in a script, once |

The refusal shows each column with a value from it, such as `"Curr", with "JPY" in row 2`, and then the flags to paste. There is no flag for "all the rest", since a column that appears next month must stop the script again. A known column cannot be ignored.
Three patterns of names went, and the rule about unnamed columns. The checks for a comma that splits an amount stay, since an ignored column can still take half of one.

Of 65 variants of a file with all five columns and an ignored one, 49 were read as the clean one, 16 were refused with their cause, and none was misread. The ordinary forms among the refused are an amount with an exponent, and the extra column.

**What it does not stop.** A user who pastes the flags for a statement pays it again. A title such as "Amounts in yen" above the header is passed over.

## The record

The results were both what a person reads and the only place where a forgotten row's id was kept. So we had made them hard to lose: a draft, a rename, a copy of the ACL, a copy of the owner, and a list of files that no rename can replace. That list is where 2823 and 3018 were.

| option | why not |
|---|---|
| A spare copy beside the results | The directory may take no new file, or be on the same full disk. |
| One record for each key, replaced by a rename | Runs that overlap need a lock, and each rewrites every row that the key ever paid. |
| One record for each file's path | A file that is moved loses it. |
| **One small file for each run that learns something, beside the orders** | Taken. It is made as orders are, whole or not at all. A saved row costs about 150 bytes, and as much again once it is found paid. |

The report is now written in place, so it keeps its owner, ACL and links with no code. It is not touched if it would not change. `replaceFile`, `copyACL` and `copyOwner` went.

**We expected to delete the reading of earlier results too, and could not.** They are the only thing that two keys share, so 3015 needs them, and earlier releases kept ids nowhere else. They are now read before anything is paid.
A row that they call saved, and that this key's ledger lacks, stops the run. Our first rule excused any row that this key had tried, for a restore may have lost it. But the likeliest way to 3015 is that one key's run fails, another key pays, and the first is run again.
So for such a row we ask the ledger for the reported id: if that is there, the payment was someone else's. The same check now stops a machine that has the results and no orders, after the ledger has forgotten.

Without the results, a second key still pays again. References belong to a sender in the ledger, and must, or a stranger could spend one.

3021 was one missing case in `CheckPayout`, which now asks `SmallOrder` as the ledger does.
