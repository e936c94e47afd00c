package main

// This is the leader's policy of awaited seats, with two honest seats whose buckets are always empty. The adversary holds every
// other seat, and decides when each honest one votes, claims or is rekeyed. So either may be slow, die or return at any time.
//
// Only this is assumed: no game ends unless one of the two has voted on its epoch. Otherwise the window would not have stopped a lie.
// The policy also awaits a seat that has voted for a recent end, and not the newest. That is left out, since pruning can undo it.

const honestSeats = 2

type pendingEpoch struct {
	age, claims int8
	ticks       int8 // since its first claim
	served      bool // The ledger has taken an honest vote on it.
}

type slowSeat struct {
	votes int8 // The ledger has its votes on so many pending epochs.
	// ahead is the larger of its voted and its excused, less the newest confirmed epoch. It is -1 for any that is less.
	ahead      int8
	passedOver bool // Only a planted error reads this.
}

type contest struct {
	epochs  [mostPending]pendingEpoch
	pending int8
	seats   [honestSeats]slowSeat
}

type awaiting struct {
	sizes
	search[contest]
}

// These are two ways to go on when nobody claims, which are not taken. Each is searched as if honest votes came within a window of the close.
const (
	exitOverAll    = "waiting on when an epoch has had no claim for a window"
	exitOverSilent = "waiting on, even for a seat with no vote, when an epoch has had no claim for a window"
)

func (a *awaiting) hasExit() bool { return a.without == exitOverAll || a.without == exitOverSilent }

// window is short, since nothing here depends on its length.
func (a *awaiting) window() int8 { return a.grace }

func (a *awaiting) awaited(s *contest, seat slowSeat) bool {
	oldest := s.epochs[0]
	switch {
	case a.without == "a veto for an empty bucket":
		return false
	case a.without == "a way back for a seat that was passed over" && seat.passedOver:
		return false
	case a.hasExit() && oldest.claims == unclaimed && oldest.age > a.window() && (a.without == exitOverAll || seat.votes == 0 && seat.ahead < 1):
		return false
	}
	return seat.ahead >= 0
}

func (s *contest) confirm() {
	copy(s.epochs[:], s.epochs[1:])
	s.epochs[mostPending-1], s.pending = pendingEpoch{}, s.pending-1
	for i := range s.seats {
		seat := &s.seats[i]
		if seat.ahead = max(seat.ahead-1, -1); seat.votes > 0 {
			seat.votes, seat.ahead = seat.votes-1, max(seat.ahead, 0)
		}
		seat.passedOver = seat.passedOver || seat.ahead < 0
	}
}

func (a *awaiting) successors(s contest, _ uint64) {
	try := func(change func(*contest)) {
		t := s
		change(&t)
		a.add(t, 0)
	}
	if s.pending < a.pending {
		try(func(t *contest) { t.pending++ })
	}
	for i := range s.seats {
		a.moveSeat(s, i, try)
	}
	a.claim(s, try)
	a.tick(s)
	if s.pending == 0 {
		a.appendix(s)
		return
	}
	oldest := s.epochs[0]
	if (oldest.claims == loneTruth || oldest.claims == rivals) && oldest.ticks == a.window() && oldest.served {
		try((*contest).confirm)
	}
	a.settle(s, s)
}

func (a *awaiting) moveSeat(s contest, i int, try func(func(*contest))) {
	for votes := s.seats[i].votes + 1; votes <= s.pending; votes++ {
		try(func(t *contest) {
			t.seats[i].votes = votes
			for e := range votes {
				t.epochs[e].served = true
			}
		})
	}
	try(func(t *contest) { t.seats[i].ahead = max(t.seats[i].ahead, 0) }) // It votes on the newest confirmed epoch.
	if s.seats[i].votes > 0 {
		try(func(t *contest) {
			if t.seats[i].votes = 0; a.without != "awaiting a seat that is excused" {
				t.seats[i].ahead = t.pending
			}
		})
	}
}

// claim has anyone make any claim, in the games that build on the truth.
func (a *awaiting) claim(s contest, try func(func(*contest))) {
	for i, e := range s.epochs[:s.pending] {
		if e.claims == unclaimed {
			try(func(t *contest) { t.epochs[i].claims = loneTruth })
			try(func(t *contest) { t.epochs[i].claims = loneLie })
		} else if e.ticks < a.window() {
			try(func(t *contest) { t.epochs[i].claims = rivals })
		}
		if e.claims == unclaimed || e.claims == loneLie {
			return
		}
	}
}

func (a *awaiting) tick(s contest) {
	for i := range s.pending {
		e := &s.epochs[i]
		if e.claims != unclaimed {
			e.ticks = min(e.ticks+1, a.window())
		}
		if !a.hasExit() {
			continue // Nothing else reads the age.
		}
		if e.age = min(e.age+1, a.window()+1); e.age > a.window() && !e.served {
			return
		}
	}
	a.add(s, 0)
}

// settle has the other seats vote for the truth, or for a lie. The leader goes by who is awaited in the state that it asks.
func (a *awaiting) settle(s, asked contest) {
	vetoed, unanimous, claims := false, true, s.epochs[0].claims
	for i, seat := range s.seats {
		if a.awaited(&asked, asked.seats[i]) {
			vetoed, unanimous = true, unanimous && seat.votes > 0
		}
	}
	if !vetoed && (claims == unclaimed || claims == loneLie) {
		a.failure = "the other seats can settle a lie"
	}
	if !unanimous || claims != unclaimed && claims != loneTruth {
		return
	}
	after := s
	after.confirm()
	for i, seat := range s.seats {
		if !a.hasExit() && a.awaited(&s, seat) && !a.awaited(&after, after.seats[i]) { // An exit does that on purpose, so only a theft tells against it.
			a.failure = "a settlement passes over a seat that is awaited"
		}
	}
	a.add(after, 0)
}

// appendix offers an epoch to the seats that are awaited. The block may also bring a vote that makes another one so.
func (a *awaiting) appendix(s contest) {
	s.pending = 1
	for i, seat := range s.seats {
		if a.awaited(&s, seat) {
			s.seats[i].votes = 1
		}
	}
	for i := range s.seats {
		t := s
		if t.seats[i].ahead = 0; a.without == "asking again before an appendix" {
			a.settle(t, s)
		} else {
			a.settle(t, t)
		}
	}
}

func checkAwaiting(z sizes) result {
	a := &awaiting{sizes: z}
	return a.run(contest{}, a.successors)
}
