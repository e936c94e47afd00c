# 5323: after a rise of the fee, Go's `SellOnce` gave up more than `MostCost`

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** A service filled in `FastExit.Constants` at its start, and `move_fee` then rose from 1 cent to $1. $23.91 of $25.00 arrived, under a limit of 25 cents.

**Cause.** The cost was counted with the caller's fee, while the order was prepared under today's, so the ledger had no reason to refuse it.

**Fix.** `SellOnce` counts its order's fee. `Sell` has the same fault and does not see the order, so it counts the fee of the client's latest status if that is higher. Asking for a status in `Sell` would have added a round trip to every fast exit.

**Test.** `TestASaleKeepsItsLimitThoughTheFeeHasRisenSinceItsConstantsWereRead`.

**Cost.** No call. A caller who prepares an order with one client and sells it with another must still give that order's constants.
