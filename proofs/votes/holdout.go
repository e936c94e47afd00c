package main

// This is one bad seat as users would meet it if only the buckets counted. The leader also awaits a seat that goes on voting; see awaited.go.
// All others vote at once, or beside a mistaken seat within the short grace. Users keep their own account of how long it has made them wait.
// They leave out the ticks of a dispute, which a bond pays for. A hostile seat meets none, since it can refill by voting anyway.

type conduct int

const (
	hostile  conduct = iota // It votes, rekeys, leaves and stakes again as it likes.
	dead                    // It never votes.
	mistaken                // It signs a false end of each epoch at once.
	joining                 // It is new, and its validator is still catching up.
)

type waits struct {
	// ages are those of the closed epochs, oldest first, from the newest confirmed one that is overdue.
	ages             [16]int8
	count, confirmed int8
	voted            int8 // The seat has voted on so many of those.
	since            int8
	disputed         bool // The oldest pending epoch has rivals.
	spent            uint64
}

type holdout struct {
	sizes
	conduct
	search[waits]
}

func (h *holdout) overdue(s *waits) (n int8) {
	for n < s.count && uint64(s.ages[n]) >= h.bucket.GraceAt(s.spent) {
		n++
	}
	return n
}

func (h *holdout) late(s *waits) bool {
	overdue := h.overdue(s)
	switch {
	case h.conduct == mistaken && (s.disputed || h.without == "checking a vote's end"):
		return false
	case h.conduct == mistaken && s.confirmed < s.count && s.ages[s.confirmed] < int8(h.bucket.ShortGrace) &&
		(h.bucket.Tokens(s.spent) > 0 || h.without == "holding an empty seat to a new claim"):
		return false // The true claim has yet to tell against its vote.
	case overdue <= s.confirmed && h.without == "owing votes on confirmed epochs":
		return false
	case h.conduct == hostile && h.without == "owing a vote on every pending epoch":
		return false // It signs the newest epoch, and skips the oldest.
	}
	return s.voted < overdue
}

// successors counts a debt in the bucket's units. It is the time for which users have waited beyond the grace, less the seat's share of the rest.
func (h *holdout) successors(s waits, debt uint64) {
	if debt > h.bucket.Capacity+h.bucket.Token || debt > 0 && h.conduct == joining {
		h.failure = "one seat has delayed users for more than its share"
		return
	}
	try := func(change func(*waits)) {
		t := s
		change(&t)
		h.add(t, debt)
	}
	if pending := s.count - s.confirmed; int(s.count) < len(s.ages) && (pending == 0 && s.ages[s.count-1] > 0 || s.since >= h.spacing) {
		try(func(t *waits) { t.count, t.since = t.count+1, 0 })
	}
	if h.without == "serving the wait before a filling" {
		try(func(t *waits) { t.spent = 0 }) // A power cut, after which witnesses end the wait.
	}
	if h.conduct != hostile && s.count > s.confirmed {
		try(func(t *waits) { t.disputed = true })
	}
	if s.disputed && h.overdue(&s) > s.confirmed {
		try(func(t *waits) {
			if t.disputed, t.confirmed = false, t.confirmed+1; h.without != "emptying at a game's end" {
				t.spent = h.bucket.Capacity
			}
		})
	}
	if h.conduct == hostile {
		try(func(t *waits) { t.voted = min(t.voted+1, t.count) })
		try(func(t *waits) {
			if t.voted = min(t.voted, t.confirmed); h.without == "keeping the bucket at a rekey" {
				t.spent = 0
			}
		})
		try(func(t *waits) {
			if t.voted, t.spent = 0, h.bucket.Capacity; h.without == "an empty bucket for unbonding money" {
				t.spent = 0
			}
		})
	}
	h.tick(s, debt, false)
	if h.conduct == mistaken && s.confirmed < s.count && s.ages[s.confirmed]+1 < int8(h.bucket.ShortGrace) {
		h.tick(s, debt, true)
	}
}

// tick settles what it can, unless another seat is slow.
func (h *holdout) tick(s waits, debt uint64, slow bool) {
	counted, elector := s.count > s.confirmed, h.bucket.Tokens(s.spent) > 0
	s.since = min(s.since+1, h.spacing)
	for i := range s.count {
		s.ages[i] = min(s.ages[i]+1, int8(h.bucket.Grace))
	}
	for !slow && !s.disputed && s.confirmed < s.count && (s.voted > s.confirmed || !elector) {
		s.confirmed++
	}
	if !s.disputed && s.confirmed < h.overdue(&s) {
		debt += h.bucket.Token
	} else if h.conduct == hostile { // A broken seat has one bucket for ever.
		debt -= min(debt, h.bucket.Refill)
	}
	late := h.late(&s) && (counted || h.without != "asking for a vote when idle")
	s.spent = h.bucket.AfterTick(s.spent, late, counted, s.disputed)
	for s.confirmed > 1 && uint64(s.ages[1]) >= h.bucket.Grace {
		copy(s.ages[:], append(s.ages[1:], 0))
		s.count, s.confirmed, s.voted = s.count-1, s.confirmed-1, max(s.voted-1, 0)
	}
	h.add(s, debt)
}

func (c conduct) check(z sizes) result {
	h := &holdout{sizes: z, conduct: c}
	first := waits{ages: [16]int8{int8(z.bucket.Grace)}, count: 1, confirmed: 1, voted: 1}
	if c == joining && z.without == "" {
		first.voted, first.spent = 0, z.bucket.Capacity
	}
	return h.run(first, h.successors)
}
