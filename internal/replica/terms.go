package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// keepTermsCopied holds the terms of the epochs since the oldest state that the leader's head names, any image
// that one of those installs, and the terms that are announced. See wants.go.
func (r *Replica) keepTermsCopied(ctx context.Context) {
	var copied namedTerms
	for ctx.Err() == nil {
		head, heard := r.heads.followed()
		s := head.Settlement
		named := namedTerms{s.OpenTerms, s.NextTerms, head.OldestBase()}
		if head.live && named != copied && r.copyTerms(ctx, named) == nil {
			copied = named
		}
		select {
		case <-heard:
		case <-ctx.Done():
		}
	}
}

// mostPreimages bounds what a thief's head can have a replica hold. New terms wait for a record, so only three can follow a kept state.
const mostPreimages = 4 * (1 + chain.MaxPieces)

type namedTerms struct {
	open chain.Enactment
	next chain.Hash
	base uint64
}

// copyTerms fails if no peer supplies some part soon. It keeps those that it has got, for the next attempt.
func (r *Replica) copyTerms(ctx context.Context, named namedTerms) error {
	got := map[chain.Hash][]byte{}
	defer r.copies.SetPreimages(got)
	finder := terms.NewCache(new(chain.Terms), func(ctx context.Context, id parts.ID) (_ []byte, err error) {
		data, held := r.ReadPart(id)
		if !held {
			ctx, cancel := context.WithTimeout(ctx, peerPatience)
			defer cancel()
			if data, err = r.kept.parts.Part(ctx, id); err != nil {
				return nil, err
			}
		}
		got[id.Hash] = data
		return data, nil
	})
	for e := named.open; ; {
		t, err := finder.Of(ctx, e, max(e.Since, named.base))
		if err != nil {
			return err
		}
		if e.Since <= named.base || len(got) > mostPreimages {
			break
		}
		e = t.Follows
	}
	_, err := finder.Named(ctx, named.next)
	return err
}
