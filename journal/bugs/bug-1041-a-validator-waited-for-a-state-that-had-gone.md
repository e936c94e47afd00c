# Bug 1041: a validator waited a window for a state that had gone

**What happened.** A seat is promised that one sound path is enough, even to a replica whose disk hangs. Such a replica copies from its peers what the leader's head names: the recorded state, the target, and the
inboxes since. At a record it lets go of the state before. A validator that had begun on that state went on asking for it until a window had passed, which is as long as a lie needs.

**How it was shown.** A real validator played against five simulated replicas, with a window of 16. It was cut off for two blocks around a record, and then signed nothing for 16 more.
That is `TestARecordDoesNotStrandAValidatorThatIsDownloading/its_one_replica_is_behind`.

| option | why not, or why |
|---|---|
| always move to the newest record | It throws away up to 105 s of a full download, whenever the liars like. |
| move when one replica says that it lacks a part | One replica of five is often refilling. |
| have heads name the previous state, for such a replica to copy | It would save time, but the validator would still stake everything on every replica's keeping. [Bug 1040](bug-1040-the-first-record-took-the-first-state.md) was a second way to break that. |
| **move when a part is lacked, and none of the older ones has come for four blocks** | It needs no word from anyone, and covers inboxes and annals too. Blocks count only as they are heard of, so being cut off does not cost the download. |

The record still cost the validator its download so far. [Bug 1050](bug-1050-a-record-cost-a-download.md) added the third option for that.
