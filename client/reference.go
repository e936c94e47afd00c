package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client/once"
)

// SendOnce makes the payment that has a name, unless the ledger has it already. Any number of machines may call it, at once or
// in turn, with nothing stored. All get the id and the height of one move, for as long as Status's ReferenceBlocks says.
//
// The error is chain.ReferenceTaken if the sender has used the name for another move. After chain.ReferenceForgotten the payment
// may have been made, and the ledger cannot tell. ErrOddName is final too. After any other error, call it again.
// A move that is saved keeps its name even if Kestrel then rejects it, unless the command's --anew replaces it.
func (c *Client) SendOnce(ctx context.Context, signer crypto.Signer, reference string, move chain.Move) (chain.Receipt, error) {
	sender, err := KeyOf(signer)
	if err != nil {
		return chain.Receipt{}, err
	}
	o, err := c.PrepareOnce(ctx, sender, reference, move)
	for ; err == nil; o, err = c.Renew(ctx, o) {
		// The reference makes another try safe, so this needs no proof that the last has expired.
		if receipt, err := c.SendOrderWith(ctx, signer, o, c.deliver); !errors.Is(err, chain.Expired) {
			return receipt, err
		}
	}
	return chain.Receipt{}, err
}

// PrepareOnce is Prepare for a payment that has a name. If the ledger has a move under that name, the order
// takes that move's reference, and is answered with its receipt, or as chain.ReferenceTaken.
func (c *Client) PrepareOnce(ctx context.Context, sender chain.Key, reference string, move chain.Move) (Order, error) {
	if reference == "" {
		return Order{}, errNoReference
	}
	o, err := c.Prepare(ctx, sender, move)
	if err != nil {
		return Order{}, err
	}
	p, err := c.FindPayment(ctx, sender, reference)
	if err != nil {
		return Order{}, err
	}
	switch d := once.Decide(p.facts(reference, o)); {
	case d.Why == once.Odd:
		return Order{}, CheckName(reference)
	case d.Action == once.Send:
		o.Reference = p.tries[0]
		return o, nil
	}
	err = o.Reference.UnmarshalText([]byte(p.Move.Reference))
	return o.Spanning(Order{Expiry: p.Move.Expiry}), err // The ledger may forget that move before this order comes.
}

// FindReference finds the move that a sender saved under a reference. The answer's Move
// is nil if there is none in the blocks for which the ledger remembers references. For a name, use FindPayment.
func (c *Client) FindReference(ctx context.Context, sender chain.Key, reference chain.ReferenceHash) (*api.MoveResponse, error) {
	return query(ctx, c, api.LedgerClient.Move, &api.MoveRequest{Sender: sender.String(), Reference: reference.String()})
}

// Recall asks what has become of an order's reference, and sends nothing. The receipt is Saved if the ledger
// has that payment, from this order or another. The error is chain.ReferenceTaken if it has another move.
func (c *Client) Recall(ctx context.Context, o Order) (chain.Receipt, error) {
	receipt := chain.Receipt{ID: o.ID()}
	if o.Reference.IsZero() {
		return receipt, errNoReference
	}
	if err := c.chain.meet("the order", o.Chain); err != nil {
		return receipt, err
	}
	p := &Payment{tries: triesFrom(o.Sender, o.Reference)}
	if _, err := c.findPayments(ctx, o.Sender, []*Payment{p}, recipients{}); err != nil || p.Move == nil {
		return receipt, err
	}
	found, err := receiptFor(o, p.Move)
	if receipt.Reason = found.Reason; receipt.Reason == chain.ReferenceTaken {
		return receipt, receipt.Reason
	}
	return found, err
}

// SellOnce is SendOnce for a fast exit of x.Amount or x.InAsset. It is the same payment as a plain withdrawal of
// that amount, so after an *Unsold the caller may go on with SendOnce. Otherwise it ends as Sell does.
func (c *Client) SellOnce(ctx context.Context, signer crypto.Signer, reference string, to chain.Key, x FastExit) (chain.Receipt, error) {
	sender, err := KeyOf(signer)
	if err != nil {
		return chain.Receipt{}, err
	}
	o, err := c.PrepareOnce(ctx, sender, reference, chain.WithSum(chain.Withdraw{To: to}, x.amount().Sum()))
	if err != nil {
		return chain.Receipt{}, err
	}
	x.Constants.MoveFee = o.MoveFee // The ledger charges this order no more than that.
	receipt, err := c.sell(ctx, x, func(ctx context.Context, terms Terms) (chain.Receipt, error) {
		o.Move = chain.WithSum(chain.Withdraw{To: to, Quotes: terms.Quotes, MaxAccountFee: x.AccountFee}, x.amount().Sum())
		e, err := o.Sign(signer, terms.Tip)
		if err != nil {
			return chain.Receipt{}, err
		}
		return c.SubmitOne(ctx, e)
	})
	if _, unsold := errors.AsType[*Unsold](err); !unsold {
		return receipt, err
	}
	// Providers do not quote for money that an earlier try has withdrawn, and then nothing has asked the ledger.
	earlier, recallErr := c.Recall(ctx, o)
	if recallErr != nil {
		return earlier, fmt.Errorf("no provider bought the withdrawal; looking for an earlier one: %w", recallErr)
	}
	if earlier.Saved() {
		return earlier, nil
	}
	return receipt, err
}
