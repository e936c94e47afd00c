package hearing

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// In each round each seat has one turn at each replica. It is asked for its claim, then for the moves that are due under its
// backing, then for pages, and last for parts. Each kind comes in a secret order of its own.
//
// A turn starts with credit for one answer of the largest size. Each move at the front of its order that anyone has settled,
// with no gap, earns it chain.CreditGrowth times that move's weight. So an honest seat's own answers earn it all its
// questions, and a liar is asked for a move only if that is still open when a quarter of those before it are settled.
// That holds for about 4 ln n of n, in whatever order the moves are given away, and only those can be copied.

// partsAsked bounds a turn's unanswered questions for parts while no move is wanted. Five
// replicas may ask at once, and a seat on a slow link must not fall two turns behind with any.
const partsAsked = 16

type turn struct {
	round int   // It is 0 before the seat's first turn.
	line  *Line // It is nil once that connection has ended.
	// This process's connection ended before the turn did. It is nil if none has.
	lostBy *uint32

	claim   chain.Name   // This claim is yet to be asked for, unless it is zero. It uses and earns no credit.
	refusal chain.Reason // This is why the seat may not make a claim that it backs and the game lacks.
	claimed bool         // It has had a claim to ask for.
	depth   int          // Its line backed so many epochs when it last looked for one.
	due     int          // It began with so many questions for moves.

	// order has the games' moves, and from index pages on the pages. Those before shuffled are in their final order.
	// Those before next have been asked, or were settled when their place came. Those before front are all settled.
	order                        []worklist.Slot
	pages, shuffled, next, front int
	topics                       Bitmap // The shuffled part has a question about each of these.
	// These are the weights of the questions before next, and of those before front.
	nextWeight, frontWeight int
	owed                    int // So many of its questions for moves have no answer yet.

	parts                  []parts.ID // These are yet to be asked for.
	partCredit, partsOwing int        // Both count parts. One that the seat itself supplies earns credit, since a seat may lack some.

	early      []uint32 // This is the seat's share of the early pages, or nil; see early.go.
	earlyLines []*Line  // These are asked for it.

	late   bool // The clock was already running when it began.
	passed bool
	missed bool // The round ended before it did.
}

// finished leaves out the parts, for which no clock runs.
func (t *turn) finished() bool { return t.claim.Kind == 0 && t.next == len(t.order) && t.owed == 0 }

func (t *turn) failed() bool { return t.passed || t.missed || t.owed+t.partsOwing > 0 }

// BeginTurns gives a turn to each seat that has had none in this round, and has a line that can take one.
// So a backing is taken up in the round in which it arrives, but a new connection earns no second turn.
func (h *Hearer) BeginTurns(seats []*Seat) {
	if h.round.state == uncalled {
		return
	}
	common := sync.OnceValue(h.commonTurn)
	for _, s := range seats {
		h.takeEndorsement(s)
		h.takeVotes(s)
		if s.turn.round == h.round.number {
			h.extend(s)
		} else if line := h.lineFor(s, common); line != nil {
			h.deal(s, line, common())
		}
	}
	h.askEarly(seats)
}

// lineFor chooses the line for a seat's turn, or returns nil if the seat has none that is of use yet.
// While there is a game, a line that backs nothing in it is of use only for pages and parts, and only once it has said so.
func (h *Hearer) lineFor(s *Seat, common func() *turn) *Line {
	if last := s.turn.line; last != nil && h.lags(last) {
		s.turn.missed = true
	}
	h.shareTurns(s)
	line := s.choose(func(l *Line) bool { return len(h.call.Games) == 0 || len(h.backed(l)) > 0 })
	if line != nil || !h.call.Continuous {
		return line
	}
	if line = s.first(func(l *Line) bool { return l.hasBacked }); line == nil || len(common().order)+len(common().parts) == 0 {
		return nil
	}
	return line
}

// extend asks for the claim of an epoch that the seat has executed since its turn began, unless that turn has had a claim.
// Otherwise an epoch that closes while another is pending or unpaid would wait a block longer for its first.
func (h *Hearer) extend(s *Seat) {
	t := &s.turn
	if t.line == nil || t.claimed {
		return
	}
	if nodes := h.backed(t.line); t.line.depth > t.depth {
		t.depth = t.line.depth
		if t.claim, t.refusal = h.claimOf(s, nodes); t.claim.Kind != 0 {
			t.claimed, t.late, t.due = true, true, t.due+1
		}
	}
}

