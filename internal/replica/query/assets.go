package query

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Assets implements api.LedgerHandler.
func (q *Service) Assets(ctx context.Context, request *api.AssetsRequest) (*api.AssetsResponse, error) {
	if request.Asset == "" {
		daemon.Dear(ctx)
	}
	answer := new(api.AssetsResponse)
	return answer, q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height, answer.Serial = l.Height(), l.AssetSerial()
		now := q.forecast(l)
		if request.Asset == "" {
			for number := range chain.AssetNumber(l.Assets()) {
				answer.Assets = append(answer.Assets, describeAsset(l, now, l.AssetAt(number)))
			}
		} else if asset, err := FindAsset(l, request.Asset); err == nil {
			answer.Assets = []*api.Asset{describeAsset(l, now, asset)}
		}
	})
}

func describeAsset(l *ledger.Ledger, now forecast.View, a ledger.Asset) *api.Asset {
	books := l.Books(a.Number)
	described := &api.Asset{
		Denomination: api.NewDenomination(a.Denomination), Number: uint32(a.Number), Listed: a.Listed, Minting: l.Height()+1 >= a.MintsFrom,
		Supply: books.Supply, Escrow: books.Escrow, Debts: books.Debts, Lacking: l.LackingOf(a.Number), Alarm: now.In(a.ID).Alarm(),
	}
	if a.IsDollars() {
		described.Denomination = &api.Denomination{Symbol: a.Name(), Decimals: uint32(a.Places())}
	} else {
		described.FirstIssuer = a.FirstIssuer.String()
	}
	if a.Issuer != (chain.Key{}) {
		described.Issuer = a.Issuer.String()
	}
	if !described.Minting && a.MintsFrom != ledger.Stopped {
		described.MintsFrom = a.MintsFrom
	}
	return described
}

// issuerNotices are in every status, since a notice helps only those who see it.
func issuerNotices(l *ledger.Ledger) (notices []string) {
	for number := range chain.AssetNumber(l.Assets()) {
		if a := l.AssetAt(number); a.MintsFrom != ledger.Stopped && a.MintsFrom > l.Height()+1 {
			notices = append(notices, fmt.Sprintf("%s may mint %s after %s.", a.Issuer, a.Name(), phrase.Blocks(a.MintsFrom-l.Height()-1, l.Constants().BlockTime)))
		}
	}
	return notices
}

// FindAsset takes a request's id or symbol, which is empty for dollars.
func FindAsset(l *ledger.Ledger, name string) (ledger.Asset, error) {
	var id chain.AssetID
	asset, listed := l.Asset(id)
	if name != "" && id.UnmarshalText([]byte(name)) == nil {
		asset, listed = l.Asset(id)
	} else if name != "" {
		asset, listed = l.AssetNamed(name)
	}
	if !listed {
		return asset, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("no asset %.64q is listed on this chain, as of block %d", name, l.Height()))
	}
	return asset, nil
}

// readAsset is Reads.Read for a request that names an asset. It does not call read if that is not listed.
func (q *Service) readAsset(ctx context.Context, name string, read func(*ledger.Ledger, ledger.Asset)) (unlisted error) {
	err := q.Reads.Read(ctx, func(l *ledger.Ledger) {
		var asset ledger.Asset
		if asset, unlisted = FindAsset(l, name); unlisted == nil {
			read(l, asset)
		}
	})
	if err != nil {
		return err
	}
	return unlisted
}

// AmountOf makes a sum fit to show. It reports false if its asset is not listed, which that of a saved move always is.
func (q *Service) AmountOf(sum chain.Sum) (_ chain.Amount, listed bool) {
	if sum.Asset.IsZero() {
		return chain.Amount{Units: sum.Units}, true
	}
	var asset ledger.Asset
	if q.Applied.Look(func(l *ledger.Ledger) { asset, listed = l.Asset(sum.Asset) }); !listed {
		asset.Denomination = chain.Denomination{ID: sum.Asset, Symbol: "UNKNOWN"}
	}
	return asset.Of(sum.Units), listed
}

func (q *Service) amountOf(sum chain.Sum) chain.Amount {
	amount, _ := q.AmountOf(sum)
	return amount
}

// payoutTo describes money that goes to an account, and so is of that account's asset.
func (q *Service) payoutTo(index chain.Account, units uint64) (p *api.Payout) {
	q.Applied.Look(func(l *ledger.Ledger) {
		account := l.AccountAt(index)
		p = api.NewPayout(account.Key, l.AssetAt(account.Asset).Of(units))
	})
	return p
}

// Account implements api.LedgerHandler.
func (q *Service) Account(ctx context.Context, request *api.AccountRequest) (*api.AccountResponse, error) {
	_, byIndex := request.By.(*api.AccountRequest_Index)
	key, err := ParseKey(request.GetKey())
	if err != nil && !byIndex {
		return nil, err
	}
	answer := new(api.AccountResponse)
	return answer, q.readAsset(ctx, request.Asset, func(l *ledger.Ledger, asset ledger.Asset) {
		answer.Height, answer.Asset = l.Height(), api.NewDenomination(asset.Denomination)
		if byIndex && int(request.GetIndex()) >= l.Accounts() {
			return
		} else if byIndex {
			a := l.AccountAt(chain.Account(request.GetIndex()))
			key, asset = a.Key, l.AssetAt(a.Asset)
		}
		answer.Account = describeAccount(l, key, asset.Number)
		for number := chain.AssetNumber(1); request.Purses && int(number) < l.Assets(); number++ {
			if purse := describeAccount(l, key, number); purse != nil {
				answer.Purses = append(answer.Purses, purse)
			}
		}
	})
}

// describeAccount is nil if the key has no account of the asset.
func describeAccount(l *ledger.Ledger, key chain.Key, asset chain.AssetNumber) *api.Account {
	a, ok := l.Purse(key, asset)
	if !ok {
		return nil
	}
	account := &api.Account{Key: key.String(), Index: uint32(a.Index), FreeWithdrawal: !a.Withdrew, Asset: api.NewDenomination(l.AssetAt(asset).Denomination)}
	account.Exposure, account.ExposureUnits = account.Asset.Split(l.Exposure(a.Index))
	if account.Balance, account.Units = account.Asset.Split(a.Balance); asset != 0 {
		return account
	}
	unbonding := l.Unbonding(a.Index)
	account.Unbonding, account.UnbondingDue = unbonding.Amount, unbonding.Due
	if seat, ok := l.Seat(key); ok {
		account.Seat = describeSeat(l, seat)
	}
	return account
}
