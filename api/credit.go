package api

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Credit is the new cents that an event of an account's feed brought it from somebody else, and so what to credit to a customer.
// Received also counts the account's own money as it comes back, and what repays it for a withdrawal that it bought.
// Name your other deposit addresses as own, so that what you sweep from them is not credited again.
// It is 0 for an event of another asset.
func (e *Event) Credit(account chain.Key, own ...chain.Key) uint64 {
	return e.CreditValue(account, own...).Sum().Cents()
}

// CreditValue is Credit for the feed of any asset.
func (e *Event) CreditValue(account chain.Key, own ...chain.Key) chain.Amount {
	received := e.ReceivedValue()
	if e.AppCall.GetOwnCall() != "" {
		return received.Asset.Of(0)
	}
	if received.Units == 0 || e.Kind == EventKind_EVENT_KIND_ADJUSTMENT {
		return received
	}
	var sender chain.Key
	fromAnother := sender.UnmarshalText([]byte(e.Move.GetSender())) == nil && sender != account && !slices.Contains(own, sender)
	repaid := e.Kind == EventKind_EVENT_KIND_PAYOUT && e.Move.GetWithdrawal().GetSale() != nil
	if !fromAnother || e.Move.GetTo() != account.String() || repaid {
		return received.Asset.Of(0)
	}
	return received
}
