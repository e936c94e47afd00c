package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
)

// The load's users are exempt from the public port's limits, so they cannot show
// that a flood leaves room for others. A bystander is not exempt. Again and again
// it connects afresh, asks for the status, and pays itself a cent at the going
// rate. It takes a real move to get as far as the leader, and wait for a block.

var bystanderHost = net.IPv4(127, 0, 0, 2)

// Bystander is how a user at a host of its own was served during a flood.
type Bystander struct {
	Visits int   `json:"visits"`
	P50MS  int64 `json:"p50_ms"`
	MaxMS  int64 `json:"max_ms"` // a visit that the flood outlasted counts up to the flood's end
}

// standBy visits the replicas in turn until ctx ends.
func (s *stage) standBy(ctx context.Context) (Bystander, error) {
	var took []time.Duration
	for i, addrs := 0, s.apis; ctx.Err() == nil; i = (i + 1) % len(addrs) {
		began := time.Now()
		if err := s.visit(ctx, slices.Concat(addrs[i:], addrs[:i])); err != nil && ctx.Err() == nil {
			return Bystander{}, err
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	if len(took) == 0 {
		return Bystander{}, nil
	}
	return Bystander{len(took) - 1, took[len(took)/2].Milliseconds(), took[len(took)-1].Milliseconds()}, nil
}

func (s *stage) visit(ctx context.Context, addrs []string) error {
	transport := client.NewTransport()
	transport.DialContext = (&net.Dialer{Timeout: 3 * time.Second, LocalAddr: &net.TCPAddr{IP: bystanderHost}}).DialContext
	defer transport.CloseIdleConnections()
	c, err := client.Dial(addrs, client.InOrder(), client.WithHTTPClient(&http.Client{Transport: transport}))
	if err != nil {
		return err
	}
	for {
		secret := load.Secret(s.Seed, rand.N(s.Accounts))
		o, err := c.Prepare(ctx, chain.KeyOf(secret), chain.Pay{To: chain.KeyOf(secret), Amount: 1})
		if err == nil {
			_, err = c.SendOrderWith(ctx, secret, o, func(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
				return s.deliver(ctx, c, e)
			})
		}
		// A refusal need not have reached the leader, so after one the visit goes on.
		if _, refused := errors.AsType[chain.Reason](err); !refused {
			return err
		}
	}
}

// deliver is c.Deliver, with each answer recorded.
func (s *stage) deliver(ctx context.Context, c *client.Client, e chain.Envelope) (chain.Receipt, error) {
	for {
		receipt, err := s.submit(ctx, c, e)
		switch {
		case err != nil || receipt.Saved():
			return receipt, err
		case receipt.Reason != chain.Busy:
			return receipt, receipt.Reason
		}
	}
}
