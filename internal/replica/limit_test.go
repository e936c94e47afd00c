package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// No seat plays, so nothing is recorded, and the calls leave the guard no steps.
func TestEveryoneIsToldOfAFullGuard(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newDefaultStream(t, func(c *chain.Constants) {
			c.TraceBits, c.BlockSteps, c.CarrySteps, c.EpochBlocks = 14, 3968, 3*3968, 4
		})
		user := s.dial(s.followers[0])
		for range 3 {
			_, err := user.Deliver(s.ctx, s.sign(streamUser, chain.Call{Allowance: 3950}))
			must(t, err)
		}
		transfer := chain.Envelope{Chain: s.genesis.ID(), Expiry: s.status().Height + 3, Tip: 100, Moves: []chain.Move{chain.Transfer{To: account(0), Amount: 1}}}
		refusal, err := once(s.followers[0]).Submit(s.ctx, &api.SubmitRequest{Envelope: transfer.Sign(secret(streamUser)).Encode()})
		must(t, err)
		rates, err := user.Rates(s.ctx)
		must(t, err)
		for who, limit := range map[string]*api.Limit{"refusal": refusal.Limit, "rates": rates.Limit, "forecast": s.status().Forecast.Limit} {
			if limit.GetName() != "guard_full" || limit.Why == "" {
				t.Errorf("after the answer %v, the %s has the limit %v", refusal.Receipts, who, limit)
			}
		}
		if bound := s.metric(s.followers[0], `limit{limit="guard_full"}`); bound != 1 {
			t.Errorf("its metric is %v", bound)
		}
	})
}
