# Bug 1043: a replica that was behind had no amended terms

**What happened.** One sound path is meant to be enough, even to a replica whose disk hangs or is empty. So each replica copies from its peers the states, inboxes and annals that the leader's head names.
It served an amendment's terms only from its own ledger. A validator keeps those only in memory. After a restart, with that one path, it could execute no epoch of an amended chain, and any lie would have won.

**How it was found.** After [bug 1041](bug-1041-a-validator-waited-for-a-state-that-had-gone.md), by going through every kind of part that a validator downloads.

**The fix.** A replica also copies the terms that the head names, and the image if an unrecorded epoch installs it. It finds them with the validator's own code, so the two cannot differ on what is needed.

**The test** is `TestAReplicaThatIsBehindSuppliesAmendedTerms`, with real validators. One of its amendments changes a constant, and the other installs a guest.
It now also asks for a signature of the very epoch that installs it, and fails if the image is not copied. Its first guest made money, so no validator would endorse it. It now installs the built-in one.
