package main

// offer has the leader offer an epoch while none is pending. The adversary decides whether the seat hears of it, whether its
// reply gets through, and whether the block is committed. No budget pays for any of that.
//
// An offer that fails is an ordinary close, or else nothing at all, and the search has both already. One that
// succeeds closes and confirms an epoch at once, and the next tick is counted though nothing is pending.
func (h *honest) offer(s state, spent uint64) {
	if s.pending > 0 || s.wary && h.without != "refusing an appendix during a wait" {
		return
	}
	switch {
	case s.key == revivedThief:
		h.failure = "a key that was replaced can settle a lie"
	case h.without == "naming the inbox in a vote on an offer": // The seat's vote on a block that was lost counts for another.
		s.pending, s.forged = 1, true
		h.add(s, spent)
	case h.without == "charging nothing for an offer":
		s.pending = 1
		h.add(s, h.bucket.AfterTick(spent, true, true, false))
	case s.key == owner:
		s.behind, s.changing, s.appended = false, false, true
		h.add(s, spent)
	}
}
