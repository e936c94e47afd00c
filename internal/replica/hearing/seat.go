package hearing

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// The reasons to reset a line.
var (
	ErrUnasked = errors.New("the seat sent what it was not asked for")
	ErrWrong   = errors.New("the seat gave a wrong answer")
	ErrBehind  = errors.New("the seat is two turns behind")
)

// Seat is a seat's playing connections to one replica, which share its one turn there.
//
// Two validators may share a key, and a seat may have connections that are dead without knowing it. So none pushes out
// another that works. They stand in a queue, and the turn goes to the first that can take it. A backing sends its line to
// the front, since it shows that the line is alive. A turn that is passed, missed or left unanswered sends it to the back.
//
// A validator whose turn has failed gets no other while its twin can take one, until a turn of the twin's fails too.
// Otherwise one that has hung, or whose path someone holds, could take each turn by calling and backing again.
// But a turn that the replica's own cut or recall has ended is no failure, unless its round counts. Otherwise
// each cut could put the blame on the twin that works, and hand the other the round after it.
type Seat struct {
	Owner   chain.Key
	Playing chain.Key // Every line has proved this key.

	lines    []*Line // There are at most seatwire.MaxPlaying.
	turn     turn
	failed   *uint32 // The last turn that failed was this process's. It is nil if none has.
	failedIn int     // That turn was in this round.
	excused  bool    // The link is cut, or the seats are being recalled.
	rebacked bool    // A line has sent a backing since the queue was last put in order; see twins.go.
	called   bool    // It has had a line to this replica.

	namedUntil  time.Duration // Reports name it as connected until then.
	endorsedIn  int           // An endorsement of one of its lines was last checked in this round.
	votedIn     int           // The same goes for a vote that the call can check,
	uncheckedIn int           // and for any other.
	provedIn    int           // It last proved a page in this round.
}

// Line is one playing connection.
type Line struct {
	seat      *Seat
	process   uint32 // The validator drew this number at its start.
	backing   seatwire.Backing
	hasBacked bool    // It has sent a backing, if only of nothing.
	backedIn  int     // Its seat's last turn was in this round when it sent the newest.
	backings  int     // It may send this many more, and never more than seatwire.MaxBackings.
	asked     []asked // These are its unanswered questions, oldest first.
	owed      int     // Their largest answers take this many bytes in frames.
	missed    bool    // Its next head is to say so.

	reply owedReply // See offer.go.

	// It is yet to be asked for these pages, if its seat's turn lists it; see early.go.
	early      []uint32
	earlyOwing int
	askedIn    int // It was last sent questions in this round.

	// These are what Hearer.backed has worked out for a call.
	nodesOf *listing
	nodes   []chain.Node
	depth   int // So many of the nodes are the roots of its epochs.
}

type asked struct {
	seatwire.Question
	weight int
	term   Term
	round  int
	at     time.Duration
	early  bool // See early.go.
}

// Connect adds a line at the back of the queue. If the seat had as many as it may, one of
// those is returned as well, and must be reset and disconnected.
func (s *Seat) Connect(process uint32) (line, replaced *Line) {
	if len(s.lines) >= seatwire.MaxPlaying {
		replaced = s.leastMissed(process)
	}
	line = &Line{seat: s, process: process, backings: seatwire.MaxBackings}
	s.lines, s.called = append(s.lines, line), true
	return line, replaced
}

// leastMissed picks the line that makes room for a call. It is one of the caller's own if the caller has half of
// them, and otherwise another's, so that neither of two twins can push the other out. Of those it is the last
// in the queue that does not hold the turn, if there is such a one.
func (s *Seat) leastMissed(caller uint32) *Line {
	var own, others []*Line
	for _, l := range s.lines {
		if l.process == caller {
			own = append(own, l)
		} else {
			others = append(others, l)
		}
	}
	candidates := own
	if len(own) < len(others) {
		candidates = others
	}
	for _, l := range slices.Backward(candidates) {
		if l != s.turn.line {
			return l
		}
	}
	return candidates[0]
}

