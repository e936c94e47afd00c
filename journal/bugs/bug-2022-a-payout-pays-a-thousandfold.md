# Bug 2022: a payout pays a thousand times the sum

**Found by** the tester of the clients, with `payout-thousandfold.sh`.

**How it showed.** `1 250,500`, as a French sheet shows 1,250.50 with three places, paid $1,250,500. The command exited 0.

**Cause.** The reader had two patterns, each of which allowed any mixture of grouping marks, and took the first that matched. A third pattern listed the ambiguous cases by hand, and knew only those with one mark.

**Fix.** There is one pattern for each way in which a country writes a number, and each has one grouping mark. A cell is read by all of them. It is an amount only if exactly one matches, so ambiguity is counted and no longer listed.
A reading with a fraction of a cent counts as a rival, which is what keeps `1,234` refused. India's grouping and the French `$US` were refused before, and are now read.

We considered requiring one decimal mark in the whole file. It would refuse files that were pasted together from two sheets, in which every cell is clear, so we did not.

**Cost.** A number that mixes grouping marks, such as `1,250 500`, is refused.

**Tests.** `TestAnAmountHasOneKindOfGroupingMark`, and `TestNoDamagedRowIsReadAsAnotherPayment`, which writes known sums in nine locales from 1,500 seeds.
