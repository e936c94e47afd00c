package client

import (
	"context"
	"crypto"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// spareFees is how many fees CoverFees leaves on the ledger, so that only one move in so many has to wait for it.
const spareFees = 10

// FeeShortfall is what CoverFees would withdraw. It is 0 if the sender's ledger
// balance pays for a move, and then for one more withdrawal, so that it can be refilled at any time.
func (c *Client) FeeShortfall(ctx context.Context, sender chain.Key, move chain.Move) (uint64, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return 0, err
	}
	if AccountFeeLimit(move) > 0 {
		if move, err = (&auction{client: c, price: status.AccountPrice}).asCharged(ctx, move); err != nil {
			return 0, err
		}
	}
	account, err := c.Account(ctx, sender)
	balance, cost, fee := account.GetAccount().GetBalance(), mostCost(status.Constants.Chain(), move), status.Constants.GetMoveFee()
	if err != nil || balance >= cost+fee {
		return 0, err
	}
	return cost + spareFees*fee - balance, nil
}

// CoverFees lets money in Kestrel pay for a move. If the ledger balance is short, it withdraws FeeShortfall to the signer's own
// account and waits until that is paid. With nothing on the ledger, that takes the free withdrawal, and is chain.NoFunds while that is spent.
// It is safe to call again, since it first waits for such a withdrawal that is under way.
func (c *Client) CoverFees(ctx context.Context, signer crypto.Signer, move chain.Move) error {
	me, err := KeyOf(signer)
	if err != nil {
		return err
	}
	for {
		last, err := c.Withdrawals(ctx, me, chain.MoveID{}, 1)
		if err != nil {
			return err
		}
		short, err := c.FeeShortfall(ctx, me, move)
		if err != nil || short == 0 {
			return err
		}
		var refill chain.Receipt
		if w := last.Withdrawals; len(w) > 0 && w[0].To == me.String() && w[0].Sale == nil && !w[0].Stage.Final() {
			err = refill.ID.UnmarshalText([]byte(w[0].Id))
		} else {
			refill, err = c.Send(ctx, signer, chain.Withdraw{To: me, Amount: short})
		}
		if err != nil {
			return fmt.Errorf("withdrawing %s for fees: %w", dollars(short), err)
		}
		w, err := c.AwaitWithdrawal(ctx, refill.ID, nil)
		if err != nil {
			return err
		}
		if w.Stage != api.Stage_STAGE_PAID {
			return fmt.Errorf("the withdrawal of %s that was to pay the fees is rejected: %s", dollars(w.Amount), w.Rejection)
		}
	}
}
