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
| Port all of it to TypeScript | Only the command keeps files, pays with no name or replaces a payment. The rest would be code that nothing calls. |

`client/once` imports nothing. TypeScript has the part for names, in six lines. `client/testdata/once.json` has 12 cases that both run, and 37 more for the command.
A second test goes through every combination of the facts, with up to two saved moves, and checks that nothing is sent beside a payment that may stand unless the user wants another. Both take 0.04 s.

## What stays outside

- The search for a name's move, and the import of orders that have no reference, run before the decision. Each can stop the command by itself when it meets a file that is older than the ledger's memory.
- Whether a try is older than that memory is still worked out in each language. Go lets an order that can still be sent count as recent, and TypeScript's payout has no such case.
- The wallet page draws a new name for each payment, and so has nothing to decide.

## What the check found

To show that behaviour was unchanged, the command's tests of payments were run on real processes. Seven of them wait for a pruned block, and the two of those that were run timed out.
Their chain had become continuous with the new default, and recorded too few states in two minutes. They are hourly again, as they were in the last release.
A first run had twelve chains at once on three cores. Dozens of tests timed out, and it showed nothing.
