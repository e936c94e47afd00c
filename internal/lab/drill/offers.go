package drill

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// offerGate decides when each honest offer goes on from a tap to the ledger.
// The taps call it from their own goroutines.
type offerGate struct{ *director }

// The director and an honest validator hear of a block at the same time. If the
// validator's answer came first, the censor or the fault that this block sets off
// would fall one move late, and a game has only a few moves. So while a trigger is
// awaited, an answer waits until the director has done what the block calls for.

// letTriggersAct waits for at most a quarter of a block, so that a slow director
// costs the validator no tick.
func (g offerGate) letTriggersAct(ctx context.Context, names []chain.Name) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(g.Chain.BlockTime)/4)
	defer cancel()
	for {
		behind, changed := g.behind(names)
		if !behind {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// behind reports whether one of the names answers a block on which the director
// has yet to act. The channel is closed when that may have changed.
func (g offerGate) behind(names []chain.Name) (bool, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	awaiting := slices.ContainsFunc(g.cues(), g.awaited)
	return slices.ContainsFunc(names, func(name chain.Name) bool {
		if name.Kind == chain.KindClaim || name.Kind == chain.KindPayPage || name.Node.Epoch > uint64(len(g.disputes)) {
			return false
		}
		return g.injector.striking > 0 || awaiting && !g.disputes[name.Node.Epoch-1].sawRival(name.Node)
	}), g.censorship.changed
}

// pass is called with each honest offer. It returns when the censors let that
// go on to the ledger.
func (g offerGate) pass(ctx context.Context, names []chain.Name) (moment, error) {
	g.giveHeadStart(names)
	g.letTriggersAct(ctx, names)
	for _, name := range names {
		g.awaitClose(name)
	}
	passed, changed := g.arrive(ctx, names)
	for changed != nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
		passed, changed = g.tryAgain(ctx)
	}
	if passed == never {
		return never, ctx.Err()
	}
	return passed, nil
}

func (g offerGate) arrive(ctx context.Context, names []chain.Name) (moment, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.censorship.holds()
	for _, name := range names {
		if name.Kind == chain.KindClaim {
			g.claimShown(name.Node, held)
		}
	}
	return g.passOrHold(ctx)
}

func (g offerGate) tryAgain(ctx context.Context) (moment, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.censorship.held--
	return g.passOrHold(ctx)
}

// passOrHold returns the moment at which an offer passes. If a censor holds it,
// it counts the offer as held, and returns a channel that says when to try again.
func (g offerGate) passOrHold(ctx context.Context) (moment, <-chan struct{}) {
	switch {
	case !g.censorship.holds():
		return g.present(), nil
	case ctx.Err() != nil:
		return never, nil
	}
	g.censorship.held++
	g.censorship.stuff()
	return never, g.censorship.changed
}

// giveHeadStart holds an honest claim until the liars who are to claim first have
// sent theirs, but no longer than a move is allowed.
func (g offerGate) giveHeadStart(names []chain.Name) {
	blockTime := time.Duration(g.Chain.BlockTime)
	deadline := time.Now().Add(blockTime * time.Duration(g.Chain.TicksPerMove))
	for _, name := range names {
		if name.Kind != chain.KindClaim || !g.attack.Racing(name.Node.Epoch) {
			continue
		}
		g.censorship.heldAtStart.Add(1)
		for g.attack.Racing(name.Node.Epoch) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(min(blockTime/4, 25*time.Millisecond)) // for their claim to reach the leader
		g.censorship.heldAtStart.Add(-1)
	}
}

// delivered is called with the name of each honest move whose body has gone to the leader.
func (g offerGate) delivered(name chain.Name) {
	if name.Kind == chain.KindClaim {
		g.awaitClose(name)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.claimShown(name.Node, true)
	}
}

// awaitClose waits up to a second for the close of a claim's epoch, in case the
// validator heard of it before the director did.
func (g offerGate) awaitClose(name chain.Name) {
	if name.Kind != chain.KindClaim || name.Node.Epoch > uint64(g.Epochs) {
		return
	}
	closed := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return name.Node.Epoch <= uint64(len(g.disputes))
	}
	for tries := 0; tries < 100 && !closed(); tries++ {
		time.Sleep(10 * time.Millisecond)
	}
}

// claimShown learns the truth from an honest claim. That counts as sent once its
// body has left, or a censor holds its offer. It is called with the lock held.
func (g offerGate) claimShown(claim chain.Node, sent bool) {
	if claim.Epoch > uint64(len(g.disputes)) {
		return
	}
	p := g.disputes[claim.Epoch-1]
	p.truth, p.knowsTruth = claim.Span, true
	if sent {
		g.fire(cue{claim.Epoch, scenario.ClaimSent})
	}
}
