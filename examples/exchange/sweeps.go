package main

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// This file records the money that moves without a credit, which a balance cannot tell from a deposit.
// Each record has a cursor, and counts just while the ledger has that block. So a restore needs no change to them.

// sweep is a move whose money was credited before it.
type sweep struct {
	To      string
	Ordered string `json:",omitempty"` // This is the cursor of a withdrawal, whose money arrives later.
	Arrived string `json:",omitempty"`
	Amount  uint64 // So much arrived.
}

var arrivesAtOnce = map[api.EventKind]bool{
	api.EventKind_EVENT_KIND_PAYMENT: true, api.EventKind_EVENT_KIND_DEPOSIT: true, api.EventKind_EVENT_KIND_TRANSFER: true,
}

// noteSweep records what an event of an address says of a sweep. Either end's feed will do, since the other may have a gap there.
func (x *exchange) noteSweep(s *statement, address chain.Key, e *api.Event, own []chain.Key) {
	if address != x.Shared && (e.SentValue().Units > 0 || e.LedgerOutValue().Units > 0) && !slices.Contains(s.Spent, e.Resume) {
		s.Spent, x.changed = append(s.Spent, e.Resume), true
	}
	var sender chain.Key
	ours := sender.UnmarshalText([]byte(e.Move.GetSender())) == nil && slices.Contains(own, sender)
	w := x.Sweeps[e.Move.GetId()]
	switch uncredited := e.ReceivedValue().Units - e.CreditValue(address, own...).Units; {
	case !ours:
		return
	case uncredited > 0 && e.Move.To == address.String():
		w.Arrived, w.Amount = e.Resume, uncredited
	case arrivesAtOnce[e.Kind] && e.SentValue().Units > 0 && (e.Verdict == nil || e.Verdict.Accepted): // A deposit is sent even if it is then refunded.
		w.Arrived, w.Amount = e.Resume, e.SentValue().Units
	case e.Kind == api.EventKind_EVENT_KIND_WITHDRAWAL && e.Verdict.GetAccepted() && e.Move.Value().Asset.ID == x.Asset.ID:
		w.Ordered = e.Resume
	default:
		return
	}
	w.To = e.Move.To
	x.Sweeps[e.Move.Id], x.changed = w, true
}

var errSpent = errors.New("money has left its address, so that takes a watcher with no gap, or a person")

// checkUnspent fails if money has left an address in the ledger's present history.
func (x *exchange) checkUnspent(ctx context.Context, s *statement) error {
	for _, cursor := range s.Spent {
		if spent, err := x.stands(ctx, cursor); err != nil {
			return err
		} else if spent {
			return errSpent
		}
	}
	if s.Swept {
		return errSpent
	}
	return nil
}

// sweptInto adds up what the exchange's other addresses have sent to one.
func (x *exchange) sweptInto(ctx context.Context, address chain.Key) (sum uint64, _ error) {
	to := address.String()
	for id, w := range x.Sweeps {
		if w.To != to {
			continue
		}
		arrived, err := x.stands(ctx, w.Arrived)
		if err != nil {
			return 0, err
		} else if arrived {
			sum += w.Amount
			continue
		}
		if ordered, err := x.stands(ctx, w.Ordered); err != nil {
			return 0, err
		} else if ordered {
			return 0, errors.New("the sweep " + id + " may have reached its address within the gap, so that takes a watcher with no gap, or a person")
		}
	}
	return sum, nil
}

// hasUnlistedSweeps reports whether the books know that money left an address, and not where it went.
func (x *exchange) hasUnlistedSweeps() bool {
	return slices.ContainsFunc(x.sweepers(), func(address chain.Key) bool { return x.Statements[address] != nil && x.Statements[address].Swept })
}

// stands reports whether the ledger has a cursor's block. It has had what it has pruned.
func (x *exchange) stands(ctx context.Context, cursor string) (bool, error) {
	if cursor == "" {
		return false, nil
	}
	_, err := x.ledger.History(ctx, cursor)
	if errors.Is(err, client.ErrUndone) {
		return false, nil
	} else if err != nil && !errors.Is(err, client.ErrPruned) {
		return false, err
	}
	return true, nil
}
