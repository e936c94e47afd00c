# Bug 605: a fast exit was called an overdraft on a stale answer

**How it showed.** The only provider's link to the ledger stalled. A user deposited $100 in block 3, and asked for $50 fast. The provider had executed block 2, and said "overdraft".
The client asked five times because it knew that the provider was behind, and then reported an overdraft all the same. So the command did not offer the free way.

**The fix,** in both clients. An overdraft counts only from a provider that has executed the height at which the sale began. Otherwise the client says that the provider is behind.
The newest height would be a stricter bar, but with quick blocks a provider is often one behind, and a true overdraft would then never be named. Every deposit that the user had seen saved lies at or below the first height.
`FastExit.Gather` does not ask the ledger, and says in its comment that it cannot tell.

**The tests.** `TestAProviderThatStaysBehindDoesNotMakeAnOverdraft` failed before. `sdk/test/devnet.test.js` has the same case. On real processes, with the link paused, the old program said "it is an overdraft", and the new one says "is behind".
