package hearing

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Head adds to a head what the replica knows of one line and its seat. The line may then send more backings.
func (h *Hearer) Head(l *Line, head *seatwire.Head) {
	l.backings = min(l.backings+seatwire.BackingsPerHead, seatwire.MaxBackings)
	head.Missed, l.missed = l.missed, false
	settlement := head.Settlement
	head.Backed, head.BackedTo = l.backing.Backs(settlement), l.backing.LastEpoch()
	if len(settlement.Pending) == 0 || h.call == nil {
		return
	}
	var own []chain.Node
	if backer := l.seat.first(func(l *Line) bool { return len(h.backed(l)) > 0 }); backer != nil {
		own = backer.nodes[:max(backer.depth, 1)]
		if t := &l.seat.turn; t.round >= h.round.number-1 {
			head.Due, head.Refusal = uint32(t.due), t.refusal
		}
	} else if len(h.call.Games) > 0 {
		own = []chain.Node{{Epoch: h.call.Games[0].Epoch}}
	}
	// It tells of the game in which a rival may have come furthest, and of the oldest such.
	for _, n := range slices.Backward(own) {
		g := h.call.Game(n.Epoch)
		if g == nil || chain.EpochOf(n.Epoch) <= settlement.Confirmed {
			continue
		}
		total, claimed := h.call.Total(n)
		if rival := seatwire.RivalTicks(g.Ticks, total, h.call.rivals[g.Epoch].bestBut(n.Span)); rival >= head.Rival {
			head.Claimed, head.Ticks, head.Rival = claimed, uint32(g.Ticks), rival
		}
	}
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
