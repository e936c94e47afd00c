# Bug 1100: a provider bought again just as an unapproved guest took over

**What happened.** A provider stops 30 blocks before a guest that its operator has not approved. It looked at two things: the pending terms, and those of its open epoch.
The block that enacts terms names none as pending. And the provider shows a block before it finishes the closed epoch, fetches the image and opens the next. In between it saw the old guest alone, and quoted.

A quote lasts for up to 30 blocks, so the sale falls in the new guest's first epoch. That guest can reject the withdrawal, which the provider has paid for.
So a council could take a provider's ledger balance, which SECURITY.md says that it cannot. It chooses the block, and can ask for quotes until it gets one.

**How it was found.** The decision had a table of cases, and nothing tested its inputs. A first test followed a real ledger block by block, and passed: a custom guest makes the session show a second view.
`TestNoQuoteLastsIntoAnEpochOfAnUnapprovedGuest` also looks while the image is being fetched, and failed.

**The fix.** Terms count as pending until a block has gone by them.

**What is left.** A notice of fewer than 30 blocks is shorter than a quote. Only test chains have one.
