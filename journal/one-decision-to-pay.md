# One decision to pay

## The problem

Whether a payment is sent, reported or stopped was decided in five places: the command's `once.go`, `PrepareOnce` and `Payout` in Go, and `prepare` and `payout` in TypeScript.
The command's copy mixed the decision with calls and files, so nearly all of it could be tested only on real processes, which the quick tests skip.

## The options

| option | verdict |
|---|---|
| Gather every fact, and then decide | It would change behaviour. Asking for a verdict calls the watchers, writes a file and can fail, and the command asks only until it meets a payment that stands. |
| Pass the function callbacks | It would not be pure, and a table could not hold its cases. |
| **Let a decision be a question** | Chosen. A fact that has not been asked for is a third value. `Decide` then returns `AskFate` or `CheckOrder`, and the shell asks and decides again. |
| Port all of it to TypeScript | Only the command keeps files, pays with no name or replaces a payment. The rest would be code that nothing calls. This was [partly wrong](#the-page-had-a-decision-too-bugs-4000-to-4002). |

`client/once` imports nothing. TypeScript first had only the part for names, and ran 12 of the 49 cases in `client/testdata/once.json`.
A second test goes through every combination of the facts, with up to two saved moves, and checks that nothing is sent beside a payment that may stand unless the user wants another. Both take 0.04 s.

## What stays outside

- The search for a name's move, and the import of orders that have no reference, run before the decision. Each can stop the command by itself when it meets a file that is older than the ledger's memory.
- Whether a try is older than that memory is still worked out in each language. Go lets an order that can still be sent count as recent, and TypeScript's payout has no such case.
- Two browsers share no storage, and the page draws a random reference. So it cannot find a payment that another browser or the command has made. The command derives its reference from the move, and can. [The page now does too](references-of-the-page.md).

## What the check found

To show that behaviour was unchanged, the command's tests of payments were run on real processes. Seven of them wait for a pruned block, and the two of those that were run timed out.
Their chain had become continuous with the new default, and recorded too few states in two minutes. They are hourly again, as they were in the last release.
A first run had twelve chains at once on three cores. Dozens of tests timed out, and it showed nothing.

## The page had a decision too (bugs 4000 to 4002)

**The wrong guess** was that the wallet page draws a new name for each payment, and so has nothing to decide. Its user never sees that name. To the user each payment is unnamed, and the page keeps its orders as the command keeps files.
So the page decided the same question by conditions of its own, in three files. Six of the 37 cases that were called the command's can arise in TypeScript. Seven more were written for combinations that the table lacked.
Played on the page's entries and on a payout's rows, they showed these differences:

| bug | case | Go | TypeScript before |
|---|---|---|---|
| 4000 | An equal move is "too old to tell". | It asks, or stops. | The page signed another with no warning. Only a grey row in its history told. |
| 4000 | An equal move was saved between a day and 30 days ago. | It asks, or stops. | The page gave no warning. |
| 4001 | An equal call was made before a reload or in another tab, or was made after its refusal, or is too old to tell. | It asks, or stops. | The form for calls had none of the payments' warnings. In Chromium its button was ready for a second call of $6. |
| 4002 | A payout's row was first tried at height 0, and the ledger may have forgotten it. | The cursor shows that it was tried, so it is `forgotten`. | `since` of 0 was taken for no try, and the row was signed again. |

The page still showed its review before each of those signatures, so only 4002 could pay twice with nobody's consent. That needs a payout in a chain's first block, which is run again a month later.

| option | verdict |
|---|---|
| Port all of `Decide` | No. Fates, replacements, goals and `--anew` would still be code that nothing calls. |
| Add the missing warnings where they were missing | No. The form for calls lacked them because each form had its own. |
| **Add the facts `kept` and `canAsk`, and cases with no name, to TypeScript's `decide`** | Chosen. Both forms ask through `repeatWarnings`, and the outbox asks before it stores an order. |

Both languages now run 25 of the 56 cases. The page's own entries are played through those that have no name. A test holds each of the other 31 to having a fact that only the command has, so a new case cannot be left out of TypeScript by habit.

**The cost.** [A day had been chosen](what-the-page-knows.md) so that a monthly rent draws no warning. With 30 days a weekly payment takes a tick in a box, as it takes a "yes" in the command. So does a call that is repeated after a reload.

**What still differs.** The page does not ask about a move that the same tab has shown as made, which is like the command's `--after`. It takes a rejected payment for one that stands, so it asks in the same cases, with other words.

## A deposit slipped in under a notice (bug 4003)

The page's tests were then run on crowded cores, and the one of a deposit with no watcher failed. The page drew the notice, read its stored moves, and only then told the form. A user who confirmed in between had the deposit stored.
The outbox checks again, so it was not sent while no watcher vouched. But it was shown as "sending", and would have gone out once one did. The check now reads the alarms that the notice was drawn from, and not the form's copy.
Its test holds that read open, and failed before.
