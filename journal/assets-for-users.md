# Assets in the commands, the clients and the pages

This entry is about everything that reads, stores or shows a sum.

## The problem

Every sum above the API was a bare number of cents, and five functions wrote one as dollars: three in Go, one in the TypeScript client and one in the explorer. Both receipt verifiers compared such texts.
With a second asset, each place that was missed would show a worthless unit as a cent, or take a retry in euros for a payment in dollars.

## Where money is shown

This list was made first, by reading every use of those functions. Fees, tips, stakes, bonds and room stay in dollars.

| interface | sums that can be of any asset |
|---|---|
| the command | the question before signing, "Sending", the overdraft warning, `status` of a move and of an account, `balance`, `feed` as text, CSV and JSON, `receipt` and `verify`, `debts`, a fast exit's terms and sale, a call's limit and its dry run, a payout's totals, notes, JSON and results |
| what the command stores | an order, the reference of an unnamed payment, the amount that `all` keeps, a row's hash in a payout's record, the earlier results, the name of a balance's receipt |
| both clients | orders, the tip's budget and the free withdrawal, the price of a recipient's account, rows, quotes and their limits, feeds and their verdicts, credit, receipts, alarms, dry runs |
| the wallet page | both balances, the form with its sign, button and "All", the preview's problems and warnings, the review, the history, stored entries and what counts as the same move, a call's limit and dry run, play money |
| the explorer | a move, a withdrawal, an account with its withdrawals and events, an application's holdings |

There are now two formatters: `chain.Denomination`, and `sdk/src/amount.ts`, which the explorer gets as a bundle. Test vectors hold the second to the first, errors included.

## Decisions

**In TypeScript a move has `asset` and `units`, and not `asset` and `amount`.** The second reads better. But `fb3032d8`'s client drops any key that it does not know,
so a new program on the old package would have paid 2,500 cents for 2,500 yen. With `units` it has no amount, and throws. The price is that `move.amount` may be undefined to the compiler.

**CSV keeps its dollar columns empty,** and adds columns for the asset. Reusing them with a column `currency` was the first plan. An importer that knows only dollars would have credited euros. Writing `25.00 EUR` there fails too, since `awk` and `parseFloat` read that as 25.

**`--asset` has no variable,** though nearly every flag has one, and it refuses an empty value. Either slip would change what a script pays in.

**An amount is kept as text until its asset is known.** Only the ledger has the decimals. With no `--asset` it is still checked with the other flags, with no network.

**A payout's file need not name its currency.** Three rules were weighed.

| rule | against it |
|---|---|
| each row must name any currency but dollars | The safest, since no file is then good for two assets. But it refuses the plain three columns beside an explicit `--asset`, which nothing contradicts. |
| the file's column chooses each row's asset | A file that was refused yesterday would be paid today, and each total and check would be by asset. |
| **the flag chooses, and whatever the file says must agree** | A plain file with the flag forgotten is paid in dollars. |

The last was taken. A rerun is caught twice: the ledger refuses a paid row's reference in another asset, and the earlier results stop rows that were not yet sent. A first run is not caught, except by the question on a terminal, so the guide asks for the column.
A title such as "Payroll, in EUR" was passed over like any other, and the rows paid in dollars. Now a sign or a listed symbol there must agree too.
Four files with 0, 2 and 8 decimals were written again in 245 ways, as people and spreadsheets might save them. None was misread. Those with exponents were refused, as were `1,500` and `1.500` yen,
and the refusal of `$0.99` in a run of euros blamed a "sign" and not the currency, which is mended.
More decimals also make more cells doubtful: with eight, `1,2345` may be one amount, or an amount and a tag.

**The wallet page is about one asset from its loading on.** Switching in place would leave four loops with answers for the old asset, and a typed amount with new decimals. A reload has none of those races, and the page already survives one at any moment.
Its list of orders is shared, so a move in euros goes on being sent from the page for dollars, and stays in sight there.

**A fast exit of another asset gives up at most 1% by default.** For dollars the limit has 25 cents more, and no client knows what those are worth in another asset. So a provider's flat fee can make a small sale too dear until the user raises the limit.
Its fee and tip are dollars, so the tip is held to what the seller has. A seller with none is told so before any provider is asked, and can go the free way.

**Each client checks that an answer names the asset that it asked for.** A node that ignores the field answers in dollars.

**`devnet --asset` lists in the genesis.** Listing, minting and depositing after the start would have tried more of the code, but would need a way to go on after an interruption.

## The examples

**The exchange has one asset for each set of books, and the asset is in the files' names.** A field in `books.json` would do for this release. But the last release's exchange would pass over it, and pay credits of euros in dollars.

**The issuer's books change only by its own feed.** Marking a lock as minted when `SendOnce` returns is shorter, but a restore just then would lose the mint unnoticed. Now one cursor covers all that is booked.
An issuer with no account in its asset has no feed of it, which the first run showed: four mints were made, and none was booked. So it refuses to start without one.
After a restore it stops, since a release outside cannot be taken back.

**The pool is a new file beside the old swap,** which stored scenarios, the golden chains and the raw guest's tests still run. A call has one limit, so a provider puts each asset aside in a call of its own, and then joins.

## A second look at a file that names no currency

Such a file is paid in dollars if `--asset` is forgotten. With yen that could be a large sum, so we looked again for a guard, and built none.
The slip cannot be told from a right run. A script of `fb3032d8` gives the same file and the same flags, and must go on paying dollars.

| refuse it, unless `--asset USD` is given, when | against it |
|---|---|
| the chain has another asset | The council's first listing would stop every older payroll. |
| the key has an account in another asset | Anyone can open that for it, by paying it one unit. So a stranger could stop its payroll. |
| the key has itself paid out another asset | It misses the first such file, where the slip is likeliest. And a treasury's first payout of euros would stop its own nightly job in dollars. |
| the file's name has a symbol | It is one more guess, and catches only those who would as readily add the column. |

Every other command also means dollars without the flag, so users have one rule to learn. A column `currency`, a symbol beside an amount or a title still binds a file to its asset, and on a terminal the question shows the total with its sign.
