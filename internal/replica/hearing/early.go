package hearing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Once the leader holds every awaited seat's vote for one end, its next block will settle that epoch. It then asks a few
// of its own seats for the epoch's pages, so that the same block pays them.
//
// Nothing is promised of these early pages. They are not flooded or reported, and no clock waits for them,
// since liars can give each replica other votes. If none comes, the next call lists them, and they are paid a block later.
//
// Passing costs a seat nothing, so the leader asks those that have most recently proved a page, early or not.

const (
	earlyProvers = 3  // So many seats are asked for each page.
	earlyShare   = 64 // One seat is asked for so many at most.
)

// earlyPages are those of one epoch. The zero value has none, and has asked for none.
type earlyPages struct {
	call   CallID // They were asked for under this call.
	epoch  uint64
	end    chain.StateRoot
	proved map[uint32]chain.PayPage
	// provedSince is the earliest round in which a seat must have proved a page, to be asked now.
	provedSince int
	asked       int // So many seats have been given a share.
}

// agreedEnd returns the end of the oldest pending epoch, if the call and the pool show that every awaited seat has voted for it.
func (h *Hearer) agreedEnd() (end chain.StateRoot, agreed bool) {
	votes, pooled := h.call.Votes, map[chain.Key]chain.StateRoot{}
	for _, m := range h.pool.moves {
		if tally, ok := m.Move.Move.(chain.Tally); ok {
			if e, covered := tally.Vote.On(votes.Confirmed + 1); covered {
				pooled[m.Seat] = e.End
			}
		}
	}
	for i, voter := range votes.Voters {
		own, fresh := pooled[h.call.Seats[i].Owner]
		if !fresh {
			own = voter.NextEnd
		}
		if !voter.Awaited {
			continue
		}
		if own == (chain.StateRoot{}) || agreed && own != end {
			return end, false
		}
		end, agreed = own, true
	}
	return end, agreed
}

// askEarly shares the pages among some seats' turns. A seat votes before it has the history that earns it a turn, so it goes on
// until each share has its provers. After that it also asks any seat that has proved a page more recently than all those that it has asked.
func (h *Hearer) askEarly(seats []*Seat) {
	l, votes := h.lead, h.call.Votes
	if l == nil || votes == nil || len(votes.NextPages) == 0 || h.call.Term != l.next.Term {
		return
	}
	if l.early.call != h.call.CallID {
		end, agreed := h.agreedEnd()
		if !agreed {
			return
		}
		l.early = earlyPages{call: h.call.CallID, epoch: votes.Confirmed + 1, end: end, proved: map[uint32]chain.PayPage{}}
	}
	e := &l.early
	if len(e.proved) == len(votes.NextPages) {
		return
	}
	shares := slices.Collect(slices.Chunk(votes.NextPages, earlyShare))
	wanted, since := earlyProvers*len(shares)-e.asked, 0
	if wanted <= 0 {
		wanted, since = earlyProvers*len(shares), e.provedSince
	}
	provers := slices.DeleteFunc(slices.Clone(seats), func(s *Seat) bool {
		return s.turn.round != h.round.number || s.turn.early != nil || s.provedIn < since || !slices.ContainsFunc(s.lines, e.votedOn)
	})
	if len(provers) == 0 {
		return
	}
	h.rankProvers(provers)
	e.provedSince = max(e.provedSince, provers[0].provedIn+1)
	for _, s := range provers[:min(len(provers), wanted)] {
		s.turn.early, e.asked = shares[e.asked%len(shares)], e.asked+1
	}
}

// rankProvers puts those seats first that have most recently proved a page, and equals in a random order.
func (h *Hearer) rankProvers(seats []*Seat) {
	h.Random.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	slices.SortStableFunc(seats, func(a, b *Seat) int { return cmp.Compare(b.provedIn, a.provedIn) })
}

// votedOn reports whether a line has brought a vote for the end of these pages.
func (e *earlyPages) votedOn(l *Line) bool {
	voted, _ := l.backing.Vote.On(e.epoch)
	return voted.End == e.end
}

// provesEarly reports whether a line is to be asked for its seat's share. That goes for one line of each twin, so that a chain
// with few seats pays no later if one of the two fails just after its vote.
func (h *Hearer) provesEarly(l *Line) bool {
	const twins = 2
	t := &l.seat.turn
	if slices.Contains(t.earlyLines, l) {
		return true
	}
	same := func(other *Line) bool { return other != nil && other != l && other.process == l.process }
	if t.early == nil || h.lead == nil || !h.lead.early.votedOn(l) || len(t.earlyLines) == twins || same(t.line) || slices.ContainsFunc(t.earlyLines, same) {
		return false
	}
	t.earlyLines, l.early = append(t.earlyLines, l), t.early
	return true
}

// putEarly stays within the reach, since the next turn's first questions wait behind these.
func (h *Hearer) putEarly(l *Line) {
	for ; h.provesEarly(l) && len(l.early) > 0 && l.owed+chain.MaxMoveSize <= reach; l.early = l.early[1:] {
		name := chain.NameOf(chain.PayPage{Epoch: h.call.Votes.Confirmed + 1, Number: l.early[0]})
		h.put(l, seatwire.Question{Move: name}, chain.MaxMoveSize)
		l.asked[len(l.asked)-1].early = true
		l.earlyOwing++
	}
}

// takeEarly keeps a page that is right. A wrong one is no fault, since the seat may have heard of a restore since it voted.
func (h *Hearer) takeEarly(s *Seat, name chain.Name, answer []byte) {
	if h.lead == nil || name.Node.Epoch != h.lead.early.epoch {
		return
	}
	r := wire.NewReader(answer)
	page, ok := chain.ReadMove(r).(chain.PayPage)
	if e := h.lead.early; ok && r.Done() == nil && chain.NameOf(page) == name && trace.SealWithPage(page.Number, page.Page, &page.Path) == e.end {
		e.proved[page.Number], s.provedIn = page, h.round.number
	}
}

// list returns the pages that have been proved, in order.
func (e earlyPages) list() (pages []chain.PayPage) {
	for _, number := range slices.Sorted(maps.Keys(e.proved)) {
		pages = append(pages, e.proved[number])
	}
	return pages
}
