# Bug 7: a replaced key stalled a starting validator for a whole window

**How it showed.** A thief with a replica's old key was heard first, and sent a head each millisecond, each naming a later epoch with full inboxes. The validator heard a true replica after 2 s and retracted,
but stayed at "fetching the state". On real processes it used 1,147 MiB, and the lie was confirmed.

**The cause.** Each head stopped two runs and started two more, and nothing waited for the stopped ones. Each added its wants under the downloader's one lock, so the work grew with the square of the heads, and outlasted the thief.

**The fix.** At most five tasks may have yet to return, stopped or not, and only one of them may look for a state. The loop acts on the newest head once one does. So what a thief leaves behind is bounded, whatever he sends.
[Bug 40](bug-40-a-retraction-guessed.md) removes the other things that he could leave.

**The test.** `TestAReplacedKeyCannotUseUpAStartingValidator`. The true claim now comes 3 blocks after the start, in 51 MiB.
`TestNoHeadsOfAnOldKeyCostMoreThanOneRebuild` has him send random mixtures of true and false heads. It plays 24 seeds, and passed with 400.

**What it cost.** A new task may wait for a stopped one to return. An honest standing needs at most four.

**What we did not take.** The trial counted afresh after each retraction. Since [bug 8](bug-08-blind-after-a-restore.md) a thief can cause retractions himself, by playing a restore, so the count is never reset.

**The attack on the fix.** By reading only: a huge block time, a task that never returns, and a played restore that deletes the validator's files. The first two are bounded. The third works, but costs only what an empty disk does.
It held on real processes at the reference's block time, window and budgets (`-full-window`). After 1,765 false heads the true claim came 2 blocks after the start, in 59 MiB, and won.

In a test he also gave a starting validator 120 random states, with wild registers, changed code, and bytes in the missing first page, to make it exit for a history that it cannot prove. It proved each, and then made the true claim.
