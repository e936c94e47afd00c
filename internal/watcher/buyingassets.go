package watcher

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// A provider buys another asset only if its operator has named it, and only with its own purse of that asset. Each has a book of its own.

// purseBook is the book of one of a provider's purses.
type purseBook struct {
	*market.Book
	asset chain.Denomination
}

// purseFunds is what a view shows of one.
type purseFunds struct {
	market.Funds
	stated  market.Funds
	account chain.Account
	asset   chain.Denomination
}

// notePurses takes the ledger's word on all the provider's purses, as lookAtFunds does on its dollars.
// It keeps those that it does not buy with too, since an earlier process may have bought with them.
func (s *session) notePurses(answer *api.AccountResponse) {
	accounts := []chain.Account{s.book.Account}
	for _, purse := range answer.Purses {
		asset, account := purse.Asset.Chain(), chain.Account(purse.Index)
		if s.purses[asset.ID].Book == nil {
			s.purses[asset.ID] = purseBook{market.NewBook(account), asset}
		}
		s.purses[asset.ID].State(answer.Height, purse.Units, purse.ExposureUnits)
		accounts = append(accounts, account)
	}
	s.accounts.Store(&accounts)
}

func (s *session) purseFunds() map[chain.AssetID]purseFunds {
	funds := make(map[chain.AssetID]purseFunds, len(s.purses))
	for id, b := range s.purses {
		funds[id] = purseFunds{b.Funds, b.Stated, b.Account, b.asset}
	}
	return funds
}

// desk is what a provider buys one asset with.
type desk struct {
	market.Policy
	market.Funds
	number chain.AssetNumber
}

// deskFor says why not, if it cannot buy an asset for any reason that is that asset's own.
func (p *process) deskFor(v view, asset chain.AssetID) (desk, error) {
	if asset.IsZero() {
		return desk{Policy: p.policy, Funds: v.Funds}, nil
	}
	offer, offered := p.offers[asset]
	purse := v.purses[asset]
	number := v.balances.assetOf(purse.account)
	switch _, known := v.books[number]; {
	case !offered:
		return desk{}, errors.New("its operator has not named that asset")
	case purse.asset.ID != asset || number == 0:
		return desk{}, errors.New("it has no purse of that asset")
	case !known:
		return desk{}, errors.New("it has yet to see that asset's escrow in a block")
	case v.shortAssets[number] > 0:
		return desk{}, fmt.Errorf("%w, by %s", errUncovered, purse.asset.Format(v.shortAssets[number]))
	}
	policy, err := offer.Under(p.policy, purse.asset)
	if err != nil {
		return desk{}, fmt.Errorf("its setting for that asset is wrong: %w", err)
	}
	return desk{policy, purse.Funds, number}, nil
}

// describeDesks lists the assets that its operator has named, by their ids.
func (p *process) describeDesks(v view) (all []*api.AssetBook) {
	for _, id := range slices.SortedFunc(maps.Keys(p.offers), func(a, b chain.AssetID) int { return slices.Compare(a[:], b[:]) }) {
		purse := v.purses[id]
		d, err := p.deskFor(v, id)
		book := &api.AssetBook{
			Asset:   &api.Denomination{Id: id.String(), Symbol: purse.asset.Symbol, Decimals: uint32(purse.asset.Decimals)},
			FlatFee: d.Fees.Flat, MaxWithdrawal: d.MaxWithdrawal, Balance: purse.stated.Balance, Exposure: purse.stated.Exposure,
		}
		if err != nil {
			book.Why = notBuying(err)
		}
		all = append(all, book)
	}
	return all
}
