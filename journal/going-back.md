# How a directory stops a release that cannot read it

Overruled by [upgrades go one way](one-way-upgrades.md).

**The problem.** Going back must work until a block holds something new, and must then stop cleanly ([bug 2070](bugs/bug-2070-going-back-did-not-stop.md)). Released programs cannot be changed, so the sign must be one that they already look for. The options were judged by reading each check of a version in both releases.

| sign | 1bacc1fe | 3fddd8af |
|---|---|---|
| A section in every later snapshot, as the finder suggested | knows no sections, and takes the snapshot for damage | stops at an unknown one, and takes an empty one for damage |
| The index's version | stops, but the operator is told to delete the index | the same |
| The label's format | stops before it opens the archive, and so does its `backup` | the same |
| The version under the log's key `brand` | stops when it opens the log | never reads it |

**The label** stops both, so it is the sign of a `hold`, and of whatever comes later. It is raised before the block is written, and a backup takes the higher of its own and its source's. The number in the blocks' digests stays 8.

**The brand** is the sign of what 3fddd8af added, such as references. The label would do, but nearly every chain has a reference, and none of those could then go back to 3fddd8af, which reads them well.

**What is left.**

- 1bacc1fe opens the log last. Before it stops, it makes an index in place of the deleted one, and may call a snapshot damaged or a block malformed.
- A backup has a log that holds only the brand, but not until a run of this release has read such a block.
- The brand is written when a replica stores, replays or indexes such a block. A log that is lost, or that only 3fddd8af has written, lacks it until the next. So does a label that is damaged while the replica is down.
