package round

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A turn is given to one line, and the leader cannot know beforehand whether that line's path is sound. So while the line is stalled, its
// open questions are repeated on all of the seat's other ways, and the first answer counts. The lines that are asked again are its helpers.
//
// Help only adds. The turn's own line is asked what it would have been asked, and is judged by what it brought. So nobody can take
// a turn from a sound line by being quicker once, and the seat goes on looking for a way that needs no help.
//
// Help gains liars no time, unless someone also delays a tunnel (bug 158). The answers to repeated questions never hold the clock back, so they
// count like bytes that nobody asked for, which anyone can send. Nor is any question judged for more than one helper.
const (
	// helpCredit is how much a helper may owe at first. It covers a turn's first three trips. What four helpers owe when
	// the turn's own line recovers then takes about a quarter of a second of an honest seat's link.
	helpCredit = (1 + growth + growth*growth) * largestMove
	// helpersOfAWay is how many lines of one way may help a turn. It is one for each of two validators that share a key.
	helpersOfAWay = 2
)

// help is what a turn has had from the seat's other lines.
type help struct {
	questions []*seatwire.Question        // The turn's credit has covered these, and they were open at the time.
	answered  map[*seatwire.Question]bool // A helper has answered these, and not with a pass.
	helpers   []*helper
	ended     *uint8 // The turn's own line was on this way, and has ended. It is nil until then.
}

// helper is one line's part in the turn of another.
type helper struct {
	line   *Line
	next   int // It has got so far in help.questions.
	credit int
	spoke  bool // It has answered or passed a question.
}

// patience is how long a line may keep a question before it is stalled. That is well over an honest seat's trip, and leaves most of the round to helpers.
func (r *Rounds) patience() time.Duration { return r.timing.Round / 4 }

// stalled reports whether a turn has no line, or has one that has kept its oldest question for too long.
// A line that owes more than helpers could bring may only have a queue, so it is not stalled for as long as this turn's answers keep coming.
func (r *Rounds) stalled(t *turn) bool {
	l := t.line
	if l == nil {
		return true
	}
	if len(l.debts) == 0 {
		return false
	}
	oldest := l.debts[0]
	since := max(oldest.since, t.began)
	if oldest.round == t.round && l.owed > 2*helpCredit {
		since = max(since, l.answeredAt)
	}
	return r.listened-since >= r.patience()
}

// reserve returns the backing with which a seat's turn can begin though none of its lines can take it.
// Whoever swallows the backing of the one line that is to play could otherwise keep all the others from being asked.
func (s *Seat) reserve(standing chain.Standing) (seatwire.Backing, bool) {
	l := s.first(func(l *Line) bool { return l.offer.About(standing) })
	if l == nil {
		return seatwire.Backing{}, false
	}
	return l.offer, true
}

// repeat returns the questions to send now on a line that does not have the turn. Only the moves of a game are helped, since only those race a clock.
func (r *Rounds) repeat(t *turn, l *Line) (ask seatwire.Ask) {
	if !l.offer.About(r.standing) || len(t.Questions) == 0 || t.Questions[0].ForPart() || !r.stalled(t) {
		return ask
	}
	if t.line == nil {
		r.release(t)
	}
	h := t.helperOn(l)
	if h == nil {
		h = t.enlist(l)
	}
	if h == nil {
		return ask
	}
	for ; h.next < len(t.help.questions); h.next++ {
		q := t.help.questions[h.next]
		if t.help.answered[q] || r.taken[topic(*q)] {
			continue
		}
		if q.MaxSize() > h.credit {
			break
		}
		h.credit -= q.MaxSize()
		l.owe(debt{question: q, round: r.number, since: r.listened, helper: h})
		ask.Repeats, ask.Questions = true, append(ask.Questions, *q)
	}
	return ask
}

func (t *turn) helperOn(l *Line) *helper {
	for _, h := range t.help.helpers {
		if h.line == l {
			return h
		}
	}
	return nil
}

// enlist makes a line a helper if it can be one, and otherwise returns nil. It must owe nothing, and stand for the same as the turn.
// Each validator has one helper on each way, so whoever holds some of the paths cannot use up the place of another.
// Nor does a line help that was dialled in place of the turn's own, or a seat could have that reset and so earn a second turn.
func (t *turn) enlist(l *Line) *helper {
	if l.redialledIn == t.round {
		return nil
	}
	ofItsWay := 0
	for _, h := range t.help.helpers {
		if h.line.origin == l.origin {
			return nil
		}
		if h.line.origin.Via == l.origin.Via {
			ofItsWay++
		}
	}
	if ofItsWay == helpersOfAWay || len(l.debts) > 0 || !slices.Equal(l.offer.Nodes, t.backing.Nodes) {
		return nil
	}
	h := &helper{line: l, credit: helpCredit}
	t.help.helpers = append(t.help.helpers, h)
	return h
}

// helped takes the answer to a repeated question. It is dropped if its turn is over.
//
// Any answer gives back the credit that its question took, or a held way could use up that of a sound one by
// being quicker for a while. A move that the helper is the first to bring earns as much again.
func (r *Rounds) helped(l *Line, d debt, answer []byte) error {
	t := &l.seat.turn
	d.helper.spoke = true
	current := r.phase == listening && d.round == r.number && t.helperOn(l) == d.helper
	d.helper.credit += d.question.MaxSize()
	if !current || len(answer) == 0 || r.full() || t.help.answered[d.question] {
		return nil
	}
	if t.help.answered == nil {
		t.help.answered = map[*seatwire.Question]bool{}
	}
	t.help.answered[d.question] = true
	taken, err := r.judge(l.seat, *d.question, answer)
	if taken {
		d.helper.credit += d.question.MaxSize()
	}
	return err
}

// failedToHelp reports whether a line has long been asked for help, and has brought nothing at all. Its seat then
// replaces it. One that is only slow is not reported, since it may be a sound way that was asked late or for much.
func (r *Rounds) failedToHelp(l *Line) bool {
	h := l.seat.turn.helperOn(l)
	return h != nil && !h.spoke && len(l.debts) > 0 && r.listened-l.debts[0].since >= r.patience()
}

// LeftOut is called at a tick. It reports whether a game is open, and a seat has had no turn in this round or has not finished it.
// A turn that was held up only by the seat's own passes does not count, since no other way would have done better.
func (r *Rounds) LeftOut(s *Seat) bool {
	t := &s.turn
	return r.standing.Stage == chain.Disputing && (t.round != r.number || t.owed > 0 || t.left > 0 && !t.passed)
}

// Helping reports whether the answer that a line is to send next is to a repeated question. Its bytes must not be told to Swept.
func (l *Line) Helping() bool { return len(l.debts) > 0 && l.debts[0].helper != nil }
