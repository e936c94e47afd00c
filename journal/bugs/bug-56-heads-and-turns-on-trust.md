# Bug 56: a seat believed a head's sender, and dated a turn by its arrival

**How it showed.** Both were found by reading, and then shown in tests. Neither was run on real processes.

- A thief with one replica's key could send heads in the leader's name. The seat then took his link for one to the leader, and the true link stood by.
- Someone on a bad path could hold back the first question of a turn, and let it through when a later turn had begun on a good link. The seat then passed the later turn's questions, and might hang up on that link.

**The fix.** A head that names another sender than the connection's certificate ends the connection, unheard. A turn is dated by the height in the head before it. It outdates earlier turns on its own link, and on another only those of a lower height.
No highest height is remembered, so a ledger that has been restored is still answered.

**The tests.** `TestAHeadInAnotherReplicasNameEndsItsConnectionUnheard` and `TestATurnOnOneLinkIsOutdatedOnlyByATurnAtALaterBlockOnAnother`. Both failed before.

**What it cost.** Nothing. A thief whose key has not been replaced can still lie about who leads, which [SECURITY.md](../../SECURITY.md#what-is-not-defended) leaves out.

**The attack on the fix.** It held, by reading alone. A question is outdated only by a turn that the same replica began at a later block, and nobody on a path can forge either.
A second reader found nothing either, also by reading alone.
