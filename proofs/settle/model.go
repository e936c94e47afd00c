package main

// The model has one honest seat with one bond, and an adversary who holds every other seat and decides what each block
// is. It runs for ever: epochs are counted from the oldest that is pending, and the budget slides.
//
// Inside a game it keeps only what game.pml and path.smt2 have shown to matter. A path has two honest moves, the claim
// and one answer, and each takes a tick. A lie's total runs while one of those is due, and the truth's runs otherwise.

const (
	pathMoves   = 2
	mostPending = 6
	none        = -1
)

type shape uint8

const (
	concurrent  shape = iota // Every pending epoch has its own games.
	selfClocked              // No epoch closes while one is pending.
	dropLater                // A rival drops the later epochs, which close again as one when its game is over.
)

// rules are the constants, and at most one planted error.
type rules struct {
	shape   shape
	window  int8
	spacing int8 // the ticks between closes while an epoch is pending
	budget  int8 // the ticks that the honest seat may lose in any span
	span    int8
	places  int8 // the liars' quota
	dormant int8
	bound   int8 // the ticks within which a request must be confirmed; 0 only measures
	willing bool // The other seats endorse whatever the honest one does.
	without string

	amended bool // The adversary may have any one close enact new terms.
	hostile bool // Under those a true claim loses, as it can with another window or guest. Otherwise they play as the old ones do.
	drains  bool // Their first epoch closes only once none is pending.
}

// The terms of the open epoch.
const (
	oldTerms = iota
	firstOfNewTerms
	newTerms
)

// The stages of a dispute between the truth and a lie.
const (
	quiet    = iota
	due      // The liar has split, and the honest answer is due.
	answered // The liar has walked away.
	refuted
)

// game is that of one epoch under the true claim before it.
type game struct {
	truth, lie int8 // their totals, or none
	stray      int8 // the total of a claim that builds on the last epoch's lie, or none
	age        int8 // the ticks since the first claim, up to the window
	stage      int8
	decided    bool // The truth has won, and waits only for its ancestors.
	owed       int8 // places of the quota that come back with this epoch
	bonded     bool // The honest bond is on the true claim.
	hostile    bool // Its terms are, so nothing is promised of it.
}

var fresh = game{truth: none, lie: none, stray: none}

type state struct {
	games    [mostPending]game
	pending  int8
	since    int8 // the ticks since the last close, up to the spacing
	owedOpen int8 // places that come back with the open epoch
	free     int8 // places
	lost     uint16
	silent   int8
	newTerm  bool
	terms    int8
	burnt    bool // The honest seat has lost its bond, and is asked for no moves.

	// One request is watched. It is in the epoch of this index, which is the open one if that equals pending.
	request int8
	waited  int8
	lies    int8 // These have been in play while it waited.
}

type visitor struct {
	next    func(state)
	fail    func(string)
	longest int8
}

// starts are a new chain, and one restored from a backup in which the honest seat was dormant.
func (r rules) starts() []state {
	s := state{free: r.places, request: none, newTerm: true}
	restored := s
	restored.silent = r.dormant + 1
	return []state{s, restored}
}

func (s *state) hasParent(i int8) bool { return i == 0 || s.games[i-1].truth != none }

func (g *game) rivaled() bool { return g.truth != none && g.lie != none }

func (r rules) entryOpen(g *game) bool { return !g.decided && g.age < r.window }

func (r rules) successors(s state, v *visitor) {
	if s.request == none {
		t := s
		t.request = s.pending
		for _, g := range s.games[:s.pending] {
			if g.lie != none {
				t.lies++
			}
		}
		r.closeOrNot(t, v)
	}
	// The adversary moves in blocks that are no ticks, of which it may have any number.
	for i := range s.pending {
		try := func(change func(*state, *game)) {
			t := s
			change(&t, &t.games[i])
			r.dropAfterRival(&t)
			if t.lies > r.places {
				v.fail("more lies than the quota in one wait")
			}
			v.next(t)
		}
		g := &s.games[i]
		if g.truth == none && s.hasParent(i) && r.entryOpen(g) {
			try(func(_ *state, g *game) { g.truth = 0 })
		}
		if g.lie == none && s.hasParent(i) && r.entryOpen(g) && s.free > 0 {
			try(func(t *state, g *game) {
				g.lie, t.free = 0, t.free-1
				if t.request != none {
					t.lies++
				}
			})
		}
		if g.stray == none && i > 0 && s.games[i-1].lie != none {
			try(func(_ *state, g *game) { g.stray = 0 })
		}
		if g.rivaled() && !g.decided && g.stage == quiet {
			try(func(_ *state, g *game) { g.stage = due })
		}
		if !g.decided && g.stage == answered {
			try(func(_ *state, g *game) { g.stage = refuted })
		}
	}
	for _, tick := range []bool{false, true} {
		for _, heard := range []bool{false, true} {
			r.block(s, tick, heard, v)
		}
	}
}

