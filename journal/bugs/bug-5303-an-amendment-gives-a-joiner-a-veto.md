# Bug 5303: an amendment of the window gives a veto to a seat that has never voted (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** A seat is staked, and has no validator yet. After `window=310` it has 280 tokens, and the next withdrawal waits 310 blocks, where it waited none.

**The cause.** `resizeBuckets` starts every seat afresh, with a full bucket and not joining. Rules 21 and 22 of docs/votes.md say so. A fix of bug 5006 in `chargeSeats` would leave it.

**A fix to try.** Keep a joining seat joining. That needs a new edition.

**The test.** `TestAnAmendmentGivesAJoinerNoVeto` is marked, and plays the script that first showed it.
