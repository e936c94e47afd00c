package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// AssetTable is the asset of each account. It is empty if the genesis lists none.
func (g *Genesis) AssetTable() (assets []chain.AssetNumber) {
	if len(g.Assets) > 0 {
		for _, a := range g.Accounts {
			assets = append(assets, a.Asset)
		}
	}
	return assets
}

func (g *Genesis) checkAssets() error {
	switch hasIssuer := g.Issuer != (chain.Key{}); {
	case len(g.Assets) > 0 && !g.Constants.Kernel():
		return errors.New("only a chain with the kernel has other assets than dollars")
	case len(g.Assets) >= abi.MaxAssets:
		return fmt.Errorf("%d assets, but there is room for %d beside dollars", len(g.Assets), abi.MaxAssets-1)
	case hasIssuer && !g.Constants.Has(chain.Assets):
		return errors.New("dollars can have an issuer only from rules 5 on")
	case hasIssuer && g.Issuer.SmallOrder():
		return fmt.Errorf("anyone can sign for the issuer's key, %s", g.Issuer)
	}
	for i, l := range g.Assets {
		if err := l.Validate(); err != nil {
			return fmt.Errorf("asset %d: %w", i+1, err)
		}
		if slices.ContainsFunc(g.Assets[:i], func(earlier chain.Listing) bool { return earlier.Symbol == l.Symbol }) {
			return fmt.Errorf("the symbol %s is listed twice", l.Symbol)
		}
	}
	return g.checkPurses()
}

// checkPurses leaves it to the ledger, which has an index of the keys, to find a purse whose key has no dollar account.
func (g *Genesis) checkPurses() error {
	supplies := make([]uint64, 1+len(g.Assets))
	for i, a := range g.Accounts {
		if a.Asset == 0 {
			continue
		}
		if int(a.Asset) > len(g.Assets) {
			return fmt.Errorf("account %d is of asset %d, which is not listed", i, a.Asset)
		}
		if supplies[a.Asset] += a.Ledger + a.Kestrel; max(a.Ledger, a.Kestrel, supplies[a.Asset]) > chain.MaxSupply {
			return fmt.Errorf("there would be more than 2^55 of the smallest units of %s", g.Assets[a.Asset-1].Symbol)
		}
	}
	return nil
}
