# Bug 495: a seat that kept asking kept a lost chain's old messages in service

**How it showed.** The tester of [bug 471](bug-471-the-messages-of-a-lost-chain.md) suspected it, and the fix's author showed it in a test. It was not run on real processes.
A replica with a disk from before an accepted loss read an old epoch for a validator's check. After it had caught up, it went on giving those messages. A validator that reached no other replica could never finish its check.

**The cause.** An old epoch's messages are held for as long as they are asked for, and a seat that refuses them asks again. Bug 471's fix checks them too, but only while the replica is behind.

**The fix.** The replica lets go of them within a block once its ledger has another root for that epoch's inbox. The next question has them read afresh.

**The test.** `TestTheMessagesOfALostChainAreNotLentOnceTheReplicaHasCaughtUp` failed before.

**What it cost.** One look at the ledger in each block, while an old epoch is held.
