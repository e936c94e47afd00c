# Bug 5551: TypeScript called a move lost that one replica had pruned

**How it showed.** In a model's test, a client listed only a replica that kept less than the majority. `client.verdict` threw `Restored` for 5 and for 9 of 60 transfers, on an hourly chain that was never restored. No release had the bug.

**The cause.** The fix of [bug 5480](bug-5480-a-pruned-move-was-called-lost.md) guessed the floor from `reference_blocks`, which is the majority's memory.

**The fix.** The guess is gone. The client asks for the cursor of the epoch's first block, which only a replica that keeps it can give.

**The test** is bug 5480's, in `sdk/test/places.test.js`. With a longer `reference_blocks` it failed before.

**What is left.** By reading, a replica that keeps more could be down for the first call and up for the last. If the client has not been told of it, the move is still called lost.
