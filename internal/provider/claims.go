package provider

import (
	"errors"
	"fmt"
	"math"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// claims is how the closed epoch's game stood after some block. It is zero if there
// is no game. A watcher keeps no history, so it knows a lie only by its end state, or
// by a proof against it. One that ends in the true state can take no money, but may be a decoy for one that does.
type claims struct {
	epoch, closedAt uint64
	asOf            uint64     // This is closedAt until a replica has given a tally.
	tally           *api.Tally // It is for the true end state, so its rivals are the lies. It is nil until then.
	ticks           uint64     // The game had had so many by then.
}

// lieTicks is how far a lie may have come. Liars can hold their totals down until the last
// block by fighting each other, but they cannot hide the ticks that the true claim has lost.
func (c claims) lieTicks() uint64 {
	return max(c.tally.GetRivalTotal(), less(c.ticks, c.tally.GetTotal()))
}

// truthLeads reports whether no lie is ahead of the true claim.
func (c claims) truthLeads() bool {
	return c.tally.GetRivals() == 0 || c.tally.Claimed && c.tally.Total >= c.lieTicks()
}

// lastSafeBlock is the last block in which no lie can have won, even if the claim that ends in
// the true state is a decoy, which the liars can refute when they like. No quote may outlast it.
func (c claims) lastSafeBlock(k chain.Constants) uint64 {
	if c.epoch == 0 {
		return math.MaxUint64 // A game lasts a window, and a quote does not.
	}
	// No claim wins before the game has had a window of ticks, and a block is at most one tick.
	blocks := less(k.Window, c.ticks)
	if c.tally.GetRivals() == 0 {
		// A lie has yet to enter, and then to make each move down to a proof in a block of its own.
		blocks = max(blocks, k.PathMoves())
	}
	return less(c.asOf+blocks, 1)
}

var (
	errLieAhead      = errors.New("a lie has run for longer than an honest validator would let it")
	errUnclaimed     = errors.New("no honest validator has made its claim in time")
	errClaimsUnknown = errors.New("it has not heard of late how the claims stand")
)

// doubt says why a lie might win, as things stand after a block. Within the budgets no
// lie's total passes stall, and the true claim is made within that many ticks of the close.
func (c claims) doubt(height, stall uint64) error {
	var why error
	claimed, lieTotal := c.tally.GetClaimed(), c.lieTicks()
	switch {
	case c.epoch == 0:
		return nil
	case lieTotal > stall:
		why = errLieAhead
	case !claimed && c.asOf > c.closedAt+stall:
		why = errUnclaimed // Lies that only fight each other run up no total, and yet one of them wins.
	case lieTotal+less(height, c.asOf) > stall, !claimed && height > c.closedAt+stall:
		why = errClaimsUnknown
	default:
		return nil
	}
	return fmt.Errorf("%w, in the game of epoch %d", why, c.epoch)
}
