package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Submit sends a signed envelope, and returns a receipt for each of its moves.
// If the envelope is refused whole, the error is a chain.Reason. After any
// other error the moves may or may not be applied; submit it again to find out.
//
// A move whose first answer was lost is answered with chain.Duplicate, so ask
// a user move's receipt whether it is Saved, not whether it is OK.
func (c *Client) Submit(ctx context.Context, e chain.Envelope) ([]chain.Receipt, error) {
	return c.SubmitRaw(ctx, e.Encode())
}

// surelyFits is the size of an envelope that no replica finds too large to read. For
// one that small, "resource exhausted" is a gateway's limit on calls, and will pass.
const surelyFits = 64 << 10

// SubmitRaw is Submit for an envelope that is already encoded.
func (c *Client) SubmitRaw(ctx context.Context, envelope []byte) ([]chain.Receipt, error) {
	var answer *api.SubmitResponse
	err := c.retry(ctx, failover.Late(c.pace()), func(ctx context.Context, r replica) (err error) {
		answer, err = r.Submit(ctx, &api.SubmitRequest{Envelope: envelope})
		if errors.Is(err, errTooLarge) || connect.CodeOf(err) == connect.CodeResourceExhausted && len(envelope) > surelyFits {
			return chain.Oversized
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.saw(answer.Height)
	return answer.Chain()
}

// Sign prepares a new order, and signs it with no tip. The envelope has a reference, so a copy with another salt is the same payment.
func (c *Client) Sign(ctx context.Context, signer crypto.Signer, move chain.Move) (chain.Envelope, error) {
	o, err := c.prepareFor(ctx, signer, move)
	if err != nil {
		return chain.Envelope{}, err
	}
	return o.Sign(signer, 0)
}

// SubmitOne is Submit for an envelope of one move. The receipt holds the move's id in any case,
// or that of the same payment, if that was saved before under its reference. Unlike Submit, it says Expired only after ConfirmExpired.
func (c *Client) SubmitOne(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
	return c.provingExpiry(ctx, e, c.submitOne)
}

// provingExpiry passes on a game's move as it is, since making that twice does no harm.
func (c *Client) provingExpiry(ctx context.Context, e chain.Envelope, send func(context.Context, chain.Envelope) (chain.Receipt, error)) (chain.Receipt, error) {
	receipt, err := send(ctx, e)
	if receipt.Reason == chain.Expired && !e.Moves[0].Kind().Game() {
		if err := c.ConfirmExpired(ctx, OrderOf(e)); err != nil {
			return chain.Receipt{ID: receipt.ID}, err
		}
	}
	return receipt, err
}

func (c *Client) submitOne(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
	if len(e.Moves) != 1 {
		return chain.Receipt{}, errors.New("the envelope must hold exactly one move")
	}
	receipt := chain.Receipt{ID: e.Entries()[0].ID(e.Chain)}
	receipts, err := c.Submit(ctx, e)
	if len(receipts) == 1 && (receipts[0].ID == receipt.ID || !e.Reference.IsZero() && receipts[0].Saved()) {
		return receipts[0], nil
	}
	errors.As(err, &receipt.Reason)
	return receipt, cmp.Or(err, errors.New("the answer does not hold the move's receipt"))
}

// Deliver is SubmitOne, again and again while the ledger is busy. The error is nil
// if the move is saved, and a chain.Reason if it was refused.
func (c *Client) Deliver(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
	return c.provingExpiry(ctx, e, c.deliver)
}

func (c *Client) deliver(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
	for {
		receipt, err := c.submitOne(ctx, e)
		if err == nil && !receipt.Saved() {
			err = receipt.Reason
		}
		if !errors.Is(err, chain.Busy) {
			return receipt, err
		}
		if !wait.For(ctx, c.pace()) {
			return receipt, ctx.Err()
		}
	}
}
