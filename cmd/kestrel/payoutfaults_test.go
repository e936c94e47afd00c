package main

import (
	"fmt"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Each replica is killed in turn, so one is the leader and each machine loses the one that it uses.
func TestEachRowIsPaidOnceWhileReplicasAreKilled(t *testing.T) {
	needs.Time(t)
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.BlockMoves, p.Constants.LaneMoves = 16, 8 })
	shop := term.payroll(1500)
	term.run("touch said")
	ended := make(chan error)
	for run := range 2 {
		go func() {
			_, complaint, err := term.try(fmt.Sprintf("%skestrel payout rows.csv --timeout 1m --wait --out %d.csv >>said", inNewBox, run))
			if err != nil {
				err = fmt.Errorf("%w: %s", err, complaint)
			}
			ended <- err
		}()
	}
	for i, replica := range term.chain.Replicas {
		term.run(fmt.Sprintf("until kestrel status --watchers= --reference row-%d; do sleep 0.1; done", 1+400*i))
		replica.Kill()
		must(t, term.chain.Start(term.ctx, term.chain.Replicas[i:i+1]))
	}
	must(t, <-ended)
	must(t, <-ended)
	term.run("cmp 0.csv 1.csv; test $(grep -c ,1.00,paid, 0.csv) = 1500")
	term.run("kestrel balance --watchers= "+shop, "Ledger   $1,501.00")
	// This chain's inbox keeps filling, and the machines must not answer that by outbidding each other.
	term.run("kestrel balance --watchers=", "Ledger   $999,9")
}

// The inbox fills, so the payout bids a cent. The ledger refuses that bid, since the fees take all the money, and keeps the first (bug 1720).
func TestARowIsNotCalledRefusedWhileItsFirstBidWaits(t *testing.T) {
	needs.Time(t)
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.BlockMoves, p.Constants.LaneMoves = 16, 8 })
	shop := term.payroll(100)
	payer := term.run("kestrel key new payer.key")
	term.run(fmt.Sprintf("kestrel pay %[1]s 1; kestrel deposit 100 --to %[1]s", payer))
	_, complaint, err := term.try("kestrel payout rows.csv --key payer.key --timeout 1m --wait")
	if err != nil {
		t.Errorf("%v: %s", err, complaint)
	}
	term.holds(shop, 101)
}
