package drill

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// gate decides whether each honest answer goes on from a tap to the ledger. One that
// does not is replaced by a pass, and the leader asks again in the next round. That keeps
// it out of exactly the blocks up to the next tick, and a censor changes its mind only at ticks.
// The taps call the gate from their own goroutines.
type gate struct{ *director }

// needsTaps reports whether a scenario must see or hold back an honest validator's answers.
func needsTaps(s *scenario.Scenario) bool {
	midGame := []scenario.Trigger{scenario.FirstRival, scenario.LateRival, scenario.Games500, scenario.StepProof}
	return len(s.Censors) > 0 ||
		slices.ContainsFunc(s.Attacks, func(g attack.Group) bool { return g.Start == attack.BeforeHonest }) ||
		slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool {
			return f.On == scenario.ClaimSent || strikesAtOnce(f) && slices.Contains(midGame, f.On)
		})
}

// question is a move that the leader asked for, after the block at a height.
type question struct {
	chain.Name
	after uint64
}

// admits reports whether the answer to a question may go on.
func (g gate) admits(ctx context.Context, q question) bool {
	g.awaitDirector(ctx, q)
	racing := q.Kind == chain.KindClaim && g.giveHeadStart(ctx, chain.EpochOf(q.Node.Epoch))
	g.mu.Lock()
	defer g.mu.Unlock()
	if shown, ok := g.claimShown(q); ok && racing && g.now.height < shown+g.Chain.TicksPerMove {
		g.censorship.outrun = true
		return false
	}
	if !g.censorship.holds() {
		return true
	}
	g.claimSent(q)
	g.censorship.withhold()
	return false
}

// admitsVote reports whether a new vote may go on.
func (g gate) admitsVote() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.censorship.holds() {
		return true
	}
	g.censorship.withhold()
	return false
}

// admitsReply stops a vote on an offer as any other is stopped. It also stops one on an epoch that is to be attacked,
// since liars whose buckets are empty could otherwise never make their claims.
func (g gate) admitsReply(reply seatwire.Reply) bool {
	tally, votes := chain.ReadMove(wire.NewReader(reply)).(chain.Tally)
	return !votes || !g.attack.Attacks(tally.Vote.First) && g.admitsVote()
}

// nextChange is closed when a censor may next have changed its mind.
func (g gate) nextChange() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.censorship.changed
}

// sent is called once an answer has gone to the leader.
func (g gate) sent(q question) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.claimSent(q)
}

// The director and an honest validator hear of a block at the same time. If the
// validator's answer came first, the censor or the fault that this block sets off
// would fall one move late, and a game has only a few moves. So an answer waits
// until the director has done what the block calls for.

// awaitDirector gives up after a quarter of a block, so that a slow director costs the
// validator no tick. While a censor may hold it waits on, or the checker would excuse a block that was open.
func (g gate) awaitDirector(ctx context.Context, q question) {
	patience := time.After(time.Duration(g.Chain.BlockTime) / 4)
	for late := false; ; {
		g.mu.Lock()
		behind, holds, changed := g.behind(q), g.censorship.mayHoldAfter(q.after), g.censorship.changed
		g.mu.Unlock()
		if !behind || late && !holds {
			return
		}
		select {
		case <-changed:
		case <-patience:
			late = true
		case <-ctx.Done():
			return
		}
	}
}

// behind reports whether the director has yet to act on the block that a question follows.
func (g gate) behind(q question) bool {
	if g.now.height < q.after {
		return len(g.censorship.censors) > 0 || q.Kind == chain.KindClaim || slices.ContainsFunc(g.cues(), g.awaited)
	}
	return g.injector.striking > 0 && q.Kind != chain.KindClaim && q.Kind != chain.KindPayPage
}

// giveHeadStart waits a moment for the liars who are to claim first, and reports whether they still have not.
func (g gate) giveHeadStart(ctx context.Context, epoch uint64) bool {
	if !g.attack.Racing(epoch) {
		return false
	}
	moment := time.Duration(g.Chain.BlockTime) / 8
	for deadline := time.Now().Add(moment); g.attack.Racing(epoch); {
		if !wait.For(ctx, time.Millisecond) || time.Now().After(deadline) {
			return true
		}
	}
	wait.For(ctx, moment) // Their claim has to reach the leader, which takes a sweep.
	return false
}

// claimShown learns the truth from an honest claim, and returns the height at which a tap first had it. It reports
// false for any other move. It is called with the lock held.
func (g gate) claimShown(q question) (height uint64, ok bool) {
	if epoch := chain.EpochOf(q.Node.Epoch); q.Kind == chain.KindClaim && g.flow != nil {
		g.flow.shown[epoch] = cmp.Or(g.flow.shown[epoch], g.now.height)
		return g.flow.shown[epoch], true
	}
	if q.Kind != chain.KindClaim || q.Node.Epoch > uint64(len(g.disputes)) {
		return 0, false
	}
	p := g.disputes[q.Node.Epoch-1]
	p.truth, p.knowsTruth = q.Node.Span, true
	if p.shown == 0 {
		p.shown = g.now.height
	}
	return p.shown, true
}

// claimSent fires its trigger if q is for the claim. It is called with the lock held.
func (g gate) claimSent(q question) {
	if _, ok := g.claimShown(q); ok && g.flow != nil {
		g.fire(cue{1, scenario.ClaimSent})
	} else if ok {
		g.fire(cue{q.Node.Epoch, scenario.ClaimSent})
	}
}
