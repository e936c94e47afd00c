package watcher

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// setting is what the ledger would make of a call's keys and assets.
type setting struct {
	chain.Parties
	accounts int             // how many there would be
	opens    []chain.Message // for a payee whose purse the call would open
}

// settingOf gives a call its limit and its payee, and finds their accounts.
func (w watcher) settingOf(ctx context.Context, v view, r *api.TryRequest, call *chain.Call) (s setting, err error) {
	s.From, s.Payer = chain.Account(r.From), chain.Account(r.From)
	if err := w.findPayer(ctx, v, r, call, &s); err != nil {
		return s, err
	}
	var payee *api.Account
	var payeeAsset chain.AssetNumber
	if r.Payee != "" {
		if err := call.Payee.Key.UnmarshalText([]byte(r.Payee)); err != nil {
			return s, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("payee: %w", err))
		}
		if payeeAsset, call.Payee.Asset, err = w.findAsset(ctx, v, r.PayeeAsset); err != nil {
			return s, err
		}
		if payee, err = w.lookUpAccount(ctx, call.Payee); err != nil {
			return s, errBusy()
		}
	}
	status, err := askAside(ctx, w.feeds.Status)
	if err != nil {
		return s, errBusy()
	}
	s.accounts, s.Payee = int(status.Accounts), chain.Account(payee.GetIndex())
	if call.HasPayee() && payee == nil {
		s.accounts, s.Payee = s.accounts+1, chain.Account(s.accounts)
	}
	if payeeAsset != v.balances.assetOf(s.Payee) && call.HasPayee() {
		s.opens = []chain.Message{chain.OpenMessage(s.Payee, payeeAsset)}
	}
	return s, nil
}

func (w watcher) findPayer(ctx context.Context, v view, r *api.TryRequest, call *chain.Call, s *setting) error {
	_, asset, err := w.findAsset(ctx, v, r.Asset)
	switch {
	case err != nil:
		return err
	case v.balances.assetOf(s.From) != 0:
		return connect.NewError(connect.CodeInvalidArgument, errors.New("from is a purse; give the caller's dollar account, and name the limit's asset"))
	case asset.IsZero() && r.LimitUnits != 0, !asset.IsZero() && r.Limit != 0:
		return connect.NewError(connect.CodeInvalidArgument, errors.New("a limit in dollars goes in limit, and one of another asset in limit_units"))
	case asset.IsZero():
		call.Limit = r.Limit
		return nil
	}
	call.InAsset = chain.Sum{Asset: asset, Units: r.LimitUnits}
	caller, err := askAside(ctx, func(ctx context.Context) (*api.AccountResponse, error) { return w.feeds.AccountAt(ctx, s.From) })
	if err != nil {
		return errBusy()
	}
	var purse *api.Account
	if holder := (chain.Holder{Asset: asset}); holder.Key.UnmarshalText([]byte(caller.Account.GetKey())) == nil {
		purse, err = w.lookUpAccount(ctx, holder)
	}
	switch {
	case err != nil:
		return errBusy()
	case purse == nil:
		return connect.NewError(connect.CodeInvalidArgument, errors.New("the caller has no purse of that asset"))
	}
	s.Payer = chain.Account(purse.Index)
	return nil
}

// assetOf is an account's asset in the copy on which the call is tried.
func (s setting) assetOf(v view, account chain.Account) chain.AssetNumber {
	if len(s.opens) > 0 && account == s.Payee {
		return chain.AssetNumber(s.opens[0].Amount)
	}
	return v.balances.assetOf(account)
}
