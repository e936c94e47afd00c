# Bug 2363: the example exchange credited an early sweep

**Found by** the tester of the clients, with `exchange-credits-early-sweep.sh`.

**How it showed.** While it was down, an address was listed, took $500, and was swept. Its customer got $999.99.

**Cause.** It read the shared address's feed before it bound new addresses, so the sweep came from a stranger.

**Fix.** Each round binds all addresses first. It costs nothing.

**Test.** `TestASweepFromAnAddressThatIsNewlyListedIsNotCredited`.
