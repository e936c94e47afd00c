package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"maps"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// pay saves the debit and the order together, before anything is signed. An order is applied at most once.
func (x *exchange) pay(ctx context.Context, id string, r request) error {
	debtor := x.debtorOf(id, r.Customer)
	if x.Doubted[id] {
		return x.recheck(ctx, id, debtor)
	}
	order, ordered := x.Orders[id]
	credited, debited := x.Credited[r.Customer], x.Debited[r.Customer]
	if x.Paid[id] || !ordered && (debited > credited || r.Amount > credited-debited) {
		return nil
	}
	if !ordered {
		// The payer bears the price of a new account, so a customer could drain the exchange a cent at a time.
		payee, err := x.ledger.Purse(ctx, r.To, x.Asset.ID)
		if err != nil || payee.Account == nil {
			return cmp.Or(err, error(chain.UnknownAccount))
		}
		if order, err = x.ledger.Prepare(ctx, x.payer, chain.WithSum(chain.Pay{To: r.To}, x.Asset.Of(r.Amount).Sum())); err != nil {
			return err
		}
		if err := x.creditsStand(ctx, r.Customer); err != nil {
			return err
		}
		order.Reference = chain.HashReference(x.payer, x.Name+id) // A second restore may bring back a payment that the first had undone.
		x.Orders[id], x.Debtor[id], x.Debited[r.Customer] = order, r.Customer, debited+r.Amount
		x.save()
	}
	receipt, err := x.ledger.SendOrderWith(ctx, x.signer, order, func(ctx context.Context, signed chain.Envelope) (chain.Receipt, error) {
		return x.deliver(ctx, signed, debtor)
	})
	if errors.Is(err, chain.Expired) { // No other answer makes a new order safe.
		x.giveBack(id, debtor)
	} else if errors.Is(err, chain.ReferenceTaken) { // An order that was given back has paid it after all.
		err = cmp.Or(x.debitReturned(ctx, 0), err)
	}
	if err != nil {
		return err
	}
	return x.notePaid(ctx, id, receipt.ID)
}

// debtorOf is the customer who was debited for an order, who may be "". Older books name none, and it is then the one who asks.
func (x *exchange) debtorOf(id, asker string) string {
	if debtor, named := x.Debtor[id]; named {
		return debtor
	}
	return asker
}

var errUncovered = errors.New("a restore has undone the deposit that was to pay for it")

// deliver checks the credits after the order is signed. The signature is good only in the history of the block that it names, so no later restore can slip in.
func (x *exchange) deliver(ctx context.Context, signed chain.Envelope, debtor string) (chain.Receipt, error) {
	if err := x.creditsStand(ctx, debtor); err != nil {
		return chain.Receipt{}, err
	}
	if x.Debited[debtor] > x.Credited[debtor] && signed.Conditions.SeenHeight < signed.Expiry {
		return chain.Receipt{}, errUncovered
	}
	return x.ledger.Deliver(ctx, signed)
}

// creditsStand fails unless the ledger has all that a customer is credited with. A feed says so too, but only while its watcher answers.
func (x *exchange) creditsStand(ctx context.Context, customer string) error {
	for _, cursor := range []string{x.SharedCursor, x.Cursor[customer]} {
		if _, err := x.ledger.History(ctx, cursor); err != nil && !errors.Is(err, client.ErrPruned) {
			return err
		}
	}
	return nil
}

// due adds to the requests each open order whose own has been dropped. Its customer has been debited, so it must be paid or given back.
func (x *exchange) due(wanted map[string]request) map[string]request {
	due := map[string]request{}
	for id, customer := range x.Debtor {
		if !x.Paid[id] || x.Doubted[id] {
			due[id] = request{Customer: customer}
		}
	}
	maps.Copy(due, wanted)
	return due
}

