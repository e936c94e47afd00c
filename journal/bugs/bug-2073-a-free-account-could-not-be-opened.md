# Bug 2073: a free account could not be opened

**Found by** the tester of settlement.

**How it showed.** With `account_fee=0`, a transfer, deposit or withdrawal to a new address was refused as `unknown_account`.

**Cause.** The default limit is a quarter more than the price, which was 0. On those moves a limit of 0 means "open no account".

**Fix.** The default limit is at least a cent. The ledger still charges only the price. Changing what 0 means would have needed an edition.

**Test.** `TestEveryMoveOpensAnAccountThatCostsNothing` failed before.

**TypeScript and the page** have the same limit (`TestTheWalletOpensAnAccountThatCostsNothingByATransfer`).
