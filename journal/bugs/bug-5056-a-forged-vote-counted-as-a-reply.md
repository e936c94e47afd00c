# Bug 5056: a forged vote on an offer counted as a reply

**How it showed.** A model's reading found that a seat could answer each offer late, with a false signature. The leader then never stopped waiting, and never named the seat, as it does for silence.

**The cause.** The count of missed offers was cleared before any signature was checked.

**The fix.** Once the rules have refused an offer's votes and one of them is false, each vote on that leader's later offers is checked as it arrives. A false one counts as silence.
Checking always would repeat the rules' work in every block, for 200 seats, while the leader waits.

**The tests.** `TestAfterAForgedVoteTheLeaderHasEachVoteOnItsOffersChecked` and `TestAForgedVoteOnAnOfferCountsAsSilence`.

**The cost.** A forger costs each term three waits, and from then on one check for each vote. A seat can still delay each block by sending a true vote at the last moment.
