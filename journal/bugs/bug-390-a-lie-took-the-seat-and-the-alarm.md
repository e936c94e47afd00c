# Bug 390: a lie took the validator's seat, and with it the alarm

**How it showed.** A tester of the game found it, on real processes. A validator with one bond made the true claim, and was paused or killed until a lie had won.
Back up, it said `agrees`, raised no alarm, and advised its operator to stake again. The paused one showed the game as open for ever.

**The cause.** All that a validator knew came from heads, and only a seat gets those. The block that confirms the lie burns the bond and vacates the seat, so not even a connected validator heard of it.
Its status was then worked out from the last head, however old. It also read its alarm's file only after it had fetched the manifest, which takes a seat too, so a restart hid an earlier alarm.
No test saw this, since the replicas of package `sparring` never changed their seats.

**The fix.**

- A validator keeps its last claim in a synced file. It asks each replica that turns it away for a signed [ruling](../../docs/protocol.md) on that epoch, and raises the alarm if the same inputs have another end.
  The replicas keep every epoch's roots, so it does not matter how long it was away.
- Its loop runs without the manifest, so the alarm's file is always read.
- While it is turned away, it says nothing of any game, and `agrees` is false. One replica that is down no longer hides the others' refusals.

**What was rejected.** A last head before the hang-up would reach only a validator that is connected. Admitting former seats needs a list of them in the ledger, which liars could fill, and gives them a share of the link.

**The tests.** `TestAValidatorRaisesTheAlarmThoughTheLieHasTakenItsSeat` and `TestAValidatorWithNoSeatLearnsOfItsDefeatManyEpochsLater` failed before, once `sparring` followed the ledger's seats.
`TestAnyoneGetsARulingAndNobodyElseCanMakeOne` covers the wire. The tester's script now passes, with a pause and with a kill.

**What it cost.** The seats' port goes from version 7 to 8. A replica keeps about 200 bytes for each epoch, and signs each ruling at most once. A validator syncs one small file in each epoch.

**A limit, which is no bug.** A validator that has lost its disk as well as its seat has no claim to compare. It says only that it has no seat, and its check finds the lie once it has one again.
It does not say that it agrees, and without a seat it can fetch nothing to execute. A watcher needs no seat, so the runbook asks for one.

**A false alarm.** The thief of a replica's replaced key could raise one in a validator with no seat, and it lasted, since only heads told of new keys. Such a validator now also asks each replica that turns it away which keys have been replaced.
It drops rulings that those signed, and evidence against its claim that rests on them alone. The question is an inquiry about an epoch that no chain reaches, so an earlier release just says that it has no ruling, and the port keeps its version.
The reply has at most five certificates, and is shorter than half a hail. It costs a validator with no seat a second small call for each inquiry.
`TestAnOldKeyCannotRaiseALastingAlarmInAValidatorWithNoSeat` failed before, and `TestAnyoneLearnsOfEveryReplacedKeyInShortReplies` covers the wire.
To let true rulings outvote the thief's was rejected: a thief could then deny a true alarm, and so could an old ruling after a restore.

**A second limit.** While the thief holds every path, the false alarm stands. No fix is possible for that, since the validator then hears just what it would if the key were good and the lie had won.
`TestAnAlarmThatAnOldKeyRaisesOnEveryPathEndsWithTheFirstOtherReplica` checks that it takes the safe side, and that the alarm ends once another replica is reached.

His false heads could also take the place of the validator's last claim, so that a true alarm was missed. That is [bug 545](bug-545-a-made-up-epoch-replaced-the-claim.md), which says what is left of it.
