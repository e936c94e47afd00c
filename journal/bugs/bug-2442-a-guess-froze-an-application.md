# Bug 2442: a guess about a guest froze its users' money

Overruled by [a later decision](../stated-guests.md).

**Found by** the tester of the fixes to amendments, with `trial-freezes-honest-guest.py`. A right guest looked at a message's allowance before its kind. After the upgrade a user's $500 needed a call with data, which was `not_enabled`. Installing the guest again changed nothing. No release had this.

**Cause.** The fix of [bug 2101](bug-2101-data-forged-a-sender.md) refused data to any guest that executed the same instructions for data as for a call. So does one that rejects both before it looks at their kind.

| option | verdict |
|---|---|
| Give the trial's call more steps | A guest may look at the seed or its own state first, and would be frozen in the same way. |
| No trial in replicas | It reopens the theft of bug 2101, where an earlier release raised `rules`. |
| Refuse only for a forgery that is seen | It reopens that theft for a guest whose seeds are large numbers. |
| **Go by what the council approved** | Chosen. |

**Fix.** A guest that came under `rules` 1 or more was approved for data. It loses that only if a replica sees data act for the account that it names, with a seed up to 255: by a debit, or by the instructions and writes of that account's call.
A guest that came under `rules` 0 was not approved. It must also be seen to branch on the kind, for one of those seeds with a small or a large allowance. Installing it again approves it.

That first let a plain vault be robbed again, as the tester of this fix showed with `data-spends-holdings.py`. It ignored kinds, and wrote nothing in the trial, since the victim held nothing. So the trial is also made with funds in every blank word.
That vault still passed, since it took its amount from the upper half of the argument. A third pass fills both halves. Another guest can be written to pass any such trial.

**Cost.** An approved guest that takes data for a call only outside the trial gets data again, as it does in every release. It breaks the rules for guests in `docs/machine.md`, and `amend show` warns of it.
A replica makes up to 4,864 runs of at most 4,096 steps, once for each guest.

**Test.** `TestOnlyAForgeryTakesDataFromAGuestThatWasApprovedForIt`. The script exits 0.

**Open** for a right guest that an earlier release kept from `rules` 0, and that rejects all of the trial's messages before it looks at their kind. It gets no data until it is installed again. `TestEveryRightGuestThatWasKeptFromRules0KeepsItsData` shows it.
On every message of the trial it acts as a guest that can be robbed does, and a week's wait is better than a theft.
Only a statement can tell them apart, and the stored terms hold none. The council makes one with [`--call-data`](bug-2101-data-forged-a-sender.md#a-statement-in-place-of-the-trial).
A tester objected that this holds only for trials. Following every path of the guest's code could tell most such guests apart, and has not been tried.
