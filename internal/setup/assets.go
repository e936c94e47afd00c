package setup

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// addAssets lists the plan's assets, with the treasury as their issuer. The treasury and any faucet
// get as many whole units of each as they have dollars, as far as that leaves most of the supply to be minted.
func (p Plan) addAssets(f *Founding, treasury, faucet chain.Key) {
	for i, listing := range p.Assets {
		listing.Issuer = treasury
		number, funds := chain.AssetNumber(i+1), likeDollars(p.Funds, listing.Decimals)
		f.Assets = append(f.Assets, listing)
		f.Purses = append(f.Purses, genesis.Account{Key: treasury, Asset: number, Ledger: funds, Kestrel: funds})
		if p.Faucet > 0 {
			f.Purses = append(f.Purses, genesis.Account{Key: faucet, Asset: number, Ledger: likeDollars(p.Faucet, listing.Decimals)})
		}
	}
}

// likeDollars stops at 4 x 10^15 units, which is a ninth of chain.MaxSupply.
func likeDollars(cents uint64, decimals uint8) uint64 {
	const most = 4e15
	units := min(cents/100, most)
	for range decimals {
		units = min(10*units, most)
	}
	return units
}
