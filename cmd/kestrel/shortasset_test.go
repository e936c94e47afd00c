package main

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// startWithForger starts a chain whose guest calls itself a kernel, and credits a transfer to oneself out of nothing.
// The treasury has made itself 3 million yen in that way, and is owed 2 million of them.
func startWithForger(t *testing.T) *terminal {
	elf := guesttest.FaultyWith(t, abi.KernelContract, "if (m->kind == DEPOSIT)", `
		if (m->kind == TRANSFER && m->from == m->to)
			balances[m->to] += m->amount, status = ACCEPTED;
		else if (m->kind >= CALL)
			status = INVALID;
		else if (m->kind == DEPOSIT)`)
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		p.Guest, p.CallData, p.Constants.UnbondBlocks = elf, new(true), 10
	})
	term.run(repairBy + `kestrel transfer $(kestrel key show $KESTREL_KEY) 3000000 --asset JPY --force
		kestrel withdraw 2000000 --asset JPY --force
		await says 'lacks 1,000,000 JPY' kestrel debts --asset JPY`)
	return term
}

func TestNothingIsDepositedUnwatchedAfterAKernelThatMayHaveMadeMoney(t *testing.T) { // bug 3760
	term := startWithForger(t)
	term.run("kestrel withdraw 5 --asset EUR --wait; kestrel withdraw 6 --wait", "The money is in")
	term.run(repairBy + `repair --kernel --write-off $(kestrel key show $KESTREL_KEY)
		until says 'no debts' kestrel debts --asset JPY; do kestrel withdraw 0.01 --anew --wait; done`)
	term.run("kestrel balance --asset JPY; kestrel asset show JPY", "Kestrel  2,000,000 JPY", "Escrow   1,000,000 JPY")
	term.exits(1, "kestrel deposit 1 --asset JPY", "nothing was deposited")
	term.exits(1, "kestrel deposit 2 --asset JPY --watchers= --providers=", "nothing was deposited")
}

func TestDebtsInOneAssetAreNotHiddenByAskingForAnother(t *testing.T) { // bug 3761
	term := startWithForger(t)
	term.run("kestrel debts", "The escrow has no debts", "JPY has debts of 2,000,000 JPY; kestrel debts --asset JPY")
}

func TestAWatcherThatIsReadyKnowsTheEscrowOfEveryAsset(t *testing.T) { // bug 3763
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		for n := len(p.Assets); n < abi.MaxAssets-1; n++ {
			p.Assets = append(p.Assets, chain.Listing{Symbol: fmt.Sprint("A", n)})
		}
		p.Capital = 100_000_00
	})
	provider := api.NewProviderClient(http.DefaultClient, client.URL(term.chain.Providers[0].API))
	term.run(repairBy + "await kestrel withdraw 5 --fast")
	book, err := provider.Book(term.ctx, &api.BookRequest{})
	must(t, err)
	unbought := slices.DeleteFunc(slices.Clone(book.Assets), func(b *api.AssetBook) bool { return b.Why == "" })
	if len(book.Assets) != abi.MaxAssets-1 || len(unbought) > 0 {
		t.Errorf("at block %d it offers %d assets, and does not buy %d, such as %v", book.Height, len(book.Assets), len(unbought), unbought[:min(len(unbought), 1)])
	}
}
