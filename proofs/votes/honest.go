package main

import "math/bits"

// This is the chain as the honest seat meets it. The adversary holds every other seat, and decides when epochs close,
// what is claimed, which ticks are lost, when a key is stolen and when the ledger is restored. Between two ticks it
// may have any number of blocks. The chain is endless, since epochs are counted from the oldest that is pending.
//
// The games have no timers here. proofs/settle shows that the truth wins each, so the adversary picks when it does.
// A real game ends a window or more after its first claim. That is the cover, and two graces for the ticks in which a dispute keeps the seat busy.

const mostPending = 4

// The claims on an epoch, under the true claim before it.
const (
	unclaimed = iota
	loneTruth
	loneLie
	rivals
)

// Who holds the seat's playing key.
const (
	owner        = iota
	thief        // Nothing is promised until the owner has replaced it.
	revivedThief // The owner had replaced it, but a restore has undone that. The promise stands.
)

type epoch struct {
	age, claims int8
	entry       int8 // Its game cannot be won for so many more ticks. See sizes.openEntry.
	owed        int8 // Since its first claim, it has lacked the seat's true vote for so many ticks that were neither lost nor busy. Or it is excused.
}

const excused = -1

// message is the seat's vote and claim on their way. There is one at a time, as a replica takes one from a seat in each call.
type message struct {
	left  int8 // It is in after so many more ticks that are not lost. At 0 there is none.
	votes int8 // It covers so many pending epochs.
	claim int8 // It claims the pending epoch with this number, from 1, or none.
}

type state struct {
	epochs   [mostPending]epoch
	pending  int8
	since    int8 // the ticks since the last close
	spared   int8 // So many more counted ticks are spared, since there were rivals.
	lieAge   int8 // the ticks for which a lone lie has stood; there is at most one under the truth
	wary     bool // The wait after a restore is being served.
	appended bool // An appendix has settled an epoch since the last tick, so the next may be a counted one.

	voted    int8 // The ledger has the seat's votes on so many pending epochs.
	behind   bool // It lacks the seat's vote on the last confirmed epoch.
	forged   bool // The seat's vote on the oldest pending epoch is a thief's.
	newcomer int8 // So many of the pending epochs closed before the seat was taken. Only a planted error reads this.
	key      int8
	changing bool // The key or the seat is new, so each tick is lost until it has voted on every closed epoch.
	sent     message
	lost     uint32 // There is a bit for each tick of the last span.
}

// honest searches those states. Having spent more is never better, so it keeps only the most for each.
type honest struct {
	sizes
	search[state]
}

func (s *state) contested() bool {
	for _, e := range s.epochs[:s.pending] {
		if e.claims == rivals {
			return true
		}
	}
	return false
}

// unclaimed is the index of the first epoch that lacks the true claim. No later one has a game that builds on the truth.
func (s *state) unclaimed() (i int8) {
	for i < s.pending && (s.epochs[i].claims == loneTruth || s.epochs[i].claims == rivals) {
		i++
	}
	return i
}

func (s *state) hasLoneLie() bool {
	i := s.unclaimed()
	return i < s.pending && s.epochs[i].claims == loneLie
}

// counting is how many of so many true votes count. None does from a lone lie on, once that has stood for the short grace.
func (h *honest) counting(s *state, votes int8) int8 {
	stood := uint64(s.lieAge) >= h.bucket.ShortGrace || h.without == "time to contest a lie"
	if s.hasLoneLie() && stood && !s.contested() {
		return min(votes, s.unclaimed())
	}
	return votes
}

func (h *honest) late(s *state, spent uint64) bool {
	counting := h.counting(s, s.voted)
	return counting == 0 && s.behind || counting < s.pending && uint64(s.epochs[counting].age) >= h.bucket.GraceAt(spent)
}

func (h *honest) claimTruth(s *state, i int8) {
	switch e := &s.epochs[i]; e.claims {
	case unclaimed:
		e.claims = loneTruth
	case loneLie:
		h.contest(s, i)
		if s.lieAge = 0; h.openEntry {
			s.epochs[i].entry = h.grace
		}
	}
}