// watchLedger moves Seen to the newest block. If a restore has undone the last, it doubts each order that may have been paid since, and each dropped address.
func (x *exchange) watchLedger(ctx context.Context) error {
	var standing uint64
	now, err := x.ledger.History(ctx, x.Seen)
	switch undone, restored := errors.AsType[*client.UndoneError](err); {
	case restored:
		log.Printf("the ledger has been restored to block %d or a later one", undone.Height)
		standing = undone.Height
	case errors.Is(err, client.ErrPruned):
		x.Seen = ""
		return x.watchLedger(ctx)
	case err != nil:
		return err
	case x.Seen != "":
		x.Seen = now
		return nil
	}
	if err := x.debitReturned(ctx, standing); err != nil {
		return err
	}
	for id, order := range x.Orders {
		if order.Expiry > standing {
			x.Doubted[id] = true
		}
	}
	for _, s := range x.Statements {
		s.Resting = false
	}
	x.Seen = now
	x.save()
	return nil
}

// notePaid marks an order as paid if its move lies at or below Seen, so that no restore can undo it unnoticed.
func (x *exchange) notePaid(ctx context.Context, id string, move chain.MoveID) error {
	if err := x.watchLedger(ctx); err != nil {
		return err
	}
	found, err := x.ledger.Move(ctx, move)
	if err != nil || found.Move == nil || found.Move.Saved.GetHeight() > api.PositionOf(x.Seen).Height {
		return err
	}
	if order := x.Orders[id]; order.ID() != move { // An earlier order for the same withdrawal has paid it.
		order.Expiry, order.Salt = found.Move.Expiry, found.Move.Salt
		x.Orders[id] = order
	}
	x.Paid[id] = true
	x.save()
	return nil
}

// recheck looks an order up after a restore. It leaves in doubt only one that must not be sent yet.
func (x *exchange) recheck(ctx context.Context, id, debtor string) error {
	order := x.Orders[id]
	found, err := x.ledger.FindOrder(ctx, order)
	if found.GetMove() != nil || errors.Is(err, client.ErrPruned) { // What may have been paid is never ordered again.
		delete(x.Doubted, id)
		return nil
	} else if err != nil {
		return err
	}
	status, err := x.ledger.Status(ctx)
	if err != nil {
		return err
	}
	if x.Paid[id] {
		log.Printf("a restore has undone the payment of %s", id)
		x.Paid[id] = false
		x.save()
	}
	switch {
	case order.Conditions.SeenHash != chain.Hash{} && order.Expiry > status.Height+1+status.Constants.GetMoveLifetime():
		x.giveBack(id, debtor) // Each of its signatures names a block that is gone, so none is good any more.
	case x.Debited[debtor] <= x.Credited[debtor] || status.Height >= order.Expiry: // Its customer's deposit may be undone too.
		if err := x.creditsStand(ctx, debtor); err != nil {
			return err
		}
		delete(x.Doubted, id)
	}
	return nil
}

// givenBack is an order that one history did not pay. Another may have, and a restore may bring that back.
type givenBack struct {
	ID, Debtor string
	Order      client.Order
}

// debitReturned takes up again each such order that the ledger now has, and that may lie above a height.
func (x *exchange) debitReturned(ctx context.Context, standing uint64) error {
	for _, g := range x.GivenBack {
		newer, ordered := x.Orders[g.ID]
		if g.Order.Expiry <= standing || ordered && (newer.ID() == g.Order.ID() || newer.Reference != g.Order.Reference) {
			continue
		}
		found, err := x.ledger.FindOrder(ctx, g.Order)
		if err != nil && !errors.Is(err, client.ErrPruned) {
			return err
		}
		if found.GetMove() == nil {
			continue
		}
		if ordered { // It may be for another sum or customer. Its reference is taken, so this history can never pay it.
			x.cancel(g.ID, x.debtorOf(g.ID, g.Debtor))
		}
		x.Orders[g.ID], x.Debtor[g.ID], x.Paid[g.ID] = g.Order, g.Debtor, false
		x.Debited[g.Debtor] += chain.SumOf(g.Order.Move).Units
		x.save()
	}
	return nil
}

// giveBack drops an order that this history can never pay.
func (x *exchange) giveBack(id, debtor string) {
	x.cancel(id, debtor)
	x.save()
}

// cancel is giveBack, and saves nothing. The request may have been amended since, so only the books say what was debited.
func (x *exchange) cancel(id, debtor string) {
	x.Debited[debtor] -= chain.SumOf(x.Orders[id].Move).Units
	x.GivenBack = append(x.GivenBack, givenBack{id, debtor, x.Orders[id]})
	delete(x.Orders, id)
	delete(x.Debtor, id)
	delete(x.Doubted, id)
}
