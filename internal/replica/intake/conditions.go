package intake

import (
	"context"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// admitNamed decides a move with a reference that has passed the screen at a height, unless it may go on to the leader.
// Two of its conditions need the archive, so they are checked here and not by the rules.
func (in *Service) admitNamed(ctx context.Context, e chain.Entry, height uint64) (d leader.Decision, decided bool, err error) {
	if e.Conditions.RetrySpan == 0 && e.Reference == e.OwnReference(in.Chain) { // Its id alone keeps it from being applied twice.
		reason, err := in.checkSeen(ctx, e, height)
		return leader.Decision{Height: height, Receipts: []chain.Receipt{{Reason: reason}}}, reason != chain.OK, err
	}
	before := in.References.Searched(height)
	if d, decided, err = in.recallReference(ctx, e, height); decided || err != nil {
		return d, decided, err
	}
	reason, remembered := chain.ReferenceForgotten, min(before, in.References.Searched(height)) // That may have changed during the search.
	if e.Conditions.RetrySpan <= remembered-in.Constants.MoveLifetime {
		reason, err = in.checkSeen(ctx, e, height)
	}
	return leader.Decision{Height: height, Receipts: []chain.Receipt{{Reason: reason}}}, reason != chain.OK, err
}

// checkSeen holds the block that a move's signer saw against the chain, which has reached a height.
func (in *Service) checkSeen(ctx context.Context, e chain.Entry, height uint64) (chain.Reason, error) {
	seen := e.Conditions.SeenHeight
	if e.Conditions.SeenHash == (chain.Hash{}) {
		return chain.OK, nil
	}
	if seen > height { // The signer may have asked a replica that is ahead of this one.
		if err := in.Reads.Barrier(ctx); err != nil || seen > in.Applied.Height() {
			return chain.UnknownBlock, err
		}
	}
	if e.Expiry > seen+1+in.Constants.MoveLifetime {
		return chain.FarExpiry, nil
	}
	if hash, err := in.hashAt(ctx, seen); err != nil || hash != e.Conditions.SeenHash {
		return chain.UnknownBlock, err
	}
	return chain.OK, nil
}

// headerCache has headers that were read from the archive, so that no stream of moves has a whole block read for each.
type headerCache [1 << 10]atomic.Pointer[chain.Header]

// hashAt is the hash of a block that the ledger has reached.
func (in *Service) hashAt(ctx context.Context, height uint64) (hash chain.Hash, err error) {
	var recent bool
	if in.Applied.Look(func(l *ledger.Ledger) { hash, recent = l.RecentHash(height) }); recent {
		return hash, nil
	}
	slot := &in.headers[height%uint64(len(in.headers))]
	if next := slot.Load(); next != nil && next.Height == height+1 {
		return next.Parent, nil
	}
	if err := in.Reads.Reach(ctx, height+1); err != nil {
		return hash, err
	}
	b, err := in.Applied.Archive.Block(height + 1)
	if err != nil {
		return hash, err
	}
	slot.Store(new(b.Header))
	return b.Parent, nil
}

// recallReference answers a move whose reference is in a block up to a height, or in a later one.
func (in *Service) recallReference(ctx context.Context, e chain.Entry, height uint64) (d leader.Decision, found bool, err error) {
	if err := in.Reads.Reach(ctx, height); err != nil {
		return leader.Decision{}, false, err
	}
	saved, found, err := in.References.Find(e.Sender, e.Reference, height)
	if !found {
		return leader.Decision{}, false, err
	}
	if saved.Height > height { // The index may have outlived that block, and an accepted loss may have given it up.
		return in.recallReference(ctx, e, saved.Height)
	}
	receipt, err := in.answerRival(ctx, e, saved)
	return leader.Decision{Height: height, Receipts: []chain.Receipt{receipt}}, err == nil, err
}

// answerRival answers a move, given the newest that is saved under its reference.
func (in *Service) answerRival(ctx context.Context, e chain.Entry, saved archive.Move) (chain.Receipt, error) {
	same := saved.Intent == e.Intent()
	// The move may have been saved itself, before its reference was forgotten and used again.
	if earliest := applied.Earliest(in.Constants, e.Expiry); earliest < saved.Height {
		own, err := in.Applied.Archive.HeightOf(e.ID(in.Chain), earliest)
		if own > 0 && own <= saved.Height || err != nil && !same {
			return chain.Receipt{Reason: chain.Duplicate, Height: own}, err
		}
	}
	if same {
		return chain.Receipt{ID: saved.ID, Reason: chain.Duplicate, Height: saved.Height, Salt: saved.Salt}, nil
	}
	// "reference_taken" is final, so every replica must remember the other move for as long as this one can be saved.
	remembered, err := in.References.Remembered(ctx)
	if e.Expiry > saved.Height+remembered {
		return chain.Receipt{Reason: chain.ReferenceForgotten}, err
	}
	return chain.Receipt{Reason: chain.ReferenceTaken}, err
}