// commonTurn lists what every seat is asked, whatever it backs.
func (h *Hearer) commonTurn() *turn {
	t := &turn{parts: h.Parts.Lacking()}
	for s := h.call.FirstPage(); s < h.call.Len(); s++ {
		if h.needed(s) {
			t.order = append(t.order, s)
		}
	}
	return t
}

// deal leaves out what is settled already, which therefore earns no credit. It goes by the call
// to tell who may play, since the port learns of seats from heads, and those may be older.
func (h *Hearer) deal(s *Seat, l *Line, common *turn) {
	s.turn = turn{round: h.round.number, line: l, late: h.clock.reading > 0, parts: slices.Clone(common.parts), partCredit: 1}
	t := &s.turn
	nodes := h.backed(l)
	t.claim, t.refusal = h.claimOf(s, nodes)
	t.claimed, t.depth = t.claim.Kind != 0, l.depth
	if slot, seated := h.call.SeatOf(s.Owner); len(nodes) > 0 && seated && !h.call.Seats[slot].Leaving {
		t.order = slices.DeleteFunc(h.call.Under(nodes), func(slot worklist.Slot) bool { return !h.needed(slot) })
	}
	t.pages, t.order, t.topics = len(t.order), append(t.order, common.order...), newBitmap(h.call.Len())
	t.due = len(t.order)
	if t.claim.Kind != 0 {
		t.due++
	}
}

// claimOf names the first claim among some nodes that its game lacks, if the seat is to be asked for it.
func (h *Hearer) claimOf(s *Seat, nodes []chain.Node) (claim chain.Name, refusal chain.Reason) {
	if !h.plays(s) {
		return claim, chain.OK
	}
	slot, _ := h.call.SeatOf(s.Owner)
	for _, n := range nodes {
		g, name := h.call.Game(n.Epoch), chain.NameOf(chain.Claim{Epoch: n.Epoch, Span: n.Span})
		if _, exists := h.call.Total(n); exists || g == nil || n != g.Root(n.Span) || h.moot(name) {
			continue
		}
		if refusal = h.call.CanClaim(slot, g.Epoch, n.Span); refusal == chain.OK && h.open(slot) {
			claim = name
		}
		break
	}
	return claim, refusal
}

// at returns a slot of a turn's order. It shuffles only as far as the turn gets, since 200 seats may each have 16,384 pages due.
//
// It returns None in the place of a leaf whose rival came earlier. One history has no two
// rivals, and a seat that was asked for both could send two copies of one proof.
func (h *Hearer) at(t *turn, i int) worklist.Slot {
	for ; t.shuffled <= i; t.shuffled++ {
		end := len(t.order)
		if t.shuffled < t.pages {
			end = t.pages
		}
		j := t.shuffled + h.Random.IntN(end-t.shuffled)
		slot := t.order[j]
		t.order[j], t.order[t.shuffled] = t.order[t.shuffled], worklist.None
		if topic := h.call.Topic(slot); !t.topics.has(topic) {
			t.topics.add(topic)
			t.order[t.shuffled] = slot
		}
	}
	return t.order[i]
}

// Ask returns the questions to send on a line now, of which there may be none.
func (h *Hearer) Ask(l *Line) (ask seatwire.Ask) {
	t := &l.seat.turn
	if t.round != h.round.number || h.overdue(l) {
		return ask
	}
	before := len(l.asked)
	if t.line == l {
		h.askInTurn(t)
	} else {
		h.putEarly(l)
	}
	for _, q := range l.asked[before:] {
		ask.Questions = append(ask.Questions, q.Question)
	}
	if len(ask.Questions) > 0 {
		ask.Begins, l.askedIn = l.askedIn != h.round.number, h.round.number
	}
	return ask
}

func (h *Hearer) askInTurn(t *turn) {
	if t.claim.Kind != 0 {
		h.put(t.line, seatwire.Question{Move: t.claim}, worklist.Weight(h.Constants, t.claim))
		t.claim, t.owed = chain.Name{}, t.owed+1
	}
	h.askMoves(t)
	if t.finished() {
		h.putEarly(t.line)
		h.askParts(t)
	}
}

