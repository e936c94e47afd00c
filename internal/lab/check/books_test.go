package check

import (
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

var euro, yen = chain.Listing{Symbol: "EUR", Decimals: 2, Issuer: key(alice)}, chain.Listing{Symbol: "JPY", Issuer: key(bob)}

func inAsset(l chain.Listing, units uint64, move chain.Move) chain.Move {
	return chain.WithSum(move, chain.Sum{Asset: l.ID(), Units: units})
}

// auditEuros audits three blocks whose totals are written out here. Alice has dollars in account 0, and euros in account 1.
// She mints 50 euros, deposits 20 and withdraws 30, which are paid. Her yen stay as they are.
func auditEuros(t *testing.T, plant func(blocks []*chain.Block)) []Violation {
	const dollars, euros = 0, 1
	entry := func(units uint64, move chain.Move) chain.Entry {
		return chain.Entry{Sender: key(alice), Move: inAsset(euro, units, move)}
	}
	blocks := []*chain.Block{{
		Entries: []chain.Entry{entry(50, chain.Mint{To: key(alice)}), entry(20, chain.Deposit{To: key(alice)}), entry(30, chain.Withdraw{To: key(alice)})},
		Outcome: chain.Outcome{
			Messages: []chain.Message{{Kind: abi.Deposit, From: euros, To: euros, Amount: 20}, {Kind: abi.Withdraw, From: euros, To: euros, Amount: 30}},
			Books:    []chain.Books{{Asset: 1, Supply: 160, Escrow: 120}},
		},
	}, {
		Outcome: chain.Outcome{Confirmed: &chain.Confirmation{Epoch: 1}, Books: []chain.Books{{Asset: 2, Supply: 7, Escrow: 7}}},
	}, {
		Outcome: chain.Outcome{
			Payouts: []chain.Payout{{Epoch: 1, Record: chain.Record{Status: abi.Accepted, To: euros, Amount: 30}, Payee: euros}},
			Books:   []chain.Books{{Asset: 1, Supply: 160, Escrow: 90}},
		},
	}}
	for i, b := range blocks {
		b.Height, b.Outcome.Epoch, b.Outcome.Escrow = uint64(i+1), min(uint64(i+1), 2), 500
	}
	plant(blocks)
	g := &genesis.Genesis{Assets: []chain.Listing{euro, yen}, Accounts: []genesis.Account{
		dollars: {Key: key(alice), Ledger: 5, Kestrel: 500}, euros: {Key: key(alice), Ledger: 10, Kestrel: 100, Asset: 1}, {Key: key(alice), Kestrel: 7, Asset: 2},
	}}
	c := &checker{Record: &record.Record{Genesis: g}, blocks: blocks}
	c.keys = sync.OnceValue(c.listKeys)
	if paid := c.audit().assetsPaid(); paid != 1 {
		t.Errorf("%d assets were paid", paid)
	}
	return c.violations()
}

func TestTheAuditHoldsEachAssetsBooksToTheUnit(t *testing.T) {
	if found := auditEuros(t, func([]*chain.Block) {}); len(found) > 0 {
		t.Fatal(found)
	}
	for name, planted := range map[string]struct {
		rule   Rule
		height uint64
		plant  func(b []*chain.Block)
	}{
		"an escrow is one unit short":        {Conservation, 1, func(b []*chain.Block) { b[0].Outcome.Books[0].Escrow-- }},
		"an idle asset gains a unit":         {Conservation, 2, func(b []*chain.Block) { b[1].Outcome.Books[0].Escrow++ }},
		"a changed escrow is not stated":     {Conservation, 3, func(b []*chain.Block) { b[2].Outcome.Books = nil }},
		"a mint makes one unit more":         {WrongSupply, 1, func(b []*chain.Block) { b[0].Outcome.Books[0].Supply++ }},
		"a mint is of another asset":         {WrongSupply, 1, func(b []*chain.Block) { b[0].Entries[0].Move = inAsset(yen, 50, chain.Mint{To: key(alice)}) }},
		"dollars appear":                     {WrongSupply, 2, func(b []*chain.Block) { b[1].Outcome.Books[0] = chain.Books{Supply: 506, Escrow: 500} }},
		"a deposit of dollars credits euros": {Conservation, 1, func(b []*chain.Block) { b[0].Outcome.Messages[0].From = 0 }},
		"euros are bought with dollars": {WrongSale, 1, func(b []*chain.Block) {
			b[0].Outcome.Sales = []chain.Sale{{Epoch: 1, Buyer: 0, To: 1, Amount: 30, Price: 29, Arrived: 29}}
			b[0].Entries[2].Move = inAsset(euro, 30, chain.Withdraw{To: key(alice), Quotes: []chain.Quote{{Provider: key(alice), Price: 29}}})
		}},
		"euros are paid as dollars":           {WrongPayout, 3, func(b []*chain.Block) { b[2].Outcome.Payouts[0].To, b[2].Outcome.Payouts[0].Payee = 0, 0 }},
		"euros are paid to a dollar account":  {WrongPayout, 3, func(b []*chain.Block) { b[2].Outcome.Payouts[0].Payee = 0 }},
		"euros come from the dollars' escrow": {Conservation, 3, func(b []*chain.Block) { b[2].Outcome.Escrow, b[2].Outcome.Books = 470, nil }},
	} {
		if found := auditEuros(t, planted.plant); !hasRule(found, planted.rule) || found[0].Height != planted.height {
			t.Errorf("when %s, it finds %v", name, found)
		}
	}
}
