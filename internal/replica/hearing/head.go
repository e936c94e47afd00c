package hearing

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Head adds to a head what the replica knows of one line and its seat. The line may then send more backings.
func (h *Hearer) Head(l *Line, head *seatwire.Head) {
	l.backings = min(l.backings+seatwire.BackingsPerHead, seatwire.MaxBackings)
	head.Missed, l.missed = l.missed, false
	head.Backed = l.backing.About(head.Standing)
	if head.Standing.Stage != chain.Disputing || h.call == nil {
		return
	}
	g := h.call.Game(head.Standing.Closed.Epoch)
	if g == nil {
		return
	}
	var own chain.Node
	if backer := l.seat.first(func(l *Line) bool { return h.backed(l) == g }); backer != nil {
		own = backer.backing.Nodes[0]
		if t := &l.seat.turn; t.round >= h.round.number-1 {
			head.Due, head.Refusal = uint32(t.due), t.refusal
		}
	}
	total, claimed := h.call.Total(own)
	head.Claimed, head.Ticks = claimed, uint32(g.Ticks)
	head.Rival = seatwire.RivalTicks(g.Ticks, total, h.call.rivals[g.Epoch].bestBut(own.Span))
}

// rivals sums up a game's claims, so that a head takes no pass over them.
type rivals struct{ best, second game.WorkClaim }

func rivalsOf(l *worklist.List) map[uint64]rivals {
	byGame := map[uint64]rivals{}
	for _, g := range l.Games {
		var r rivals
		for _, c := range g.Claims {
			if c.Total > r.best.Total {
				r.best, r.second = c, r.best
			} else if c.Total > r.second.Total {
				r.second = c
			}
		}
		byGame[g.Epoch] = r
	}
	return byGame
}

func (r rivals) bestBut(own chain.Span) uint64 {
	if r.best.Span == own {
		return r.second.Total
	}
	return r.best.Total
}
