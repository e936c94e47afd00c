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

// mostPreimageBytes bounds what a thief's head can have a replica hold. A new guest waits for a record,
// so only three images can follow a kept state. The rest is room for over a thousand terms with no image.
const mostPreimageBytes = 8 * chain.MaxPieces * chain.PieceSize

type namedTerms struct {
	open chain.Enactment
	next chain.Hash
	base uint64
}

// copyTerms fails if no peer supplies some part soon. It keeps those that it has got, for the next attempt.
func (s *Service) copyTerms(ctx context.Context, named namedTerms) error {
	got, size := map[chain.Hash][]byte{}, 0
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
		got[id.Hash], size = data, size+len(data)
		return data, nil
	})
	for e := named.open; ; {
		t, err := finder.Of(ctx, e, max(e.Since, named.base))
		if err != nil {
			return err
		}
		if e.Since <= named.base || size > mostPreimageBytes {
			break
		}
		e = t.Follows
	}
	_, err := finder.Named(ctx, named.next)
	return err
}
