package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
)

// The audit's part in assets. It shares nothing with the model's: that says what the rules do, and this holds the totals that the
// blocks state to rules 23 and 24 of docs/assets.md, for every asset after every block.

// totals are one asset's, as the audit works them out and as the blocks last stated them.
type totals struct {
	supply uint64
	owed   uint64 // its balances in Kestrel, what applications hold, and the withdrawals that are accepted and unpaid
	spare  uint64 // top-ups, which are owed to nobody
	stated chain.Books
}

// books are by the assets' numbers.
type books struct {
	of      [mostAssets]totals
	numbers map[chain.AssetID]chain.AssetNumber
}

func (c *checker) openBooks() *books {
	all := &books{numbers: map[chain.AssetID]chain.AssetNumber{{}: 0}}
	for _, l := range c.Genesis.Assets {
		all.list(l)
	}
	for _, a := range c.Genesis.Accounts {
		t := &all.of[a.Asset]
		t.supply, t.owed = t.supply+a.Ledger+a.Kestrel, t.owed+a.Kestrel
	}
	for _, s := range c.Genesis.Seats {
		all.of[0].supply += s.Stake
	}
	for i, t := range all.of {
		all.of[i].stated = chain.Books{Supply: t.supply, Escrow: t.owed}
	}
	return all
}

func (all *books) list(l chain.Listing) {
	all.numbers[idOf(l)] = chain.AssetNumber(len(all.numbers) % mostAssets)
}

// enter takes in what an entry does to the totals by itself.
func (all *books) enter(e chain.Entry) {
	switch move := e.Move.(type) {
	case chain.ListAsset:
		all.list(move.Listing)
	case chain.Mint:
		all.of[all.numbers[move.Sum.Asset]].supply += move.Sum.Units
	case chain.Burn:
		all.of[all.numbers[move.Sum.Asset]].supply -= move.Sum.Units
	case chain.Pay:
		if sum := chain.SumOf(move); move.To == chain.Escrow {
			all.of[all.numbers[sum.Asset]].spare += sum.Units
		}
	}
}

// checkBooks follows all that a block has done. An asset that the block does not list must be as it was last stated.
func (c *checker) checkBooks(all *books, b *chain.Block) {
	for _, stated := range b.Outcome.Books {
		all.of[stated.Asset%mostAssets].stated = stated
	}
	all.of[0].stated.Escrow = b.Outcome.Escrow
	for asset := range min(len(all.numbers), mostAssets) {
		t := &all.of[asset]
		if t.stated.Escrow-t.owed != t.spare {
			t.spare = t.stated.Escrow - t.owed
			c.report(Conservation, b.Height, "the escrow of asset %d holds %d, but Kestrel's users are owed %d", asset, t.stated.Escrow, t.owed)
		}
		if t.stated.Supply != t.supply {
			c.report(WrongSupply, b.Height, "the supply of asset %d is %d, but its genesis, mints and burns come to %d", asset, t.stated.Supply, t.supply)
			t.supply = t.stated.Supply
		}
	}
}

// assetsPaid counts those in which some withdrawal was paid.
func (all settlements) assetsPaid() int {
	paid := map[chain.AssetNumber]bool{}
	for _, withdrawals := range all {
		for i := range withdrawals {
			if withdrawals[i].paid {
				paid[withdrawals[i].asset] = true
			}
		}
	}
	return len(paid)
}
