# Bug 362: a new copy of a key made a call before it joined its party

**How it showed.** A tester of the clients found it, on real processes with one replica paused. Two equal commands overlapped, and one had a new copy of the key. It was held up while the other paid and ended, and then paid again.

**The cause.** To follow a signpost, a command must ask which chain it is on. So since bug 304's fix it could wait for a call while no party knew of it.

**The fix** (`internal/ui/wallet/outsiders.go`). Such a command first shares a lock on the key's signposts, until it has joined. An equal command that sees the lock leaves its order. Bugs [440](bug-440-anew-left-its-order-to-an-older-command.md) and [442](bug-442-two-directories-of-one-key-overlapped.md) have since changed who holds that lock, and who heeds it.

**The test** is `TestACommandThatIsStillLookingForItsOrdersJoinsAnEqualOne`.

**What it cost.** The lock cannot name a chain. If an equal command for another chain ends in that moment, it leaves its order too, and the next one there reports that move and makes no new one.

**On real processes** none of 30 rounds then paid twice, where 6 of 26 had. On one overloaded core 2 of 27 did, and so did 2 of 29 that named the same key file. We infer that those second commands had yet to run at all when the first ended, which no command can see.
