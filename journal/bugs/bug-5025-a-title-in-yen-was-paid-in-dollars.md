# Bug 5025: a file whose title said yen was paid in dollars

**Found by** three models' tests on real processes.

**How it showed.** "Amounts in yen" paid $150,000, and "Amounts in US dollars" paid 150 WBTC under `--asset WBTC`. A total with the currency EUR was passed over.

**Cause.** The title was searched for three signs, and for listed symbols in capitals. Only the sum of a total was read.

**Fix.** A title stops the file until `--ignore-title` names it, unless every row names its currency. A total's currency is checked as a row's is, and a label that says more than "Total" counts as a title. The search is gone.

| option | why not |
|---|---|
| More words and signs | It failed three times for columns. "Payouts in euros", "Payouts_EUR_January" and "Amounts in ¥" all passed it. |
| Let `--asset` acknowledge the title | "Amounts in US dollars" was paid in WBTC with that flag. |
| A switch that ignores any title | It stays in the script, and next month's title says euros. |
| **A flag that takes the title's text** | Taken. A title with a date needs a new flag each time, or the column `currency` once. |

A bare `$` in the rows does not excuse a title, which may say whose dollars they are. The old search refused "Amounts in CAD" above such rows, if CAD was listed.

**Tests.** `TestATitleMustBeAcknowledgedUnlessEveryRowNamesItsCurrency` and `TestATotalInAnotherCurrencyIsRefused`, in internal/ui/sheet.

**Cost.** A script that pays titled files with no currency stops, until it has the flag or the column.
