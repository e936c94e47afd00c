package drill

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// The director and an honest validator hear of a block at the same time. If the
// validator's answer came first, the censor or the fault that this block sets off
// would fall one move late, and a game has only a few moves. So while a trigger is
// awaited, an answer waits until the director has done what the block calls for.

// letTriggersAct waits for at most a quarter of a block, so that a slow director
// costs the validator no tick.
func (d *director) letTriggersAct(ctx context.Context, names []chain.Name) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(d.Chain.BlockTime)/4)
	defer cancel()
	for {
		behind, changed := d.behind(names)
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
func (d *director) behind(names []chain.Name) (bool, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	awaiting := slices.ContainsFunc(d.cues(), d.awaited)
	return slices.ContainsFunc(names, func(name chain.Name) bool {
		if name.Kind == chain.KindClaim || name.Kind == chain.KindPayPage || name.Node.Epoch > uint64(len(d.disputes)) {
			return false
		}
		return d.striking > 0 || awaiting && !d.disputes[name.Node.Epoch-1].sawRival(name.Node)
	}), d.changed
}

// strikesAtOnce reports whether a fault is to hit an honest validator in the
// very block that fires its trigger.
func strikesAtOnce(f scenario.Fault) bool { return f.HitsHonest() && f.After == 0 }

// struck follows the harm that a fault does, or its failure to do any.
func (d *director) struck(f scenario.Fault) {
	if strikesAtOnce(f) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.striking--
		d.enforce()
	}
}
