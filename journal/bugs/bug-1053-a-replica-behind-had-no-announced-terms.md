# Bug 1053: a replica that was behind had no announced terms

**What happened.** A validator fetches announced terms, to warn that it is too old for them. A replica that was behind [copied only those in force](bug-1043-a-replica-behind-had-no-terms.md).
With that one path the validator gave no warning. The same task reads the constants in force, so after a restart its alerts went by those of the genesis.

**How it was found.** By listing each hash in a head, and asking who fetches it and who copies it.

**The fix.** A replica copies the announced terms too. The test is `TestAReplicaThatIsBehindSuppliesAnnouncedTerms`.
