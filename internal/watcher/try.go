package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
)

// This file lets users read an application's storage under the kernel, and try a call without making it.

// mostPayments bounds the balances that an answer lists.
const mostPayments = 100

// briefSteps are enough for most calls, and take a few milliseconds. A trial gets them in its
// caller's own turn at the port, so nobody can keep others' trials waiting by asking for many.
const briefSteps = 1 << 18

// longTrials run one at a time in the whole process, so they can take only one core from the executor.
var longTrials daemon.Rota

// deployed is an application in a view that holds all that was saved when a request began.
type deployed struct {
	apps.App
	view
	id     chain.AppID
	number uint32
}

// numberOf asks the ledger, since the kernel knows no ids.
func (w watcher) numberOf(ctx context.Context, id chain.AppID) (uint32, error) {
	said, err := askAside(ctx, func(ctx context.Context) (*api.ApplicationResponse, error) { return w.feeds.Application(ctx, id) })
	if err != nil {
		return 0, errBusy()
	} else if said.Application == nil {
		return 0, connect.NewError(connect.CodeNotFound, fmt.Errorf("no application %s is deployed on this chain, as of block %d", id, said.Height))
	}
	return said.Application.Number, nil
}

func (w watcher) findApplication(ctx context.Context, id string) (d deployed, err error) {
	if err := d.id.UnmarshalText([]byte(id)); err != nil {
		return d, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("app: %w", err))
	}
	if d.number, err = w.numberOf(ctx, d.id); err != nil {
		return d, err
	}
	if d.view, err = w.newestView(ctx); err != nil {
		return d, err
	}
	var found bool
	if d.applications.memory != nil {
		d.App, found = apps.Find(d.applications.memory, d.number)
	}
	if !found {
		return d, connect.NewError(connect.CodeUnavailable, errors.New("has yet to execute the application's deployment"))
	}
	return d, nil
}

func askAside[T any](ctx context.Context, ask func(context.Context) (T, error)) (answer T, err error) {
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		answer, err = ask(ctx)
		return err
	})
	return answer, err
}

// readStorage is Read for one of the kernel's applications.
func (w watcher) readStorage(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	if err := checkStretch(r, appabi.StorageSize); err != nil {
		return nil, err
	}
	d, err := w.findApplication(ctx, r.App)
	if err != nil {
		return nil, err
	}
	answer := &api.ReadResponse{Data: make([]byte, r.Length), Height: d.height, Holds: d.Cents, FreeCells: d.Room}
	d.ReadStorage(uint64(r.Offset), answer.Data)
	for asset, units := range d.Holdings {
		if denomination, err := w.denomination(ctx, d.view, asset); err != nil {
			return nil, err
		} else if denomination != nil {
			answer.Holdings = append(answer.Holdings, &api.Holding{Asset: denomination, Units: units})
		}
	}
	return answer, nil
}

// Try implements api.WatcherHandler.
func (w watcher) Try(ctx context.Context, r *api.TryRequest) (*api.TryResponse, error) {
	switch {
	case w.buys():
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("a provider tries no calls, since its quotes must not wait; ask a watcher"))
	case r.Chain != w.chain.String():
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("watches chain %s; pass the ledger's chain as chain", w.chain))
	case r.From >= abi.MaxAccounts || len(r.Data) > abi.MaxData:
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("an account's index is less than %d, and a call has up to %d bytes of data", abi.MaxAccounts, abi.MaxData))
	}
	d, err := w.findApplication(ctx, r.App)
	if err != nil {
		return nil, err
	}
	call := chain.Call{App: d.id, Allowance: r.Allowance, Argument: r.Argument, Data: string(r.Data)}
	daemon.Dear(ctx)
	s, err := w.settingOf(ctx, d.view, r, &call)
	if err != nil {
		return nil, err
	}
	most := d.open.terms.Constants.BlockSteps
	if r.Allowance == 0 {
		call.Allowance = uint32(most)
	}
	if least := call.LeastAllowance(); uint64(call.Allowance) < least || uint64(call.Allowance) > most {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("this call's allowance must be from %d to %d", least, most))
	}
	trial, err := d.try(ctx, call, s)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("cannot try the call just now: %w", err))
	}
	answer := tryResponse(d, call, trial)
	for _, b := range trial.Balances[:min(len(trial.Balances), mostPayments)] {
		p := &api.Payment{Account: uint32(b.Account)}
		if p.Asset, err = w.denomination(ctx, d.view, s.assetOf(d.view, b.Account)); err != nil {
			return nil, err
		}
		p.Received, p.ReceivedUnits = p.Asset.Split(less(b.After, b.Before))
		p.Sent, p.SentUnits = p.Asset.Split(less(b.Before, b.After))
		answer.Payments = append(answer.Payments, p)
	}
	return answer, nil
}

// try joins the queue of long trials only with a call that takes more than briefSteps.
func (d deployed) try(ctx context.Context, call chain.Call, s setting) (trial apps.Trial, err error) {
	// The copy has all the room that it wants, so that the answer can say how much the call needs.
	messages := slices.Concat(s.opens, []chain.Message{
		chain.BlockMessage(d.height+1, s.accounts, time.Now().UnixMilli()), chain.RoomMessage(d.number, abi.HeapCells),
	}, call.MessagesAmong(s.Parties, d.number))
	err = daemon.Compute(ctx, func() error {
		trial, err = apps.TryWithin(d.applications.memory, messages, briefSteps)
		return err
	})
	if err == nil {
		return trial, nil
	}
	return askAside(ctx, func(ctx context.Context) (apps.Trial, error) {
		err = longTrials.Do(ctx, func() error {
			trial, err = apps.Try(d.applications.memory, messages)
			return err
		})
		return trial, err
	})
}

func tryResponse(d deployed, call chain.Call, trial apps.Trial) *api.TryResponse {
	answer := &api.TryResponse{
		Height: d.height, Accepted: trial.Status == abi.Accepted, Result: trial.Result, Report: reportOf(trial.Outcome),
		Allowance: call.LeastAllowance() - abi.CallFuel + trial.Fuel, Cells: trial.Cells, CellsToBuy: less(trial.Cells, d.Room),
		MorePayments: len(trial.Balances) > mostPayments,
	}
	if !answer.Accepted {
		answer.Rejection, _ = api.Rejection(uint32(trial.Status))
	}
	return answer
}
