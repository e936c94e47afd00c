package replica

import (
	"context"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// admitNamed decides a move with a reference that has passed the screen at a height, unless it may go on to the leader.
// Two of its conditions need the archive, so they are checked here and not by the rules.
func (r *Replica) admitNamed(ctx context.Context, e chain.Entry, height uint64) (d decision, decided bool, err error) {
	before := r.searchedBlocks(height)
	if d, decided, err = r.recallReference(ctx, e, height); decided || err != nil {
		return d, decided, err
	}
	reason, remembered := chain.ReferenceForgotten, min(before, r.searchedBlocks(height)) // That may have changed during the search.
	if e.Conditions.RetrySpan <= remembered-r.constants.MoveLifetime {
		reason, err = r.checkSeen(ctx, e, height)
	}
	return decision{height, []chain.Receipt{{Reason: reason}}}, reason != chain.OK, err
}

// checkSeen holds the block that a move's signer saw against the chain, which has reached a height.
func (r *Replica) checkSeen(ctx context.Context, e chain.Entry, height uint64) (chain.Reason, error) {
	seen := e.Conditions.SeenHeight
	if e.Conditions.SeenHash == (chain.Hash{}) {
		return chain.OK, nil
	}
	if seen > height { // The signer may have asked a replica that is ahead of this one.
		if err := r.barrier(ctx); err != nil || seen > r.applied.Height() {
			return chain.UnknownBlock, err
		}
	}
	if e.Expiry > seen+1+r.constants.MoveLifetime {
		return chain.FarExpiry, nil
	}
	if hash, err := r.hashAt(ctx, seen); err != nil || hash != e.Conditions.SeenHash {
		return chain.UnknownBlock, err
	}
	return chain.OK, nil
}

// headerCache has headers that were read from the archive, so that no stream of moves has a whole block read for each.
type headerCache [1 << 10]atomic.Pointer[chain.Header]

// hashAt is the hash of a block that the ledger has reached.
func (r *Replica) hashAt(ctx context.Context, height uint64) (hash chain.Hash, err error) {
	var recent bool
	if r.applied.Look(func(l *ledger.Ledger) { hash, recent = l.RecentHash(height) }); recent {
		return hash, nil
	}
	slot := &r.headers[height%uint64(len(r.headers))]
	if next := slot.Load(); next != nil && next.Height == height+1 {
		return next.Parent, nil
	}
	if err := r.reach(ctx, height+1); err != nil {
		return hash, err
	}
	b, err := r.applied.Archive.Block(height + 1)
	if err != nil {
		return hash, err
	}
	slot.Store(new(b.Header))
	return b.Parent, nil
}
