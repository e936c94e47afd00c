# Trying to break the fixes to payments, and reading their tests again

The fixes of [payout-lists-the-good-cases](payout-lists-the-good-cases.md), [plain-names](plain-names.md), [exit-zero-means-its-own-payment](exit-zero-means-its-own-payment.md),
[what-the-page-knows](what-the-page-knows.md) and [one-way-upgrades](one-way-upgrades.md) were tried from the outside, on real processes. The 17 reproductions of the commands' and the page's bugs all passed. Four new bugs showed, each at the edge of a fix.

## What broke

| bug | what happened | cause |
|---|---|---|
| 3100 | A second key paid a file again beside results that said `saved`, once those had been saved as a spreadsheet would. 5 forms of 9 did that: `10` for `10.00`, semicolons, UTF-16, no empty last cells, an added column. So did a row whose amount had been changed. | The results had become a guard (bug 3015), and were still read as a private file: nine cells, compared as text. A miss counted as "not paid". |
| 3101 | With the key and the results of fb3032d8 on one full disk, a run cut the results short, and 43 of 300 ids were in no file. Only the ledger had them, until it forgot. | "The report can be harmed, since the record has it all" is untrue at the first run after an upgrade, and on a machine that was given only the results. |
| 3102 | `-y --yes` and `-yy` were refused as two values. A wrapper that adds `--yes` broke, and nobody gained. | The words were compared, and not their values. |
| 3103 | An unnamed rerun that stopped said "Order B may yet be made", where B had never been signed, and the first run's order A could still be saved. Whoever watched B saw it expire, and could pay by other means. | A rerun now draws its own id. The test that would have shown this had been loosened to leave the id out. |

**3100.** The results are now read by the code that reads the rows, with their columns found by name. A line counts for a row if it has its reference and its recipient.
Matching the amount too, as a number, would still have let an edited row through. Matching the reference alone would have stopped two companies that each number their rows from 1, in a file of one name. Of 65 variants of a file of results, the 61 that still have its references are recognised.

**3101.** We weighed three ways.

| option | why not |
|---|---|
| Copy the report's ids into the record at once | They may be another key's, and an id in the record excuses its row from the check of 3015. |
| Reserve the new length before cutting the file | It does nothing for a crash. |
| **Leave a report as it is while it has an id that the record lacks** | Taken. It is the rule that 3015 already needed. The price is that such a run lists no new rows as `unknown`. |

## What held

| what was tried | result |
|---|---|
| 1,500 rows, by 16 runs of fb3032d8 and of this release in turn, each with a kill after 0.2 to 2 s | Each row was paid once. |
| An unnamed payment with a kill after 20 to 300 ms, and two reruns; 28 times, half of them begun by fb3032d8 | Each was made once, and at most one run exited 0. |
| 60 variants of a file of rows | 43 were read as the clean one, 15 were refused with a cause, 2 differed as they were meant to. |
| 380,504 names, in Go with Unicode 15 and in Node with 17: single characters, decompositions, and piles of marks | No name that both take is composed differently. Go takes none that Node refuses. |
| The page, with answers to `Submit` lost and all others up to 500 ms late; and reloaded in two tabs before any answer | All was right at its first appearance, and the payment was made once. Both are tests now. |
| 20 command lines of fb3032d8's program on today's nodes, in editions 4 and 5, and 12 under the kernel | All work, but for `call` and `read` where there is no single application. |
| The 33 devnet tests of fb3032d8's TypeScript client, on today's nodes | All pass, three at a time. At 24 at a time on two crowded cores, orders expired. |
| The shell blocks of fb3032d8's api.md and applications.md, with today's program; its example exchange, compiled with today's client | They work. One cursor has its new text. |
| The stored books of the exchange, and the TypeScript client's order, receipt and cursor, of two golden chains | Today's programs go on from them, and credit and pay nothing twice. That is a test now. |

Left as they are: fb3032d8's `call` under the kernel cannot read the refusal `unknown_application`, and says that the move may be saved, which is safe.
`payout` has no way to send a tag such as `2.0` or `None`, which `withdraw --tag` takes. `chain.Units` and `Call.Messages` have gone from the Go package; no document named them.

## The tests that were changed

| tests | as strict as before? |
|---|---|
| Rolling to edited copies of the tree | **No.** They had gone with the roll back, but most of what they checked still binds: this release must skip the next one's sections, refuse its formats untouched, and say why a peer with another wire is unreachable. Restored, one way. All passed at once. |
| A backup's label | **No.** Nothing checked that a run raises it, or leaves a later one alone. There is a test again. |
| The id in "Order ... may yet be made" | **No.** Restored; see 3103. |
| A watcher that is too old for an amendment | It failed, and fails at fb3032d8 too: it wanted exit 0 from a withdrawal that the only watcher cannot judge, where the manual says 4. It now demands 4 and the reason, and that the withdrawal is paid once. |
| Exit 3 in place of 0, in a dozen files | Yes. The messages and the balances are still checked. |
| Results that keep their owner, ACL and bytes | Yes for the owner and the ACL, since it is the same file. Not for the bytes, which was 3101. |
| The search for replaced payments | Yes. It now waits for the search, and another test starts with the short retention. |
| Holds beside old replicas, the log's fence, encodings, heads with no owed pages, the guesses at a fee | Their promises or their code have gone. The heads of fb3032d8 list owed pages. |
| Four planted errors of pay.pml | They no longer break the model, and the one that replaces them does. |
| `resume` in golden answers; the second roll of roll.toml | Yes. Stored resumes have a test of their own, and no roll back is promised. |
