package setup

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// addAssets lists the plan's assets, with the treasury as their issuer. The treasury, the providers and any faucet
// get as many whole units of each as they have dollars, as far as that leaves half of the supply to be minted.
func (p Plan) addAssets(f *Founding, l *Layout, keys Brought, faucet chain.Key) {
	treasury := keys.Treasury
	for i, listing := range p.Assets {
		listing.Issuer = treasury
		number, funds := chain.AssetNumber(i+1), likeDollars(p.Funds, listing.Decimals)
		f.Assets = append(f.Assets, listing)
		f.Purses = append(f.Purses, genesis.Account{Key: treasury, Asset: number, Ledger: funds, Kestrel: funds})
		l.ProviderAssets = append(l.ProviderAssets, listing.ID().String())
		for _, key := range keys.Providers {
			capital := min(likeDollars(p.Capital, listing.Decimals), mostUnits/uint64(len(keys.Providers)))
			f.Purses = append(f.Purses, genesis.Account{Key: key, Asset: number, Ledger: capital})
		}
		if p.Faucet > 0 {
			f.Purses = append(f.Purses, genesis.Account{Key: faucet, Asset: number, Ledger: likeDollars(p.Faucet, listing.Decimals)})
		}
	}
}

// mostUnits is a ninth of chain.MaxSupply.
const mostUnits = 4e15

func likeDollars(cents uint64, decimals uint8) uint64 {
	units := min(cents/100, mostUnits)
	for range decimals {
		units = min(10*units, mostUnits)
	}
	return units
}
