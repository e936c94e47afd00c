package seat

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// pendingMove is a move that the seat is ready to send.
type pendingMove struct {
	name chain.Name
	move chain.Move

	submission *submission // nil if the move is owed
	receipt    chain.Receipt
	decided    uint64 // the height of the block that answered it, or 0 while it is to be offered
	unanswered int    // its offers, on any connection, that have had no receipt
}

// submission is one call of Submit.
type submission struct {
	expiry, salt uint64
	began        time.Time
	moves        []*pendingMove
	open         int    // how many of them are undecided
	replica      uint64 // that answered last
	err          error
	done         chan struct{} // closed when none is open, or err is set
}

func newSubmission(e chain.Envelope, now time.Time) *submission {
	s := &submission{expiry: e.Expiry, salt: e.Salt, began: now, open: len(e.Moves), done: make(chan struct{})}
	for _, m := range e.Moves {
		s.moves = append(s.moves, &pendingMove{name: chain.NameOf(m), move: m, submission: s})
	}
	if s.open == 0 {
		close(s.done)
	}
	return s
}

func (s *submission) ended() bool { return s.open == 0 || s.err != nil }

// waiting holds the moves that are to be offered. The caller bounds both lists:
// one is its last call of Owe, and the other its calls of Submit that are under way.
type waiting struct {
	owed        []*pendingMove
	after       uint64 // the block after which those are owed
	submissions []*submission
}

// owe keeps what is known of the moves that were owed already.
func (w *waiting) owe(after uint64, moves []chain.Move) {
	known := make(map[chain.Name]*pendingMove, len(w.owed))
	for _, p := range w.owed {
		known[p.name] = p
	}
	w.owed, w.after = make([]*pendingMove, len(moves)), after
	for i, m := range moves {
		name := chain.NameOf(m)
		p := known[name]
		if p == nil {
			p = &pendingMove{name: name}
		}
		if p.move = m; p.decided <= after {
			p.decided = 0
		}
		w.owed[i] = p
	}
}

func (w *waiting) submit(s *submission) { w.submissions = append(w.submissions, s) }

// withdraw stops a submission's moves from being offered, and sums up their receipts.
func (w *waiting) withdraw(s *submission) Answer {
	w.submissions = slices.DeleteFunc(w.submissions, func(other *submission) bool { return other == s })
	answer := Answer{Replica: s.replica}
	for _, p := range s.moves {
		answer.Receipts = append(answer.Receipts, p.receipt)
		answer.Lost += p.unanswered
	}
	return answer
}

// refuse ends each submission for which the key is known to have no seat.
func (w *waiting) refuse(seatlessSince func(time.Time) bool) {
	for _, s := range w.submissions {
		if !s.ended() && seatlessSince(s.began) {
			s.err = chain.Unbonded
			close(s.done)
		}
	}
}

// undecided yields the moves that are to be offered, the most urgent first.
func (w *waiting) undecided(yield func(*pendingMove) bool) {
	lists := [][]*pendingMove{w.owed}
	for _, s := range w.submissions {
		if !s.ended() {
			lists = append(lists, s.moves)
		}
	}
	for _, list := range lists {
		for _, p := range list {
			if p.decided == 0 && !yield(p) {
				return
			}
		}
	}
}

// answer takes the receipt that a replica gave for one offer of a move.
func (w *waiting) answer(p *pendingMove, reason chain.Reason, height, replica uint64) {
	s := p.submission
	switch {
	case s == nil:
		// The caller may have had this block already, by another connection. It has
		// then said that the move is still owed, and will not say so again.
		if height > w.after {
			p.decided = height
		}
	case p.decided > 0 || s.ended():
		return // the caller never learns of this receipt, so its offer counts as lost
	case reason != chain.Busy || height >= s.expiry:
		p.decided, p.receipt, s.replica = height, chain.Receipt{Reason: reason}, replica
		if reason == chain.OK {
			p.receipt.Height = height
		}
		if s.open--; s.open == 0 {
			close(s.done)
		}
	}
	p.unanswered--
}

// offers are those of one connection that have had no receipt: door.MaxOffers at most.
type offers struct {
	count     uint64 // of all that were ever made, which is the number of the next
	byNumber  map[uint64]offer
	made      map[*pendingMove]bool
	requested []uint64 // the numbers whose bodies are still to be sent
}

type offer struct {
	*pendingMove
	at time.Time
}

// more offers the waiting moves that have no offer here, as far as there is room.
func (o *offers) more(w *waiting, now time.Time) (names []chain.Name) {
	if o.byNumber == nil {
		o.byNumber, o.made = map[uint64]offer{}, map[*pendingMove]bool{}
	}
	for p := range w.undecided {
		if len(o.byNumber) == door.MaxOffers {
			break
		}
		if !o.made[p] {
			o.byNumber[o.count], o.made[p] = offer{p, now}, true
			o.count++
			p.unanswered++
			names = append(names, p.name)
		}
	}
	return names
}

// bodies takes requested moves off the queue until they fill some bytes. An
// owed move is given the expiry. A move is sent even if it is no longer owed,
// since the leader would otherwise spend the seat's patience waiting for it.
func (o *offers) bodies(bytes int, expiry uint64) (frames []door.Frame) {
	for ; len(o.requested) > 0 && bytes > 0; o.requested = o.requested[1:] {
		number := o.requested[0]
		offer, open := o.byNumber[number]
		if !open {
			continue
		}
		body := door.Body{Number: number, Expiry: expiry, Move: offer.move}
		if s := offer.submission; s != nil {
			body.Expiry, body.Salt = s.expiry, s.salt
		}
		frames, bytes = append(frames, body), bytes-chain.Size(offer.move)
	}
	return frames
}

// answer closes the offers that some receipts are for, and counts the owed moves by reason.
func (o *offers) answer(w *waiting, r door.Receipts, replica uint64) map[chain.Reason]int {
	counts := map[chain.Reason]int{}
	for i, reason := range r.Reasons {
		number := r.First + uint64(i)
		offer, open := o.byNumber[number]
		if !open {
			continue
		}
		delete(o.byNumber, number)
		delete(o.made, offer.pendingMove)
		w.answer(offer.pendingMove, reason, r.Height, replica)
		if offer.submission == nil {
			counts[reason]++
		}
	}
	return counts
}

// madeBefore reports whether an offer from before a time has had no receipt.
func (o *offers) madeBefore(t time.Time) bool {
	for _, offer := range o.byNumber {
		if offer.at.Before(t) {
			return true
		}
	}
	return false
}
