# 5329: the example exchange gave an expired order back to the wrong customer

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** A withdrawal of untagged money was amended to name Alice, and expired. She was paid $110 for a deposit of $60.

**Cause.** The customer `""` was taken for "older books name no debtor". The same guess was made where a restore brings an earlier payment back.

**Fix.** Both places ask whether the books have an entry.

**Test.** `TestUntaggedMoneyIsGivenBackToNoCustomer`.

**Cost.** None.
