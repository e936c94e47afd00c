package main

// These are the changes that come to the honest seat from outside its votes: of its key, of the ledger, of its owner and of the terms.

// changeKeys has the thefts of keys, and the rekeys.
func (h *honest) changeKeys(s state, try func(func(*state))) {
	if s.key == owner {
		try(func(t *state) { t.key, t.sent = thief, message{} })
	} else if s.pending > 0 {
		try(func(t *state) {
			t.forged = true
			h.dropVotes(t, "excusing replaced votes")
		})
	}
	try(func(t *state) {
		t.key, t.forged = owner, t.forged && h.without == "dropping votes at a rekey"
		h.dropVotes(t, "excusing a rekey")
		t.restart()
	})
}

// restore brings back a ledger in which the seat was away, with a key that it has since replaced. A known restore fills the
// buckets as its wait begins. An outage fills them as its wait runs out, and until then no rule reads them. If witnesses
// end that wait early, no block was lost and no bucket changes, so the search goes on from the state before the outage.
func (h *honest) restore(s state, spent uint64) {
	if s.wary && s.key != revivedThief { // The wait is longer than the budgets, so the rekey has been repeated.
		after, afterOutage := s, uint64(0)
		if h.without == "filling when the wait runs out" {
			afterOutage = h.bucket.Capacity
		}
		after.wary = false
		h.add(after, spent)
		h.add(after, afterOutage)
	}
	if s.key != owner {
		return
	}

	// No game empties a bucket until the wait is over, and that lasts a window. So each epoch is as if it had just closed.
	if s.owe(s.pending, 0); h.without == "emptying no bucket during a wait" {
		s.owe(s.pending, h.tooLong())
	}
	s.key, s.wary, s.lost = revivedThief, h.without != "the wait after a restore", 0
	s.restart()
	level := uint64(0)
	if h.without == "filling at a restore" {
		level = h.bucket.Capacity
	}
	h.add(s, level)
}

// handOver makes another seat the honest one. The old seat's validator stops once the other's bucket is full.
func (h *honest) handOver(s state) {
	if s.key != owner || s.wary {
		return
	}
	h.takeTurns(s)

	// A newcomer is full as soon as it has caught up. The two seats share one budget.
	level := uint64(0)
	s.behind = true
	switch s.owe(s.pending, excused); h.without {
	case "waiting for a successor's bucket":
		level = h.bucket.Capacity - h.bucket.Token
	case "a newcomer's veto on closed epochs":
		s.newcomer = s.pending
	case "excusing a newcomer":
		s.owe(s.pending, h.tooLong())
	case "a resigned seat's veto":
		if h.robbed(&s, h.bucket.Capacity) { // The adversary lets the resignation in, and keeps the new stake out.
			h.failure = "the other seats can settle a lie"
		}
	}
	s.restart()
	h.add(s, level)
}

// takeTurns hands over to a seat that has been there all along, and has a budget of its own. A dispute fills the bucket of
// a seat that is away, so it must also not be late. What it has used of its grace comes out of the two that a dispute may take.
func (h *honest) takeTurns(s state) {
	s.voted, s.behind, s.forged, s.changing, s.sent, s.lost = 0, false, false, false, message{}, 0
	if s.owe(s.pending, 0); h.without == "waiting until the next seat is timely" && s.contested() {
		s.owe(s.pending, h.tooLong())
		h.add(s, 0)
		return
	}
	for s.voted < s.pending && s.epochs[s.voted].age >= h.grace {
		s.voted++
	}
	if !h.late(&s, 0) {
		h.add(s, 0)
	}
}

// amend closes the first epoch of terms with other buckets, which no earlier epoch may be pending beside. Every seat starts afresh.
func (h *honest) amend(s state) {
	if s.pending > 0 {
		return
	}
	level := uint64(0)
	if h.without == "filling at an amendment" {
		level = h.bucket.Capacity // The seat had spent this much of a larger bucket.
	}
	s.pending, s.behind, s.spared = 1, false, 0
	h.add(s, level)
}
