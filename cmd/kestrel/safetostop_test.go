package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// ledgerWithoutSeats is of another chain than any test's.
type ledgerWithoutSeats struct{ api.UnimplementedLedgerHandler }

func (ledgerWithoutSeats) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, Chain: chain.ID{1}.String()}, nil
}

func (ledgerWithoutSeats) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Chain: chain.ID{1}.String()}, nil
}

func (ledgerWithoutSeats) Seats(context.Context, *api.SeatsRequest) (*api.SeatsResponse, error) {
	return new(api.SeatsResponse), nil
}

// Bug 5070.
func TestSafeToStopApprovesNothingByAnotherChainOrOfAnotherNode(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Capital = 1000_00 })
	mux := http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(ledgerWithoutSeats{}))
	other := httptest.NewServer(mux)
	defer other.Close()
	term.fail("env -u KESTREL_CHAIN kestrel safe-to-stop "+term.chain.Validators[0].API+" --replicas "+other.URL, "another chain")
	term.fail("kestrel safe-to-stop 1 --chain "+strings.Repeat("ab", 32), "another chain")
	term.fail("kestrel safe-to-stop "+term.chain.Providers[0].API, "not a validator")

	for _, d := range term.chain.Validators {
		d.Kill()
	}
	term.run("until kestrel status --seats | grep 'unheard.*No validator'; do sleep 0.1; done")
}
