package provider

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
)

// claims is how the closed epoch's game stood after some block. It is zero if there
// is no game. A watcher keeps no history, so it knows a lie only by its end state, or
// by a proof against it. One that ends in the true state can take no money.
type claims struct {
	epoch, closedAt uint64
	asOf            uint64 // This is closedAt until a replica has listed the claims.

	lies                 uint32
	claimed              bool // Some claim ends in the true state, and is not refuted.
	lieTotal, truthTotal uint64
}

// listed returns the claims as a replica's answer has them, if that is newer.
func (c claims) listed(answer *api.GameResponse, closed epoch) claims {
	if closed.end == nil || answer.GetGame().GetEpoch() != c.epoch || answer.GetHeight() <= c.asOf {
		return c
	}
	next, trueEnd := claims{epoch: c.epoch, closedAt: c.closedAt, asOf: answer.Height}, closed.end.Root().String()
	for _, claim := range answer.Game.Claims {
		lie := claim.Total
		if claim.End == trueEnd && !claim.Refuted {
			// Of two claims at most one is true, even if both end in the true state.
			lie, next.truthTotal = min(claim.Total, next.truthTotal), max(claim.Total, next.truthTotal)
			if !next.claimed {
				next.claimed = true
				continue
			}
		}
		next.lies++
		next.lieTotal = max(next.lieTotal, lie)
	}
	return next
}

// truthLeads reports whether no lie is ahead of the true claim.
func (c claims) truthLeads() bool { return c.lies == 0 || c.claimed && c.truthTotal >= c.lieTotal }

var (
	errLieAhead      = errors.New("a lie has run for longer than an honest validator would let it")
	errUnclaimed     = errors.New("no honest validator has made its claim in time")
	errClaimsUnknown = errors.New("it has not heard of late how the claims stand")
)

// doubt says why a lie might win, as things stand after a block. Within the budgets no
// lie's total passes stall, and the true claim is made within that many ticks of the close.
func (c claims) doubt(height, stall uint64) error {
	var why error
	switch {
	case c.epoch == 0:
		return nil
	case c.lieTotal > stall:
		why = errLieAhead
	case !c.claimed && c.asOf > c.closedAt+stall:
		why = errUnclaimed // Lies that only fight each other run up no total, and yet one of them wins.
	case c.lieTotal+less(height, c.asOf) > stall, !c.claimed && height > c.closedAt+stall:
		why = errClaimsUnknown
	default:
		return nil
	}
	return fmt.Errorf("%w, in the game of epoch %d", why, c.epoch)
}