func (h *honest) contest(s *state, i int8) {
	s.epochs[i].claims, s.spared = rivals, int8(h.bucket.ShortGrace)
}

// send starts a message, if none is on its way and the seat has something to say.
func (h *honest) send(s *state) {
	next := s.unclaimed()
	if s.sent.left > 0 || s.key != owner || s.voted == s.pending && !s.behind && next == s.pending {
		return
	}
	s.sent = message{left: h.move, votes: s.pending}
	if next < s.pending {
		s.sent.claim = next + 1
	}
}

// sendStale starts a vote that the seat signed while it was cut off, and that someone has held back. It takes the seat's slot, and covers only one more epoch.
func (h *honest) sendStale(s *state) {
	if s.sent.left == 0 && s.voted < s.pending {
		if h.send(s); s.sent.left > 0 {
			s.sent.votes = s.voted + 1
		}
	}
}

// sendRefused fills the seat's slot with a vote that it signed for another history. Its claim goes all the same.
func (h *honest) sendRefused(s *state) {
	if s.sent.left == 0 {
		if h.send(s); s.sent.left > 0 {
			s.sent.votes = -1
		}
	}
}

func (h *honest) arrive(s *state) {
	if s.sent.claim > 0 {
		h.claimTruth(s, s.sent.claim-1)
	}
	if s.sent.votes >= 0 && !s.forged {
		s.voted, s.behind = max(s.voted, h.counting(s, s.sent.votes)), false
		s.changing = s.changing && s.voted < s.pending
		s.owe(s.voted, 0)
	}
	s.sent = message{}
}

// confirm follows a settlement or a win of the truth.
func (s *state) confirm() {
	copy(s.epochs[:], s.epochs[1:])
	s.epochs[mostPending-1] = epoch{}
	s.pending, s.newcomer = s.pending-1, max(s.newcomer-1, 0)
	s.behind, s.voted, s.forged = s.voted == 0, max(s.voted-1, 0), false
	if s.pending == 0 {
		s.since = 0 // Nothing reads it.
	}
	if s.sent.left > 0 {
		s.sent.votes, s.sent.claim = max(s.sent.votes-1, -1), max(s.sent.claim-1, 0)
	}
}

// owe says for how long each of the oldest epochs has lacked the seat's vote.
func (s *state) owe(epochs, ticks int8) {
	for i := range epochs {
		s.epochs[i].owed = ticks
	}
}

// tooLong is the fewest such ticks after which a game can end. A window is shorter than the span, so only one budget is lost in it.
func (h *honest) tooLong() int8 { return int8(h.bucket.Cover) - h.budget + 1 }

// dropVotes excuses the seat if it had any. The planted error has a name, and leaves epochs that may be of any age.
func (h *honest) dropVotes(s *state, planted string) {
	if h.without == planted {
		s.owe(s.voted, h.tooLong())
	} else if s.voted > 0 {
		s.owe(s.pending, excused)
	}
	s.voted = 0
}

// restart is what a new key or a new seat knows: the ledger has none of its votes.
func (s *state) restart() { s.voted, s.sent, s.changing = 0, message{}, s.pending > 0 || s.behind }

// robbed reports whether the other seats can settle a lie.
func (h *honest) robbed(s *state, spent uint64) bool {
	open := s.pending > 0 && (s.epochs[0].claims == unclaimed || s.epochs[0].claims == loneLie)
	vetoes := h.bucket.Tokens(spent) > 0 && !s.forged && s.newcomer == 0
	return open && !vetoes && s.key != thief && !s.wary
}

