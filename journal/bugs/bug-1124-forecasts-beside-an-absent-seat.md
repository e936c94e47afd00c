# Bug 1124: forecasts beside an absent seat

We compared `status`, `withdraw --wait` and both pages with what then happened, on a continuous devnet with a window of 60.

| case | expected | paid |
|---|---|---|
| every seat agrees | block 102 | 102 |
| behind pending epochs that are being agreed | 86 | 87 |
| a validator is paused | 257 | 251 |
| three epochs behind a dispute | 353 | 361 |
| seats are absent, and the chain was idle | **16** | **76** |

- The ledger counts no silence while nothing is unpaid, so an idle chain with a dead seat forecast seconds. The forecast now reads the last block's roll.
- It also forecast a whole window when that seat was about to go dormant. It now takes the earlier of the two.
- A withdrawal behind a disputed epoch was given no cause. It is now told of the dispute.
- `--wait` spoke only when the stage changed, so "the seats are signing it" could stand for a whole window. Both clients now speak when the time is put back by over 20 blocks.
- The home page said that a claim "is waiting out the window" while the seats signed it, and that an empty or waiting epoch closes in a second.
- The command and the wallet page promised a free withdrawal in the next epoch, which is seconds away. It comes in the next period.

`TestAForecastKnowsOfAnAbsentSeatAndOfWhenItGoesDormant` covers the first two. A seat that is connected and will not sign cannot be foreseen until it has held out once.
