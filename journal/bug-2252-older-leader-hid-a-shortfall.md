# Bug 2252: under an older leader a validator forgot a shortfall

**Found by** the tester of the validator, the watcher and the provider, with `old-leader-hides-shortfall.py`. The fix of bug 2001 had made it.

**How it showed.** Once the unpayable epoch was confirmed, `uncovered_cents` fell to 0, and the validator endorsed again.

**The cause.** An older leader lists no owed pages, which read as "all are paid".

**The fix.** While an unpaid epoch has dues and the head lists no page, the figure cannot fall. Counting every page as owed would raise false alarms while a sound epoch is being paid.

**What is left.** Under an older leader a restart still forgets the figure, so the fix of bug 2001 needs the replicas upgraded.

**The cost.** None under a new leader.

**The test.** `TestAShortfallOutlastsHeadsThatListNoOwedPages` failed before. The script now exits 0.