func (h *Hearer) put(l *Line, q seatwire.Question, weight int) {
	l.asked = append(l.asked, asked{q, weight, h.call.Term, h.round.number, h.now, false})
	l.owed += seatwire.FramedSize(weight)
}

// askMoves moves the front on, and then takes the turn as far as its credit and its reach go. A question that is skipped as settled uses credit too.
func (h *Hearer) askMoves(t *turn) {
	for ; t.front < len(t.order); t.front++ {
		slot := h.at(t, t.front)
		if slot == worklist.None {
			continue
		}
		if h.needed(slot) {
			break
		}
		t.frontWeight += h.weight(slot)
	}
	limit := min(firstCredit+chain.CreditGrowth*t.frontWeight, t.frontWeight+reach)
	for ; t.next < len(t.order); t.next++ {
		slot := h.at(t, t.next)
		if slot == worklist.None {
			continue
		}
		weight := h.weight(slot)
		if t.nextWeight+weight > limit || t.owed == seatwire.MaxAsked {
			return
		}
		t.nextWeight += weight
		if h.needed(slot) {
			h.put(t.line, seatwire.Question{Move: h.call.Name(slot)}, weight)
			t.owed++
		}
	}
}

// askParts stays within the reach while moves are wanted or soon will be, since the next turn's first questions wait behind these.
func (h *Hearer) askParts(t *turn) {
	most := partsAsked
	if !h.call.Idle() || h.call.Continuous {
		most = reach / parts.MaxSize
	}
	for len(t.parts) > 0 && t.partCredit > 0 && t.partsOwing < most && t.line.earlyOwing == 0 {
		i, last := h.Random.IntN(len(t.parts)), len(t.parts)-1
		id := t.parts[i]
		t.parts[i] = t.parts[last]
		t.parts = t.parts[:last]
		if !h.round.supplied[id] {
			h.put(t.line, seatwire.Question{Part: id}, parts.MaxSize)
			t.partCredit, t.partsOwing = t.partCredit-1, t.partsOwing+1
		}
	}
}

// Answer takes the answer to a line's oldest question. An empty one passes. After an error the line must be reset.
func (h *Hearer) Answer(l *Line, answer []byte) error {
	if len(l.asked) == 0 || len(answer) > l.Expects() {
		return ErrUnasked
	}
	q, t := l.asked[0], &l.seat.turn
	l.asked, l.owed = l.asked[1:], l.owed-seatwire.FramedSize(q.weight)
	if q.round != t.round {
		t = new(turn) // Its turn is over, but the answer may still be of use.
	}
	if q.early {
		l.earlyOwing--
		h.takeEarly(l.seat, q.Move, answer)
		return nil
	}
	t.passed = t.passed || len(answer) == 0 && !h.moot(q.Move)
	if q.ForPart() {
		t.partsOwing--
		return h.takePart(t, q.Part, answer)
	}
	t.owed--
	return h.takeAnswer(l.seat, q, answer)
}

// takeAnswer does not look at a copy. That earns nothing, and need not: the first answer has settled the question for every seat.
func (h *Hearer) takeAnswer(s *Seat, q asked, answer []byte) error {
	if len(answer) == 0 || h.call == nil || q.term != h.call.Term {
		return nil
	}
	slot, wanted := h.wanted(s.Owner, q.Move)
	if !wanted || q.Move.Kind == chain.KindClaim && h.call.Seats[slot].Playing != s.Playing {
		return nil
	}
	r := wire.NewReader(answer)
	move := chain.ReadMove(r)
	if r.Done() != nil || chain.NameOf(move) != q.Move || !h.Valid(h.call.Index, move) {
		return fmt.Errorf("%w to %v", ErrWrong, q.Question)
	}
	if q.Move.Kind == chain.KindPayPage {
		s.provedIn = h.round.number
	}
	h.admit(slot, s.Owner, move, 0)
	return nil
}

func (h *Hearer) takePart(t *turn, id parts.ID, data []byte) error {
	if len(data) == 0 || h.round.supplied[id] {
		return nil
	}
	kept, err := h.Parts.Put(id, data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrWrong, err)
	}
	if kept {
		h.round.supplied[id] = true
		t.partCredit += chain.CreditGrowth
	}
	return nil
}
