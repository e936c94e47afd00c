package watcher

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// claims is how a pending epoch's game stood after some block.
// A watcher has no history of a pending epoch, so it knows a lie only by its end state, or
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

// games has the claims on each pending epoch, from the oldest on. Their timers all run at once, so a lie in a later one
// can be confirmed in the same block as the oldest.
type games []claims

func (all games) oldest() (c claims) {
	if len(all) > 0 {
		c = all[0]
	}
	return c
}

// following keeps what is known of the epochs that are still pending, and adds the new ones. Views share the old list.
func (all games) following(pending []epoch) (next games) {
	for _, e := range pending {
		c := claims{epoch: e.number, closedAt: e.closedAt, asOf: e.closedAt}
		if i := slices.IndexFunc(all, func(c claims) bool { return c.epoch == e.number }); i >= 0 {
			c = all[i]
		}
		next = append(next, c)
	}
	return next
}

// told takes in a replica's answer about the first few epochs. One that it leaves out has no game on a true parent yet.
func (all games) told(answer *api.GameResponse, asked int) games {
	all = slices.Clone(all)
	described := append([]*api.Game{answer.Game}, answer.Later...)
	for i := range min(asked, len(all)) {
		all[i].asOf, all[i].tally, all[i].ticks = answer.Height, nil, 0
		if i < len(described) {
			all[i].tally, all[i].ticks = described[i].GetTally(), described[i].GetTicks()
		}
	}
	return all
}

func (all games) rivals() (sum uint32) {
	for _, c := range all {
		sum += c.tally.GetRivals()
	}
	return sum
}

func (all games) lieTicks() (most uint64) {
	for _, c := range all {
		most = max(most, c.lieTicks())
	}
	return most
}

func (all games) truthLeads() bool {
	return !slices.ContainsFunc(all, func(c claims) bool { return !c.truthLeads() })
}

func (all games) lastSafeBlock(k chain.Constants) uint64 {
	last := uint64(math.MaxUint64) // A game lasts a window, and a quote does not.
	for _, c := range all {
		last = min(last, c.lastSafeBlock(k))
	}
	return last
}

func (all games) doubt(height, stall uint64) error {
	for _, c := range all {
		if err := c.doubt(height, stall); err != nil {
			return err
		}
	}
	return nil
}
