package main

// Time moves in steps of 50 ms, which is one way along a sound path. The times are those of blocks of 2 s.
const (
	burst             = 6  // A cut this long is a burst. A shorter one is left to the twentieth of the probes that may be lost.
	noticeEnd         = 4  // A burst's end is noticed this late at most: a round trip to the peers, a probe and a sweep.
	noticeStart       = 6  // The clock stands this soon after a cut has begun.
	turnTakes         = 19 // A seat on a new connection needs this much of a round.
	wake              = 2  // A seat looks this often whether to call.
	initiationBy      = 7  // A call's initiation has arrived by then: two token requests, TCP's handshake and the way there.
	tokenRequestsTake = 4  // The last of its notices has come by then.
	backedAfter       = 3  // The seat's backing has arrived so long after its initiation.
	// A validator of an older release begins no call for this long after one that hangs.
	oldCallGap = 100
)

// rules are the times that the product chooses, and the one rule that is left out.
type rules struct {
	round, wait, silence, callGap int8
	without                       string
}

// conn is the state of the seat's newest connection.
type conn uint8

const (
	none     conn = iota // The seat knows that it has none.
	admitted             // Its backing is on its way.
	good
	harmed // It has been through a burst. It may bring heads for ever, and no answer.
	dead   // The replica has closed it, and the seat does not know.
)

// state is one replica, one honest seat, and the link between them.
type state struct {
	cut       int8 // The link has been cut for so long, up to burst.
	unnoticed int8 // A burst has ended, and the replica will notice that within so long.
	mishap    bool // The adversary may still lose one reset or call, and no probe will show it.

	waiting int8 // No round counts for so long.
	clock   int8
	served  int8 // The round has had the seat on a good connection for so long, from its start.
	missed  bool // That ended before turnTakes.
	tooSoon bool // The seat or its twin has used up its calls.

	conn      conn
	left      int8  // It stays admitted or dead for so long.
	sinceCall int8  // The last call began, or had its last notice, so long ago.
	calls     uint8 // Bit i is a call that began i steps ago, and has lost nothing.
}

// next lists the states that can follow s after one step. It reports whether a round can count there without the seat's turn.
func (r rules) next(s state) (states []state, unheard bool) {
	for _, s := range r.faults(s) {
		for _, s := range r.seat(s) {
			s, counted := r.hear(s)
			if counted && s.served < turnTakes {
				return nil, true
			}
			if s.clock == r.round {
				s = s.newRound()
			}
			states = append(states, s, s.newRound()) // The leader may call at any time.
		}
	}
	return states, false
}

func (s state) newRound() state {
	s.clock, s.served, s.missed = 0, 0, false
	return s
}

// faults lists what the adversary can do in a step, with what the replica then notices.
func (r rules) faults(s state) (states []state) {
	cut := s
	cut.cut, cut.calls = min(s.cut+1, burst), 0
	if cut.cut == burst && (s.conn == good || s.conn == admitted) {
		cut.conn, cut.left = harmed, 0
	}
	if s.waiting > 0 && r.without != "a clean wait" {
		cut.waiting = r.wait + 1
	}
	states = append(r.notice(cut), r.hangUp(s, true)...)

	// Outside a wait, a cut that is shorter than a burst counts as censorship, as in every edition.
	if s.cut == 0 || s.cut == burst || s.waiting > 0 {
		up := s
		if up.cut = 0; s.cut == burst && s.unnoticed == 0 {
			up.unnoticed = noticeEnd
		}
		states = append(states, r.notice(up)...)
	}
	return states
}

// notice has the replica find, sooner or later, that a burst has ended. It holds one recall at a time.
func (r rules) notice(s state) (states []state) {
	if s.unnoticed > 1 {
		later := s
		later.unnoticed--
		states = append(states, later)
	}
	if s.unnoticed == 0 || s.waiting > 0 {
		return append(states, s)
	}
	s.unnoticed = 0
	return append(states, r.hangUp(s, false)...)
}

// hangUp begins a recall. A restart is one too, in which no reset need be sent.
func (r rules) hangUp(s state, restart bool) (states []state) {
	s.waiting, s.mishap = r.wait+1, s.mishap || s.conn != dead
	if restart {
		s.unnoticed, s.calls, s.tooSoon = 0, 0, false
	} else if r.without == "the hang-up" {
		return []state{s}
	}
	if r.without != "a free call" {
		s.tooSoon = false
	}
	if s.conn == none || s.conn == dead {
		return []state{s}
	}
	told, untold := s, s
	told.conn, told.left = dead, 1+wake
	untold.conn, untold.left, untold.mishap = dead, 1+r.silence+wake, false
	return []state{told, untold}
}

// seat lists what the seat and its calls can do in a step.
func (r rules) seat(s state) []state {
	gap := r.callGap
	if r.without == "calls that overlap" {
		gap = oldCallGap
	}
	s.sinceCall = min(s.sinceCall+1, gap)
	if s.left > 0 {
		s.left--
	}
	switch {
	case s.left == 0 && s.conn == admitted:
		s.conn, s.mishap = good, false
	case s.left == 0 && s.conn == dead:
		s.conn = none
	}
	initiations := s.calls>>(initiationBy-1)&1 == 1
	s.calls = s.calls << 1 & (1<<initiationBy - 1)
	if initiations && !s.tooSoon && s.cut == 0 {
		s.conn, s.left, s.calls, s.tooSoon = admitted, backedAfter, 0, true
	}
	if s.conn != none || s.sinceCall < gap {
		return []state{s}
	}
	s.sinceCall = -tokenRequestsTake
	if s.cut > 0 {
		return []state{s}
	}
	sound, lost := s, s
	sound.calls |= 1
	if lost.mishap = false; s.mishap {
		return []state{sound, lost}
	}
	return []state{sound}
}

// hear runs the replica's round for a step, and reports whether that has ended and counts.
func (r rules) hear(s state) (_ state, counted bool) {
	if s.waiting > 0 {
		if s.waiting--; r.without != "a fresh round" {
			s = s.newRound()
		}
	}
	if s.missed = s.missed || s.conn != good || s.cut > 0; !s.missed {
		s.served = min(s.served+1, turnTakes)
	}
	if stands := s.cut >= noticeStart || s.unnoticed > 0; !stands || r.without == "a clock that stands" {
		s.clock++
	}
	return s, s.clock == r.round && s.waiting == 0
}
