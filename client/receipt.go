package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// ErrNothingToAttest means that no block holds the move and it is not known to have expired, or that there is no such account.
// It is the replicas' unsigned word, and proves nothing.
var ErrNothingToAttest = errors.New("the replicas have nothing to sign")

// Receipt has a majority of the replicas sign that a move was saved, paid or rejected. The result has passed receipt.Verify.
func (c *Client) Receipt(ctx context.Context, id chain.MoveID) (*api.SignedReceipt, error) {
	return c.gather(ctx, &api.AttestRequest{About: &api.AttestRequest_Id{Id: id.String()}}, map[string]string{"id": id.String()})
}

// OrderReceipt is Receipt for a caller who has the order, and so can also be shown that it has expired.
func (c *Client) OrderReceipt(ctx context.Context, o Order) (*api.SignedReceipt, error) {
	if err := c.chain.meet("the order", o.Chain); err != nil {
		return nil, err
	}
	unsigned := chain.Envelope{Chain: o.Chain, Sender: o.Sender, Expiry: o.Expiry, Salt: o.Salt, Reference: o.entry().Reference, Moves: []chain.Move{o.Move}}
	return c.gather(ctx, &api.AttestRequest{About: &api.AttestRequest_Envelope{Envelope: unsigned.Encode()}}, map[string]string{"id": o.ID().String()})
}

// BalanceReceipt is Receipt for an account's balance in Kestrel after the newest recorded epoch, with its Merkle proof.
func (c *Client) BalanceReceipt(ctx context.Context, key chain.Key) (*api.SignedReceipt, error) {
	return c.BalanceReceiptOf(ctx, chain.Holder{Key: key})
}

// BalanceReceiptOf is BalanceReceipt for any asset.
func (c *Client) BalanceReceiptOf(ctx context.Context, h chain.Holder) (*api.SignedReceipt, error) {
	request := &api.AttestRequest{About: &api.AttestRequest_Account{Account: h.Key.String()}, Asset: assetField(h.Asset)}
	return c.gather(ctx, request, map[string]string{"account": h.Key.String(), "asset": request.Asset})
}

// ErrUnproven means that a replica's answer came with no receipt that holds. It may be forged, so send the same order again, and make no other.
var ErrUnproven = errors.New("no majority of the replicas has signed for that")

// ConfirmExpired returns nil only if a majority of the replicas signs that no block holds an order, and that none ever will.
func (c *Client) ConfirmExpired(ctx context.Context, o Order) error {
	signed, err := c.OrderReceipt(ctx, o)
	switch {
	case err == nil && receipt.Fact(signed.Statement) == receipt.Expired:
		return nil
	case err == nil || errors.Is(err, ErrNothingToAttest):
		err = ErrUnproven
	}
	return fmt.Errorf("a replica says that the move can no longer be made: %w", err)
}

// gather returns a receipt whose statement has the wanted values, and that no known restore has outdated.
// It gives up after as many false ones as it has addresses.
func (c *Client) gather(ctx context.Context, request *api.AttestRequest, want map[string]string) (signed *api.SignedReceipt, failure error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	request.Majority = true
	tries := len(c.replicas)
	err = c.retry(ctx, c.pace()/2, func(ctx context.Context, r replica) error {
		var answer *api.AttestResponse
		err := asking(c, api.LedgerClient.Attest, request, func(a *api.AttestResponse, _ replica) { answer = a })(ctx, r)
		switch signed, failure = answer.GetReceipt(), nil; {
		case err != nil:
			return err
		case signed == nil:
			failure = fmt.Errorf("%w as of block %d", ErrNothingToAttest, answer.Height)
		case !states(signed, want) || receipt.Verify(signed, status.ChainID()) != nil || receipt.Era(signed) < status.Era:
			if signed, failure, tries = nil, ErrUnproven, tries-1; tries > 0 {
				return failure
			}
		}
		return nil
	})
	return signed, cmp.Or(err, failure)
}

func states(signed *api.SignedReceipt, want map[string]string) bool {
	for name, value := range want {
		if signed.Statement[name] != value {
			return false
		}
	}
	return true
}
