# Bug 5018: a first list of witnesses can be founded twice (open)

**Found by** the search of `proofs/witnesses`. [An assumption](../witnesses.md#what-changed-as-it-was-built) then hid it, which a model's reading pointed out.

**How it shows.** The list is changed, and both witnesses that stay on it lose their files. The dropped one is left running, and never saw the change. Images from before any list then found the first list again.
Two histories now each have a quorum. A rekey is witnessed in one, the other is put back, its witnesses end the wait, and the replaced key settles a lie.

**The cause.** A leader with no list fills a first list whose witnesses are all empty or agree. Nothing tells it that this list was founded before.

**The fix to try.** Have the authority consent to each first list, bound to the witnesses' tokens. That is one more step at every founding.

**The marked test** is `TestNoTheftFollowsWhenAFirstListForgetsThatItWasChanged`. Without the assumption, the search for harm finds the theft after 16 million states. The test takes just its 24 steps, with the assumption and without.
It shows the bug in the model. Nobody has played it on real replicas. After a fix, run the whole search with `forgets`, since other steps may still lead to a theft.
