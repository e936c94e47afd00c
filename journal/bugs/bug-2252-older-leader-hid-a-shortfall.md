# Bug 2252: under an older leader a validator forgot a shortfall

**Found by** the tester of the validator, the watcher and the provider, with `old-leader-hides-shortfall.py`. The fix of bug 2001 had made it.

**How it showed.** Once the unpayable epoch was confirmed, `uncovered_cents` fell to 0, and the validator endorsed again.

**The cause.** An older leader lists no owed pages, which read as "all are paid".

**The fix.** While an unpaid epoch has dues and the head lists no page, the figure cannot fall. Counting every page as owed would raise false alarms while a sound epoch is being paid.

That left a restart, which has no earlier figure and took "not known" for "covered". At least one page of an unpaid epoch is owed, and at most all. The figure now stays between those two, and the validator endorses only if even the larger is covered.

**The cost.** None under a new leader. Under an older one, an epoch is endorsed only once the one before is paid. After a restart there, `uncovered_cents` may be too low if the epoch has several pages.

**The test.** `TestAShortfallOutlastsHeadsThatListNoOwedPages` failed before. The script now exits 0. `TestAnEscrowIsNotCalledCoveredWhileThatIsNotKnown` failed before too, as did a restart on real processes with replicas of `3fddd8af`.
