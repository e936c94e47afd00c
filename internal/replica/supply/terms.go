package supply

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// keepTermsCopied holds the terms of the epochs since the oldest state that the leader's head names, any image
// that one of those installs, and the terms that are announced. See wants.go.
func (s *Service) keepTermsCopied(ctx context.Context) {
	var copied namedTerms
	for ctx.Err() == nil {
		head, heard := s.Heads.Followed()
		named := namedTerms{head.Settlement.OpenTerms, head.Settlement.NextTerms, head.OldestBase()}
		if head.Live && named != copied && s.copyTerms(ctx, named) == nil {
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
func (s *Service) copyTerms(ctx context.Context, named namedTerms) error {
	got := map[chain.Hash][]byte{}
	defer s.copies.SetPreimages(got)
	finder := terms.NewCache(new(chain.Terms), func(ctx context.Context, id parts.ID) (_ []byte, err error) {
		data, held := s.ReadPart(id)
		if !held {
			ctx, cancel := context.WithTimeout(ctx, PeerPatience)
			defer cancel()
			if data, err = s.Downloader.Part(ctx, id); err != nil {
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