func (h *honest) successors(s state, spent uint64) {
	if h.robbed(&s, spent) {
		h.failure = "the other seats can settle a lie"
		return
	}
	try := func(change func(*state)) {
		t := s
		change(&t)
		h.add(t, spent)
	}
	h.playGames(s, spent, try)
	h.changeKeys(s, try)
	h.restore(s, spent)
	h.handOver(s)
	h.amend(s)
	h.offer(s, spent)
	try(h.send)
	if h.without == "two slots for votes" {
		try(h.sendStale)
	}
	if h.without == "a slot apart for unchecked votes" {
		try(h.sendRefused)
	}
	if s.sent.left > 0 {
		try(h.arrive) // It may be quicker than is promised.
	}
	h.tick(s, spent, false, true)
	h.tick(s, spent, true, false)
	if s.contested() {
		h.tick(s, spent, false, false) // A dispute keeps the validator from voting, and no budget pays for that.
	}
}

func (h *honest) playGames(s state, spent uint64, try func(func(*state))) {
	if s.pending == 0 || s.since >= h.spacing && s.pending < h.pending {
		try(func(t *state) { t.pending, t.since = t.pending+1, 0 })
	}
	next := s.unclaimed()
	for i := range min(next+1, s.pending) {
		switch s.epochs[i].claims {
		case unclaimed:
			try(func(t *state) { t.epochs[i].claims = loneLie })
			fallthrough
		case loneLie:
			try(func(t *state) { h.claimTruth(t, i) })
		case loneTruth:
			try(func(t *state) { h.contest(t, i) })
		}
	}
	oldest := s.epochs[0]
	wins := next > 0 && oldest.age >= h.period() && oldest.entry == 0
	settles := s.voted > 0 && !s.wary && (oldest.claims == unclaimed || oldest.claims == loneTruth)
	if wins && oldest.owed == h.tooLong() && (!s.wary || h.without == "emptying no bucket during a wait") {
		spent = h.bucket.Capacity
	}
	if wins || settles {
		s.confirm()
		h.add(s, spent)
	}
}

func (h *honest) tick(s state, spent uint64, lost, heard bool) {
	counted := s.pending > 0 || s.appended
	s.appended = false
	if heard {
		if h.send(&s); s.sent.left == 1 {
			h.arrive(&s)
		} else if s.sent.left > 1 {
			s.sent.left--
		}
	}
	lost = lost || s.key != owner || s.changing
	if counted || h.idleTicksCount {
		if s.lost = s.lost << 1 & (1<<h.span - 1); lost {
			s.lost |= 1
		}
		if bits.OnesCount32(s.lost) > int(h.budget) {
			return
		}
	}
	if s.pending > 0 {
		s.since = min(s.since+1, h.spacing)
	}
	for i := range s.pending {
		e := &s.epochs[i]
		e.age, e.entry = min(e.age+1, h.period()), max(e.entry-1, 0)
		if heard && !lost && i >= s.voted && e.owed != excused && e.claims != unclaimed {
			e.owed = min(e.owed+1, h.tooLong())
		}
	}
	if s.hasLoneLie() {
		s.lieAge = min(s.lieAge+1, int8(h.bucket.ShortGrace))
	}
	contested := s.contested()
	spared := contested || counted && s.spared > 0 && h.without != "sparing the ticks after a dispute"
	if counted && !contested {
		s.spared = max(s.spared-1, 0)
	}
	switch {
	case contested && h.without == "refilling in a dispute", !counted && h.without == "refilling when idle":
	default:
		spent = h.bucket.AfterTick(spent, h.late(&s, spent), counted, spared && h.without != "sparing ticks with rivals")
	}
	if counted && h.bucket.Tokens(spent) == 0 && !s.wary {
		h.failure = "the seat's absence grows, so it can lapse"
	}
	h.add(s, spent)
}

// checkHonest fails on a theft. The design must also leave the seat its whole grace.
func checkHonest(z sizes) result {
	h := &honest{sizes: z}
	r := h.run(state{}, h.successors)
	if r.failure == "" && z.without == "" && z.bucket.GraceAt(r.most) != z.bucket.Grace {
		r.failure = "the seat spent more than the formula allows"
	}
	return r
}
