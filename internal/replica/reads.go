package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/query"
)

// earliest is the first block that can hold a move with an expiry.
func (r *Replica) earliest(expiry uint64) uint64 {
	return applied.Earliest(r.constants, expiry)
}

// recallReference answers a move whose reference is in a block up to a height, or in a later one.
func (r *Replica) recallReference(ctx context.Context, e chain.Entry, height uint64) (d decision, found bool, err error) {
	if err := r.reach(ctx, height); err != nil {
		return decision{}, false, err
	}
	saved, found, err := r.references.Find(e.Sender, e.Reference, height)
	if !found {
		return decision{}, false, err
	}
	receipt := chain.Receipt{ID: saved.ID, Reason: chain.Duplicate, Height: saved.Height, Salt: saved.Salt}
	if saved.Intent != e.Intent() {
		receipt = chain.Receipt{Reason: chain.ReferenceTaken}
	}
	return decision{max(height, saved.Height), []chain.Receipt{receipt}}, true, nil
}

var checkBatch = query.CheckBatch

func (r *Replica) barrier(ctx context.Context) error              { return r.reads.Barrier(ctx) }
func (r *Replica) reach(ctx context.Context, height uint64) error { return r.reads.Reach(ctx, height) }
func (r *Replica) unavailable() error                             { return r.reads.Unavailable() }
func (r *Replica) searchedBlocks(height uint64) uint64            { return r.references.Searched(height) }
