package seatport

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// orderPatience is how long a piece is left to one lender, before it may be ordered from another.
	orderPatience = 200 * time.Millisecond
	// The first then rests, for that seat, since it could otherwise waste a piece of every part. But the lender that took its place may
	// be the one that is slowed on purpose. So a rest holds only while lenders that do not rest bring a piece in each restPatience.
	lenderRest, restPatience = 5 * time.Second, 120 * time.Millisecond
	// orderLead lets orders run a little ahead of the link, so that a fast link does not cost a timer for each.
	orderLead = 5 * time.Millisecond
)

// inflow decides which piece a borrower orders from which lender, and when. It does no I/O, and is told the time.
// Loans may take as much of the link as downloads may, and the seats take turns of one piece's bytes.
type inflow struct {
	mu     sync.Mutex // It also guards every tab and gathering.
	booked time.Time  // The turns that have been given out fill the link until then.
	begun  uint64     // This counts the gatherings.
}

// tab is one seat's dealings with the inflow. It outlasts the seat's connections, so dialling again gains nothing.
type tab struct {
	credit  int                 // It may order this many bytes, which is less than two pieces,
	turn    time.Time           // from this time on.
	waiting []*ask              // These have an offer and a piece to order, and wait for the seat's turn, oldest gathering first.
	rests   map[uint8]time.Time // Each lender rests until then.
	fed     time.Time           // A lender that did not rest last brought a new piece then.
}

// gathering is one part that is being borrowed.
type gathering struct {
	tab    *tab
	number uint64 // A seat's oldest goes first, so that one part is sent on while the next is borrowed.
	began  time.Time
	pieces map[pieceID]ordered
}

// ordered is the last order for a piece.
type ordered struct {
	lender uint8
	at     time.Time
	data   []byte // It is nil until the piece has come.
}

// ask is one lender's stream in a gathering.
type ask struct {
	*gathering
	lender uint8
	listed []pieceID
	first  chan struct{} // It holds a token if the ask has become the first that waits, which ends its pause.
}

// step is what to do with an offer: ask again after a pause, or nothing if the part is done, or else order a piece.
type step struct {
	pause time.Duration
	done  bool
	piece int
}

func (f *inflow) begin(t *tab, now time.Time) *gathering {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.begun++
	if t.rests == nil {
		t.rests = map[uint8]time.Time{}
	}
	return &gathering{tab: t, number: f.begun, began: now, pieces: map[pieceID]ordered{}}
}

// next says what to do with a lender's offer. The caller must withdraw the ask once it stops asking.
func (f *inflow) next(a *ask, now time.Time, linkRate float64) step {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := a.tab
	s := a.choose(now)
	if s.done || s.pause > 0 {
		t.leave(a)
		return s
	}
	t.join(a)
	if t.waiting[0] != a {
		return step{pause: time.Minute}
	}
	id := a.listed[s.piece]
	if t.credit < int(id.size) {
		t.turn = now.Add(max(f.booked.Sub(now), 0))
		t.credit += loanPiece
		f.booked = t.turn.Add(time.Duration(loanPiece / (linkRate * seatwire.DownloadPercent / 100) * float64(time.Second)))
	}
	early := t.turn.Sub(now) - orderLead
	if early > 0 {
		return step{pause: early}
	}
	t.leave(a)
	t.credit -= int(id.size)
	last, again := a.pieces[id]
	if again && last.lender != a.lender {
		t.rests[last.lender] = now.Add(lenderRest)
	}
	a.pieces[id] = ordered{lender: a.lender, at: now}
	return s
}

// choose finds the first missing piece that no lender can still be expected to send.
func (a *ask) choose(now time.Time) step {
	s := step{done: true}
	rest := min(a.tab.rests[a.lender].Sub(now), restPatience-min(now.Sub(a.tab.fed), now.Sub(a.began)))
	for i, id := range a.listed {
		o := a.pieces[id]
		if o.data != nil {
			continue
		}
		pause := max(o.at.Add(orderPatience).Sub(now), rest)
		if pause <= 0 {
			return step{piece: i}
		}
		if s.done || pause < s.pause {
			s = step{pause: pause}
		}
	}
	return s
}

func (t *tab) join(a *ask) {
	if !slices.Contains(t.waiting, a) {
		t.waiting = append(t.waiting, a)
		slices.SortStableFunc(t.waiting, func(x, y *ask) int { return cmp.Compare(x.number, y.number) })
	}
}

func (t *tab) leave(a *ask) {
	i := slices.Index(t.waiting, a)
	if i < 0 {
		return
	}
	t.waiting = slices.Delete(t.waiting, i, i+1)
	if i == 0 && len(t.waiting) > 0 {
		wait.Wake(t.waiting[0].first)
	}
}

func (f *inflow) withdraw(a *ask) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a.tab.leave(a)
}

func (f *inflow) keep(a *ask, id pieceID, piece []byte, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if a.pieces[id].data == nil && now.After(a.tab.rests[a.lender]) {
		a.tab.fed = now
	}
	a.pieces[id] = ordered{data: piece}
}

// rest is for a lender that has sent a wrong part.
func (f *inflow) rest(a *ask, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a.tab.rests[a.lender] = now.Add(lenderRest)
}

// whole returns the part as a lender has listed it, or nil while any piece is missing.
func (f *inflow) whole(a *ask) []byte {
	var pieces [][]byte
	f.mu.Lock()
	for _, id := range a.listed {
		pieces = append(pieces, a.pieces[id].data)
	}
	f.mu.Unlock()
	if slices.ContainsFunc(pieces, func(piece []byte) bool { return piece == nil }) {
		return nil
	}
	return slices.Concat(pieces...)
}
