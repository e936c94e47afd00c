package main

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestAWithdrawalThatIsSignedAgainGetsNoNewTimeout(t *testing.T) { // bug 2345
	term := startChainWith(t, func(plan *setup.Plan) { plan.Constants.MoveLifetime = 60 })
	ledger := term.ledger()
	fullDisks := connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
		e, _ := chain.DecodeEnvelope(r.Envelope)
		status, err := ledger.Status(ctx)
		if err != nil || status.Height <= e.Expiry {
			return nil, connect.NewError(connect.CodeUnavailable, room.ErrShort)
		}
		expired := &api.Receipt{Id: e.Entries()[0].ID(e.Chain).String(), Reason: chain.Expired.String()}
		return &api.SubmitResponse{Height: status.Height, Receipts: []*api.Receipt{expired}}, nil
	})
	link := term.link("/Submit", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { fullDisks.ServeHTTP(w, r) })
	term.fail("kestrel withdraw 1 --timeout 8s --replicas "+link, "no answer came within 8s")
}
