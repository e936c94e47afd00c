# Bug 5450: a validator whose downloads had stalled was put on probation, and robbed

**Found by** a model's reading of [bug 5200's fix](bug-5200-a-validator-that-was-too-slow-kept-coming-back.md), and then a model's test on real processes. No release had probation.

**How it showed.** The only honest validator heard every block, but could download nothing, and was passed over. Its link was mended, and it executed each epoch a few ticks late.
It gave no vote for over 200 ticks, and liars settled a lie.

**The cause.** Only a gap in the heads excused a jump to a record. So an outage of the downloads alone was taken for slowness, and bug 5002 was back for a period or two.

**The fix.** A third of a window in which parts are wanted, and none arrives, is an outage too. A shorter stall cannot by itself put a validator a window behind a record, and a slow link brings some part far more often.
We did not go by the time between two executed epochs. A validator at a tenth of the chain's speed would then always have an excuse.

**The test** is `TestAValidatorThatCouldDownloadNothingIsAwaitedAgainThoughItStaysBehind`.

**The cost.** A validator whose downloads stall again and again costs users a window each time, as one that is cut off does. One that was starved of its cores is still put on probation, since it cannot be told from one that is too slow.
