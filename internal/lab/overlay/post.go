package overlay

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// Post has a seat back a claim until the game holds it, and then walk away. The secret is its playing key.
func Post(ctx context.Context, owner chain.Key, secret ed25519.PrivateKey, g *genesis.Genesis, ports []string, claim chain.Claim) error {
	c := seat.New(seat.Config{
		Secret: secret, Owner: owner, Chain: g.ID(), Authority: g.Authority, Ports: ports,
		Oracle: func(_ context.Context, q seatwire.Question) seatwire.Answer {
			if q.Move != chain.NameOf(claim) {
				return nil
			}
			return chain.AppendMove(nil, claim)
		},
	})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go c.Run(ctx)
	for backed := false; ; {
		news, changed := c.News()
		standing := news.Newest.Standing
		if news.Newest.Claimed {
			return nil
		}
		if !backed && standing.Stage == chain.Disputing && standing.Closed.Epoch == claim.Epoch {
			backed = true
			c.Back(seatwire.BackClaim(standing, g.Constants.TraceBits, claim.Span))
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("posting a claim, with the last head at %+v: %w", news.Newest, ctx.Err())
		}
	}
}
