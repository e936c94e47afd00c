# Bug 2080: a holdout keeps an honest bond staked

Open. It was found by reading, as row P4 of the known limits. While a seat holds out, some epoch is always pending. The honest bond moves from claim to claim, and every unstake is refused as `locked`.

The owner can stop the validator's claims first. A fix needs an unstake that waits for the bond, and stops it from moving on. None was tried.
`TestAHoldoutCannotKeepABondStaked` shows it.