// Disconnect forgets a line. If it held the turn, the rest of that is lost, so that dialling again earns no credit.
func (l *Line) Disconnect() {
	l.leaveQueue()
	if t := &l.seat.turn; t.line == l {
		t.line = nil
		if t.failed() || !t.finished() {
			t.lostBy = new(l.process)
			l.seat.blame(l.process)
		}
	}
}

// Excuse comes before the replica hangs up on a seat for a fault of its own link.
func (s *Seat) Excuse() { s.excused = true }

// blame notes that a process has failed the seat's last turn.
func (s *Seat) blame(process uint32) {
	if t := &s.turn; !s.excused || t.missed || t.passed {
		s.failed, s.failedIn = &process, t.round
	}
}

func (l *Line) leaveQueue() {
	l.seat.lines = slices.DeleteFunc(l.seat.lines, func(other *Line) bool { return other == l })
}

// choose returns the line that is to have the next turn, or nil if none is fit.
func (s *Seat) choose(fit func(*Line) bool) *Line {
	if last := s.turn.line; last != nil && s.turn.failed() {
		last.leaveQueue()
		s.lines = append(s.lines, last)
		s.blame(last.process)
	}
	s.turn.line = nil
	return s.first(fit)
}

// first returns the first line that is fit, or nil. The lines of the validator that failed last come after all others.
func (s *Seat) first(fit func(*Line) bool) (fallback *Line) {
	for _, l := range s.lines {
		switch {
		case !fit(l):
		case s.failed == nil || l.process != *s.failed:
			return l
		case fallback == nil:
			fallback = l
		}
	}
	return fallback
}

// noteMissed follows the end of a round. A line that has neither finished its turn nor passed a question loses the next.
//
// It is told so, unless its turn began late. Otherwise whoever can end one line could choose
// when the next begins, and so have the seat give up each good one in turn.
func (s *Seat) noteMissed(round int) {
	switch t := &s.turn; {
	case t.round != round:
	case t.lostBy != nil:
		s.failed, s.failedIn = t.lostBy, round
	case t.line != nil && !t.finished() && !t.passed:
		t.missed, t.line.missed = true, !t.late
	}
}

// Back takes a line's new backing. After an error the line must be reset.
func (l *Line) Back(b seatwire.Backing) error {
	if l.backings == 0 {
		return ErrUnasked
	}
	l.backings--
	b.Epochs = continued(l.backing.Epochs, b.Epochs)
	l.backing, l.nodesOf, l.hasBacked = b, nil, true
	l.backedIn, l.seat.rebacked = l.seat.turn.round, true
	l.goFirst()
	return nil
}

func (l *Line) goFirst() {
	l.leaveQueue()
	l.seat.lines = slices.Insert(l.seat.lines, 0, l)
}

// Expects is the length of the longest answer that the line may send next.
func (l *Line) Expects() int {
	if len(l.asked) == 0 {
		return 0
	}
	return l.asked[0].weight
}

// Room is how many bytes of frames the line may have on their way: all that it owes, and a backing or two.
func (l *Line) Room() int {
	room := l.owed + min(l.backings, 2)*seatwire.FramedSize(seatwire.MaxBackingSize)
	if l.reply.due {
		room += (l.reply.pages + 1) * seatwire.FramedSize(chain.MaxMoveSize)
	}
	return room
}

// LongestFrame is the length of the longest body that the line may send next.
func (l *Line) LongestFrame() int {
	if l.reply.due {
		return max(seatwire.MaxBackingSize, l.Expects(), chain.MaxMoveSize)
	}
	return max(seatwire.MaxBackingSize, l.Expects())
}

// overdue reports whether a line owes an answer from before the last round. It is then asked
// nothing, or a seat could save up credit from many turns and spend it all in one.
func (h *Hearer) overdue(l *Line) bool {
	return len(l.asked) > 0 && l.asked[0].round < h.round.number-1
}

// Behind reports whether a line must be reset. Calls can come close together, so one that is overdue must also have had a round's time.
func (h *Hearer) Behind(l *Line) bool { return h.overdue(l) && h.now-l.asked[0].at > h.Timing.Round }
