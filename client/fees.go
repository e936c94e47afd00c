package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// spareFees is how many fees CoverFees leaves on the ledger, so that only one move in so many has to wait for it.
const spareFees = 10

// Refill is the withdrawal to a sender's own account that would pay for a move.
type Refill struct {
	// Amount is 0 if the ledger balance pays for the move, and then for one more withdrawal, so that it can be refilled at any time.
	Amount uint64
	// Spare says that the move itself can do without it.
	Spare bool
	// UnderWay is a withdrawal that is to be waited for first, or zero.
	UnderWay chain.MoveID
}

// PlanRefill says what CoverFees would do next.
func (c *Client) PlanRefill(ctx context.Context, sender chain.Key, move chain.Move) (r Refill, _ error) {
	last, err := c.Withdrawals(ctx, sender, chain.MoveID{}, 1) // This comes before the balance, or a payout in between would be missed.
	if err != nil {
		return r, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return r, err
	}
	if AccountFeeLimit(move) > 0 {
		if move, err = (&auction{client: c, price: status.AccountPrice}).asCharged(ctx, move); err != nil {
			return r, err
		}
	}
	payer, err := c.payer(ctx, sender, move)
	balance, cost, fee := payer.GetBalance(), mostCost(status.Constants.Chain(), LimitRoomFee(move, status)), status.Constants.GetMoveFee()
	if err != nil || balance >= cost+fee {
		return r, err
	}
	free := move.Kind() == chain.KindWithdraw && cost == fee && payer.GetFreeWithdrawal()
	r = Refill{Amount: cost + spareFees*fee - balance, Spare: free || balance >= cost}
	if w := last.Withdrawals; len(w) > 0 && w[0].To == sender.String() && w[0].Sale == nil && !w[0].Stage.Final() {
		err = r.UnderWay.UnmarshalText([]byte(w[0].Id))
	}
	return r, err
}

// CoverFees lets dollars in Kestrel pay for a move. If the ledger balance is short, it makes a Refill and waits until
// that is paid. With nothing on the ledger, that takes the free withdrawal, and is chain.NoFunds while that is spent.
// It is safe to call again, since it first waits for such a withdrawal that is under way.
// It fails with chain.FeeRaised rather than make a refill at a fee that rose while it waited.
func (c *Client) CoverFees(ctx context.Context, signer crypto.Signer, move chain.Move) error {
	me, err := KeyOf(signer)
	if err != nil {
		return err
	}
	began, err := c.Status(ctx)
	if err != nil {
		return err
	}
	for refused := false; ; {
		r, err := c.PlanRefill(ctx, me, move)
		if err != nil || r.Amount == 0 {
			return err
		}
		if r.UnderWay == (chain.MoveID{}) {
			if now, err := c.Status(ctx); err != nil {
				return err
			} else if now.Constants.GetMoveFee() > began.Constants.GetMoveFee() {
				return chain.FeeRaised
			}
			saved, err := c.Send(ctx, signer, chain.Withdraw{To: me, Amount: r.Amount})
			if errors.Is(err, chain.NoFunds) && !refused { // Another call's refill may have come first.
				refused = true
				wait.For(ctx, 2*c.pace()) // That shows only once it is in a block.
				continue
			} else if err != nil {
				return fmt.Errorf("withdrawing %s for fees: %w", dollars(r.Amount), err)
			}
			r.UnderWay = saved.ID
		}
		refused = false
		w, err := c.AwaitWithdrawal(ctx, r.UnderWay, nil)
		if err != nil {
			return err
		}
		if w.Stage != api.Stage_STAGE_PAID {
			return fmt.Errorf("the withdrawal of %s that was to pay the fees is rejected: %s", dollars(w.Amount), w.Rejection)
		}
	}
}
