# Testing `727021fe`, and the fixes that followed it

Models tested that release on real processes, in three parts, for 40 to 55 minutes each. Other models then read each group of fixes, and tried it for 20 to 35 minutes.
All shared one crowded machine, so nothing here is a timing. [The bugs' index](bugs/README.md) has each find.

## What was found

| what was tested | finds | how many a fix had caused |
|---|---|---|
| the core, with a record of clients' requests | 5300 to 5305 | |
| clients, examples and pages | 5320 to 5331 | |
| the operator's tools | 5340 to 5343 | |
| the fixes of retentions, feeds, keys and `safe-to-stop` | 5420 to 5424 | 3 |
| the fixes of lost histories | 5430, and 5470 by the outside check | 1 |
| the fixes of payouts and key files | 5440 to 5446 | 5 |
| the fixes of vetoes | 5450 to 5453 | 2 |
| the fixes of blocks and rates | 5460 to 5466 | 1 |
| the fixes of clients and pages | 5480 to 5485 | 5 |
| the second fixes of payouts, gates and lists | 5520 | 1 |
| the second fixes of receipts and rates | 5530 to 5532 | 2 |
| the second fixes of vetoes | 5540 and 5541 | 2 |
| the third fixes of receipts, rates and clients | 5550 and 5551 | 2 |

So about half of the finds in a fix were that fix's own doing. Most were refusals or false alarms beside a dead node, a pruned block or an older release, which the fix's own test had left out.

The record had 53,007 moves in six runs under faults, with up to 199 seats and over 30 amendments, all on trials with short constants. It lost no saved move, and paid nothing twice.
It reached 142 of 374 promises, most only in part. Its rule on waits was weaker than the earlier one for P204 and P227, and it had none for P213. One flag of P39, a stake that came back early, was put down to the checker by inference alone.

## Leads that nobody has followed

Each was only read, unless it says otherwise.

**Payments**

- `payout --wait` writes no id to its results until it ends, so a key on another machine that shares them is not stopped meanwhile, or after a kill.
- Editing a paid row makes `payout` rewrite its line as `refused`, with the id only in `why`.
- `receipt --out` can overwrite a payout's results (seen), and writes in place, so a full disk can lose the old receipt.
- Go's `SendOrder` and `Payout` swallow `ErrRestored` while they reconsider a tip.
- A written-off withdrawal's event reads "rejected" at its old cursor, so whoever follows the feed never hears of it (seen once).
- With three replicas that keep everything and one of those down, `reference_blocks` falls to the short retention, so a rerun may be told `reference_forgotten`.
- A payout bids a cent under the rate, so it only ties. It took 20 blocks in one run.
- If a file stands where a folder above another key's old orders was, every other key's payout exits 1 (seen). It sends nothing, and names `--ignore-key`.
- In `FindInOwn`, a replica that is refilling may add its word after a short search. That is sound only while the gatherer's own search is whole.
- The fix of bug 5530 goes by the term. Images with memory pass no gate, so they could still sign a receipt before the first new block. So can a majority that runs `727021fe`.
- Go refuses a key's raw bytes in a call's data only if all 32 are there. TypeScript refuses half.
- `withdraw all --timeout 5s` may fail beside a second watcher that hangs.

**Feeds and pages**

- Newest first, TypeScript's feed shares no floor with its watchers, so its last page may throw. It also throws for an event that a watcher lists with no verdict.
- `Feed` with no cursor fails as `out_of_range` if the floor rises during the call (seen). The next call succeeds.
- A failed write to the browser's storage in `lookUpUnanswered` would end the wallet page.

**The ledger and its operators**

- A `keep_from` above the chain's height seems to cut the retention, and the memory of references, to the least, with no warning.
- A repair refuses top-ups until earlier epochs are paid, which may be never if a liar withholds the state.
- With `account_fee` 0, the clients cannot see that a move opens a purse. A deployment that never fits a drain's block may raise `call_unit`.
- A validator's stalls of just under 100 ticks, with one part between them, count as slowness. A starved one whose pauses pass 30 blocks is excused, and may never be put on probation.
- A slow validator logs "a false claim has been made" when nobody lies (seen in a simulation).
- A stuck validator may be awaited again whenever a light chain is quiet at a record, and so cost more than one window. `WithdrawalsWaitForSeat` needs 15 unbroken minutes, so it never names a flapping seat.
- With `init --tls` and no `--twins`, the twin speaks plain text (seen once).

**Not run at all:** the bound of 700 blocks beside a hostile seat under the new rule, a shortfall after a false claim, debts in another asset, a seat that lapses, backups under heavy load, power cuts that lose unsynced writes beside the new gate, old clients beside new nodes, and systemd.
