# Checking edition 5 from its pages

The drills' checker had no model of debts. Its models of the witnesses, of the newest rules of votes, of the fee and of the kernel had been written by those who wrote the rules.
Someone who wrote none of that went over all five, with the pages in hand. [The promises](../docs/promises.md#the-promises-of-edition-5) that came of it say what nothing checks.

## The models

| model | how it was checked | what differed |
|---|---|---|
| debts | Written from the page before the ledger's code was read, and then played against the ledger on random chains of editions 3 to 5. | The page did not say that the rules which keep a close for a repair end with the others, that the escrow for debts stops at 0, or that the payees must be distinct. The ledger was right each time. |
| witnesses | Read against the page. No test had played it against the ledger, and none planted an error, so both were added. | Nothing. |
| votes | Each edit was read against the page. | The protocol said that a rekey counts from its block's end, and that a vacated seat resets every silence. Under votes neither is so. |
| the kernel | Read line by line, and not rewritten. | Rule 13 did not say which allowance sets the fee. It is the whole move's. |
| the fee | Read against the page. No random test had raised the fee on edition 5, and the one of debts now does. | Nothing. |

The audit needed a guest that makes money. It takes what each raw call moved from the machine, but only if the record says that the run's guest is faulty. On any other record a debt is a violation.

The rule `second_window` judges a seat that has no vote tallied. It leaves out one that keeps voting for wrong ends, since a wrong vote counts as timely until a claim contradicts it.

## As a user

These were tried on a devnet with the faulty guest.

| tried | result |
|---|---|
| A withdrawal is sold, becomes the provider's debt, and is written off. | The recipient keeps the money, the receipt says `paid`, and a rerun pays nothing. The provider books the loss. |
| `withdraw --wait`, `payout --wait`, receipts and feeds, through a debt that is paid and one that is written off | Each is paid once or not at all, and a receipt rests on the block that ended the debt. Bugs 3381 and 3382 were in the wording. |
| A refund and a withdrawal are owed and then paid. Old images of all five replicas are put back with no flag. | All five say that both are owed again. The receipt fails against a new one, the cursor is refused, and the witnesses make the wait firm. |
| With those debts standing and a retention of 1 s, two replicas, the watcher and the validator are wiped. A top-up follows. | All five replicas list the debts, and then one payout and one refund. |
| The scenario `debts` | 145 debts outlasted a killed leader, a wiped replica and a wiped validator. 144 were paid, and one was written off. |

- **Bug 3381.** Rerunning the command of a written-off withdrawal said that Kestrel had rejected it, and advised `--anew`. A rejection leaves the money with the sender, and this does not.
- **Bug 3382.** The command never showed a debt's stage as `owed`, since `overdue` took its place.

## Did a stored chain lose a way out?

The leader's gate for repairs is gone, so a short chain must reach edition 5 in its repair. Two kinds could not.

**A window that is too short for votes (bug 3380).** `propose --set rules=5` lengthened it, and that made the terms no repair. One debt then held their notice for ever.
Announcing those terms and then replacing them with a repair of edition 4 would have changed the guest, but written nothing off. A repair may now lengthen the window by the least that votes need.
That takes nothing from users but some ticks of the longest wait. The flood test now plays such a chain.

**More than 400 seats (bug 3383, open).** Votes allow at most 400, and `seats` never falls. So such a continuous chain cannot reach edition 5 at all, and a flood can stall its repair more easily than at `fb3032d8`.
No preset has so many. Letting `seats` fall needs a rule for the seats that are taken, and was not tried.

An amendment that first lowers `seats` is no way out: every edition refuses it, and a released edition cannot change. So the fall would have to come with edition 5 itself. These were weighed, and none was built:

| option | why not |
|---|---|
| Let `seats` fall to 400, and enact that only while at most 400 are taken. | Whoever holds the 401st seat could then veto the repair, which is what the bug is about. |
| Let it fall, and vacate the surplus. | A rule must pick who loses a seat, and might pick the only honest one. |
| Let the chain keep its seats under votes. | A block's tallies could reach 9 MB with 4,096 seats, where 400 keep them under 1 MiB. The bound on a commit would have to be measured again. |

## The tests that were replaced

- Those that went with the gate tested its flags. The flood test that replaces them played only guests with no refunds, where they had played both contracts. It now plays both under `KESTREL_LONG=1`.
  Their promise for a repair that stays below edition 5 has no test, since it is no longer kept.
- The marked tests of bugs 2562 and 2563 asked for the schedule to hold while replicas wait 700 ms, or 125 ms, for a core. Their replacements ask that only at 50 ms, and so are **not as strict as the marks were**.
  They keep every assertion that used to pass, and add some. The marks were not put back: a replica that does not run cannot cut a block, and one that counted such time would give a lie ticks.
  What changed for users is the units' priority, and only its `Nice` has been measured.
- The other changes are as strict as before, or stricter.
