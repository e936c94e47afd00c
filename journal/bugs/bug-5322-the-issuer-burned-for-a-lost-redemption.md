# 5322: the example issuer burned for a redemption that a restore had undone

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** The ledger went down after the issuer had read a redemption of 0.5 WETH, and was restored without it. Ann had her money back, and the supply fell by 0.5 all the same.

**Cause.** Each burn was signed against the newest block, and nothing checked that the books were of that history.

**Fix.** The issuer asks whether its cursor stands between signing a move and sending it, for mints as for burns. The signature names a block, so no later restore can slip in.

**Test.** `TestNothingIsSentOnTheWordOfBooksThatARestoreHasUndone`.

**Cost.** One more call for each move. An order that expires is logged, and made again in the next round.