func (r rules) block(s state, tick, heard bool, v *visitor) {
	counts := tick && s.pending > 0 // A tick outside a game shows nothing, and costs the adversary nothing.
	if counts {
		s.lost = s.lost << 1 & (1<<r.span - 1)
		if !heard {
			s.lost |= 1
		}
		if ones(s.lost) > r.budget {
			return
		}
		r.runTimers(&s)
		s.since = min(s.since+1, r.spacing)
		if s.request != none {
			s.waited++
			v.longest = max(v.longest, s.waited)
			if r.bound > 0 && s.waited > r.bound {
				v.fail("a wait passed the bound")
				return
			}
		}
	}
	switch {
	// A seat's moves can come through a replica that never reports, so the reports alone may miss a seat that is heard.
	case heard && r.without != "presence from every replica", s.newTerm && r.without != "waking in a new term":
		s.silent = 0
	case counts, s.pending > 0 && r.without == "counting only ticks", tick && r.without == "counting only in games":
		s.silent = min(s.silent+1, r.dormant+1)
	}
	s.newTerm = false
	if heard && !s.burnt {
		r.play(&s)
	}
	excused := s.silent > r.dormant || !heard && r.without == "waiting for absent seats"
	for i := range s.pending {
		g := &s.games[i]
		eliminated := !r.entryOpen(g) && (g.truth == none || g.lie == none || g.stage == refuted)
		switch {
		case g.decided, g.hostile:
		case g.lie >= r.window, eliminated && g.truth == none, g.lie != none && excused:
			v.fail("a lie was confirmed")
			return
		case g.truth >= r.window, eliminated:
			*g = game{truth: r.window, lie: min(g.lie, 0), stray: g.stray, decided: true, owed: g.owed, bonded: g.bonded}
		}
	}
	// The other seats choose how many epochs are agreed on. The honest one backs them all whenever it is heard.
	for agreed := int8(0); agreed <= s.pending; agreed++ {
		more := agreed < s.pending && s.games[agreed].truth != none && (heard || excused)
		if !r.willing || !more {
			t := s
			for n := int8(0); t.pending > 0 && (n < agreed || t.games[0].decided); n++ {
				r.confirm(&t, v)
			}
			r.closeOrNot(t, v)
		}
		if !more {
			break
		}
	}
}

func (r rules) runTimers(s *state) {
	for i := range s.pending {
		g := &s.games[i]
		if g.stray != none && r.without == "the parent's check" { // Otherwise its total is never read.
			g.stray = min(g.stray+1, r.window)
		}
		switch {
		case g.decided, g.truth == none && g.lie == none:
			continue
		case g.truth == none, g.stage == due:
			g.lie++
		default:
			g.truth++
		}
		g.age = min(g.age+1, r.window)
	}
}

// play makes the honest moves that were due when the block began. It goes backwards, so a claim waits for its parent's block.
func (r rules) play(s *state) {
	for i := s.pending - 1; i >= 0; i-- {
		g := &s.games[i]
		if g.stage == due && (i == 0 || r.without != "moves in later games") {
			g.stage = answered
		}
		if g.truth != none || !s.hasParent(i) || !r.entryOpen(g) {
			continue
		}
		locked := false
		for j := range i {
			locked = locked || s.games[j].bonded
		}
		if locked && r.without == "moving the bond" {
			continue
		}
		g.truth, g.bonded = 0, r.without == "moving the bond" // Otherwise its place is never read.
		s.burnt = s.burnt || g.hostile
	}
	r.dropAfterRival(s)
}

func (r rules) dropAfterRival(s *state) {
	for i := int8(0); r.shape == dropLater && i < s.pending; i++ {
		if !s.games[i].rivaled() {
			continue
		}
		for j := i + 1; j < s.pending; j++ {
			s.owedOpen += s.games[j].owed + min(s.games[j].lie+1, 1)
			s.games[j] = game{}
		}
		s.pending, s.request = i+1, min(s.request, i+1)
	}
}

func (r rules) confirm(s *state, v *visitor) {
	g := s.games[0]
	s.free += g.owed
	if g.lie != none && r.without == "holding lost places" {
		s.free++
	} else if g.lie != none {
		s.owedOpen++
	}
	copy(s.games[:], s.games[1:])
	s.games[mostPending-1] = game{}
	s.pending--
	if s.pending > 0 {
		if s.games[0].stray >= r.window {
			v.fail("a lie was confirmed")
		}
		s.games[0].stray = none
	}
	if s.request != none {
		s.request--
	}
	if s.request == none {
		s.waited, s.lies = 0, 0
	}
	if r.without == "a sliding budget" {
		s.lost = 0
	}
}

// closeOrNot ends a block. An epoch that may close does so if it has a message, which it surely has if the request is in it.
func (r rules) closeOrNot(s state, v *visitor) {
	if r.hostile && s.terms != oldTerms && (s.pending == 0 || s.games[0].hostile) {
		return // All who left during the notice have been paid.
	}
	waits := r.shape == selfClocked || r.drains && s.terms == firstOfNewTerms
	may := s.pending == 0 || !waits && s.since >= r.spacing
	for _, g := range s.games[:s.pending] {
		may = may && (r.shape != dropLater || !g.rivaled())
	}
	if !may || s.request != s.pending {
		v.next(s)
	}
	if !may {
		return
	}
	if s.pending == mostPending {
		v.fail("too many epochs are pending")
		return
	}
	s.games[s.pending] = fresh
	s.games[s.pending].owed, s.owedOpen = s.owedOpen, 0
	if s.terms != oldTerms {
		s.games[s.pending].hostile, s.terms = r.hostile, newTerms
	}
	s.pending, s.since = s.pending+1, 0
	v.next(s)
	if r.amended && s.terms == oldTerms {
		s.terms = firstOfNewTerms
		v.next(s)
	}
}

func ones(bits uint16) (n int8) {
	for ; bits != 0; bits &= bits - 1 {
		n++
	}
	return n
}
