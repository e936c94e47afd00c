package main

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// justClaimed answers as the ledger does once the seat has claimed.
type justClaimed struct{ api.UnimplementedLedgerHandler }

func (justClaimed) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	e, reason := chain.DecodeEnvelope(r.Envelope)
	if reason != chain.OK {
		return nil, reason
	}
	return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Reason: chain.Locked})}}, nil
}

func TestAnUnbondResignsIfTheSeatClaimsJustAfterItLooked(t *testing.T) { // bug 2603
	term := startChainWith(t, func(p *setup.Plan) {
		p.Constants.Rules = chain.DefaultRules
		p.Constants = chain.Continuous.Fill(p.Constants)
	})
	_, refuse := api.NewLedgerHandler(justClaimed{})
	var refused atomic.Bool
	through := " --replicas " + term.link("/Submit", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if !refused.Swap(true) {
			replica = refuse
		}
		replica.ServeHTTP(w, r)
	})
	for _, name := range []string{"", " --reference leaving"} {
		term.run("kestrel bond 100001 --anew")
		refused.Store(false)
		if _, complaint, err := term.try("kestrel unbond 1 --anew" + through); err == nil || !strings.Contains(complaint, "locked") {
			t.Fatalf("an unbond of $1 that was refused ends with %v: %s", err, complaint)
		}
		refused.Store(false)
		if out := term.run("kestrel unbond"+name+through+"; kestrel balance", "Leaving"); strings.Contains(out, "Stake ") {
			t.Errorf("it left some stake:\n%s", out)
		}
	}
	term.run("kestrel unbond --reference leaving", "already made this move")
}
