package watcher

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// An application has a feed too, which lists the calls in which it emitted events. Each such call is kept as a change to an account
// that stands for the application, so it is stored, mended and found as an adjustment is. The events are with the call's result.

// firstAppAccount is beyond every real account, every result's, and every entry of their lists.
const firstAppAccount = 1 << 30

func appAccount(number uint32) chain.Account { return firstAppAccount + chain.Account(number) }

func isAppAccount(a chain.Account) bool { return a-firstAppAccount <= abi.MaxApplications }

// noteEmission keeps the caller's account in place of a gain.
func (e *epoch) noteEmission(turn uint32, call chain.Message) {
	e.changes = append(e.changes, change{account: appAccount(call.App()), turn: turn, app: uint16(call.App()), Delta: tracer.Delta{Gain: uint64(call.From)}})
}

// feedOwner is whose feed a request asks for.
type feedOwner struct {
	key   chain.Key // The ledger's feed of this key gives a page its bounds.
	isApp bool
}

func ownerOf(r *api.FeedRequest) (feedOwner, error) {
	var key chain.Key
	var app chain.AppID
	switch {
	case r.App == "":
		if err := key.UnmarshalText([]byte(r.Key)); err != nil {
			return feedOwner{}, fmt.Errorf("key: %w", err)
		}
		return feedOwner{key: key}, nil
	case r.Key != "":
		return feedOwner{}, errors.New("name a key or an application, and not both")
	case r.Asset != "":
		return feedOwner{}, errors.New("an application's feed has no money, and so no asset")
	}
	if err := app.UnmarshalText([]byte(r.App)); err != nil {
		return feedOwner{}, fmt.Errorf("app: %w", err)
	}
	return feedOwner{key: chain.Key(app), isApp: true}, nil
}

// accountOf reports false for a key that has no account of the asset.
func (w watcher) accountOf(ctx context.Context, owner feedOwner, asset chain.AssetID) (_ chain.Account, exists bool, _ error) {
	if owner.isApp {
		number, err := w.numberOf(ctx, chain.AppID(owner.key))
		return appAccount(number), err == nil, err
	}
	holder, err := w.lookUpAccount(ctx, chain.Holder{Key: owner.key, Asset: asset})
	if err != nil {
		return 0, false, errBusy()
	}
	return chain.Account(holder.GetIndex()), holder != nil, nil
}

// describeCalls names the application behind each adjustment and emission, whose numbers it is given. It adds the events of those
// emissions and of the account's own calls. A stranger whom a call paid is shown none, so no application can write in his feed.
func (w watcher) describeCalls(ctx context.Context, v view, events []*api.Event, numbers map[*api.Event]uint16) (err error) {
	for _, e := range events {
		if e.AppCall != nil {
			e.AppCall.Message.Chain = w.chain.String()
			e.AppCall.App, err = w.idOf(ctx, v, numbers[e])
		} else if m := e.Move; m.PlainKind() == chain.KindCall.String() && m.App != "" && e.Verdict.GetAccepted() {
			e.AppCall = &api.AppCall{App: m.App, Message: m.Message.Place()} // Watchers must agree, whichever release their replicas run.
		}
		if err == nil && e.AppCall != nil && e.Kind != api.EventKind_EVENT_KIND_ADJUSTMENT {
			err = w.addEmitted(ctx, v, e.AppCall)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w watcher) addEmitted(ctx context.Context, v view, call *api.AppCall) error {
	_, report, err := w.outcomeOf(ctx, v, call.Message)
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeDataLoss {
		call.EventsLost = true
	} else if err != nil {
		return err
	}
	call.Events = report.GetEvents()
	return daemon.Yield(ctx)
}

// idOf asks the ledger, since the kernel knows no ids.
func (w watcher) idOf(ctx context.Context, v view, number uint16) (string, error) {
	if id, known := v.ends.apps.Get(uint64(number)); known {
		return id, nil
	}
	said, err := askAside(ctx, func(ctx context.Context) (*api.ApplicationResponse, error) {
		return w.feeds.ApplicationAt(ctx, uint32(number))
	})
	if err != nil || said.Application == nil {
		return "", errBusy()
	}
	v.ends.apps.Add(uint64(number), said.Application.Id)
	return said.Application.Id, nil
}
