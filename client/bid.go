package client

import (
	"context"
	"crypto"
	"errors"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// DefaultMaxTip is the most that a Client tips for one move, in cents, unless it is told otherwise.
const DefaultMaxTip = 100

// A bid waits for so many blocks, and at least this long, before it is reconsidered.
const (
	rebidBlocks = 3
	rebidTime   = time.Second
)

// WithMaxTip limits what a Client tips for one move, in cents. With 0 it never tips.
func WithMaxTip(cents uint64) Option { return func(l *link) { l.maxTip = cents } }

// MaxTip is the client's limit on a tip.
func (c *Client) MaxTip() uint64 { return c.maxTip }

// Send prepares a new order and sends it. After an error the move may still be saved,
// and a second Send would be a second payment. A caller who may want to try again
// should use Prepare and SendOrder.
//
// A withdrawal may have to wait for longer than an order lasts. It is ordered again once a majority of the replicas has signed that it expired.
func (c *Client) Send(ctx context.Context, signer crypto.Signer, move chain.Move) (chain.Receipt, error) {
	o, err := c.prepareFor(ctx, signer, move)
	for ; err == nil; o, err = c.redate(ctx, o) {
		if receipt, err := c.SendOrder(ctx, signer, o); !errors.Is(err, chain.Expired) || move.Kind() != chain.KindWithdraw {
			return receipt, err
		}
	}
	return chain.Receipt{}, err
}

// SendOrder signs an order at the going rate, and bids again while it waits, until it is
// saved or refused. It returns what Deliver does, and is safe to call again at any time.
//
// Only chain.Expired is a final refusal, and a majority of the replicas has signed for it. After any other,
// a copy that was signed could still be applied, so send the same order again and prepare no other.
func (c *Client) SendOrder(ctx context.Context, signer crypto.Signer, o Order) (chain.Receipt, error) {
	return c.SendOrderWith(ctx, signer, o, c.Deliver)
}

// SendOrderWith is SendOrder for a caller who wants to see each bid. It calls deliver
// in Deliver's place, one bid at a time, and ends that call's context once it has a better bid.
func (c *Client) SendOrderWith(
	ctx context.Context, signer crypto.Signer, o Order, deliver func(context.Context, chain.Envelope) (chain.Receipt, error),
) (chain.Receipt, error) {
	a, err := c.openAuction(ctx, o)
	if err != nil {
		return chain.Receipt{ID: o.ID()}, err
	}
	var first chain.Envelope
	for {
		bid, err := a.order.Sign(signer, a.tip)
		if err != nil {
			return chain.Receipt{ID: o.ID()}, err
		}
		if a.outbid == 0 {
			first = bid
		}
		waiting, stop := context.WithCancel(ctx)
		outbid := make(chan bool)
		go func() {
			found := a.awaitBetterTip(waiting)
			stop()
			outbid <- found
		}()
		receipt, err := deliver(waiting, bid)
		stop()
		_, refused := errors.AsType[chain.Reason](err)
		switch found := <-outbid; {
		case refused && bid.Tip != first.Tip:
			return deliver(ctx, first) // The ledger keeps the earlier bid when it refuses a later one.
		case err == nil || refused || !found:
			return receipt, err
		}
	}
}

// Bid signs an order with the going rate as its tip, as far as the client's limit
// and the sender's ledger balance allow. A withdrawal that cannot meet the rate
// goes as the account's free one, if it has one.
func (c *Client) Bid(ctx context.Context, signer crypto.Signer, o Order) (chain.Envelope, error) {
	a, err := c.openAuction(ctx, o)
	if err != nil {
		return chain.Envelope{}, err
	}
	return a.order.Sign(signer, a.tip)
}

// LimitAccountFee gives a payment that names no MaxAccountFee a quarter more than the
// present price of the accounts that it could open, which may rise while it waits. It returns any other move as it is.
func LimitAccountFee(move chain.Move, price uint64) chain.Move {
	if pay, ok := move.(chain.Pay); ok && pay.MaxAccountFee == 0 {
		pay.MaxAccountFee = UsualAccountFee(mostAccounts(pay.InAsset.Asset), price)
		return pay
	}
	return move
}

// UsualAccountFee is a MaxAccountFee for opening some accounts at a price. It is never 0, which opens no account, even a free one.
func UsualAccountFee(accounts, price uint64) uint64 { return max(accounts*(price+price/4), 1) }

// auction is one order's bidding for a place in a block.
type auction struct {
	client    *Client
	status    *api.StatusResponse // as the bidding began
	constants chain.Constants
	price     uint64 // of an account, as the bidding began
	order     Order
	tip       uint64 // of the newest bid
	outbid    int    // how many bids have been replaced
}

// openAuction chooses the first tip.
func (c *Client) openAuction(ctx context.Context, o Order) (*auction, error) {
	if err := c.chain.meet("the order", o.Chain); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	if o, err = c.spanRestore(ctx, o, status); err != nil {
		return nil, err
	}
	if o, err = o.Seeing(status); err != nil {
		return nil, err
	}
	if !o.NoAccountFee {
		o.Move = LimitAccountFee(o.Move, status.AccountPrice)
	}
	if !o.NoRoomFee {
		o.Move = LimitRoomFee(o.Move, status)
	}
	a := &auction{client: c, status: status, constants: status.Constants.Chain(), price: status.AccountPrice, order: o}
	a.tip, _, err = a.currentTip(ctx)
	return a, err
}

// currentTip is what to bid now. The rate is that for each unit of the move.
func (a *auction) currentTip(ctx context.Context) (tip, rate uint64, err error) {
	if a.order.Move.Kind().Game() || a.order.Conditions.Free {
		return 0, 0, nil
	}
	payer, rates, err := a.market(ctx)
	if err != nil {
		return 0, 0, err
	}
	move := a.order.Move
	if AccountFeeLimit(move) > 0 && rates.For(move.Kind()) > 0 {
		if move, err = a.asCharged(ctx, move); err != nil {
			return 0, 0, err
		}
	}
	return chooseTip(a.constants, rates, payer, move, a.client.maxTip, a.outbid), rateFor(rates, move), nil
}

// market reads the account that pays the tip, and the rates that the order has to meet.
func (a *auction) market(ctx context.Context) (*api.Account, *api.RatesResponse, error) {
	payer, err := a.client.payer(ctx, a.order.Sender, a.order.Move)
	if err != nil {
		return nil, nil, err
	}
	rates, err := a.client.Rates(ctx)
	if err != nil {
		return nil, nil, err
	}
	if payer != nil && a.order.Conditions.LeavesFee {
		payer.Balance -= min(payer.Balance, a.constants.MoveFee)
	}
	if !chain.Quoted(a.order.Move) {
		rates = rates.Unsold()
	}
	return payer, rates, nil
}

// asCharged lowers a move's limit on the price of an account to what the ledger would charge,
// since the rest may go to the tip. The result is for choosing the tip, and is never signed.
func (a *auction) asCharged(ctx context.Context, move chain.Move) (chain.Move, error) {
	accounts, err := a.client.AccountsToOpen(ctx, chain.Recipient(move))
	return WithAccountFeeLimit(move, min(AccountFeeLimit(move), accounts*a.price)), err
}

// AccountFeeLimit is a move's MaxAccountFee, or 0 if its kind has none.
func AccountFeeLimit(move chain.Move) uint64 {
	pay, _ := move.(chain.Pay)
	return max(pay.MaxAccountFee, chain.ExtrasOf(move).MaxAccountFee)
}

// WithAccountFeeLimit returns a move with another MaxAccountFee, if its kind has one.
func WithAccountFeeLimit(move chain.Move, limit uint64) chain.Move {
	if pay, ok := move.(chain.Pay); ok {
		pay.MaxAccountFee = limit
		return pay
	}
	x := chain.ExtrasOf(move)
	x.MaxAccountFee = limit
	return x.On(move)
}

// awaitBetterTip reports false if ctx ends first. A higher tip is better. So is none at
// all for a withdrawal that can no longer meet the rate, since it then joins the free queue.
func (a *auction) awaitBetterTip(ctx context.Context) bool {
	blocks := uint64(rebidBlocks)
	if a.order.Move.Kind().Fuelled() {
		blocks += chain.Steps(a.order.Move) / max(a.constants.ReleasedSteps(1), 1) // No tip has its steps released sooner.
	}
	for wait.For(ctx, max(time.Duration(blocks)*time.Duration(a.constants.BlockTime), rebidTime)) {
		tip, rate, err := a.currentTip(ctx)
		goesFree := a.order.Move.Kind() == chain.KindWithdraw && tip == 0 && 0 < a.tip && a.tip < rate
		if err == nil && (tip > a.tip || goesFree) {
			a.tip, a.outbid = tip, a.outbid+1
			return true
		}
	}
	return false
}

// GoingTip is the whole tip with which a move meets the rates, unless it is a sale. Its MaxAccountFee must be 0 if it opens no account.
func GoingTip(rates *api.RatesResponse, move chain.Move) uint64 {
	units := chain.Units(move)
	return min(rateFor(rates.Unsold(), move), math.MaxUint64/units) * units
}

// rateFor is the going rate for each unit of a move, as it would be charged. So it opens an account if it has a limit on the price of one.
func rateFor(rates *api.RatesResponse, move chain.Move) uint64 {
	return rates.ForMove(move.Kind(), AccountFeeLimit(move) > 0 && !chain.Recipient(move).Asset.IsZero())
}

// chooseTip meets the going rate. A sender that has been outbid before is in a race,
// so it bids twice as much for each time.
func chooseTip(c chain.Constants, rates *api.RatesResponse, sender *api.Account, move chain.Move, maxTip uint64, outbid int) uint64 {
	rate := rateFor(rates, move)
	units, doublings := chain.Units(move), min(outbid, 16)
	funds := sender.GetBalance() + min(fromStake(sender, move), math.MaxUint64-sender.GetBalance())
	most := min(maxTip, funds-min(funds, mostCost(c, move)))
	switch {
	case rate > most/units && move.Kind() == chain.KindWithdraw && sender.GetFreeWithdrawal():
		return 0
	case rate > most/units, rate*units > most>>doublings:
		return most
	}
	return rate * units << doublings
}

// fromStake is what pays for a move before the ledger balance does: what a stake takes back from unbonding, or what an unstake frees.
func fromStake(sender *api.Account, move chain.Move) uint64 {
	switch m := move.(type) {
	case chain.Stake:
		return min(m.Amount, sender.GetUnbonding())
	case chain.Unstake:
		if seat := sender.GetSeat(); m.Amount == chain.WholeStake && seat.GetLocked() > 0 {
			return seat.GetStake() - seat.GetLocked()
		}
		return m.Amount
	}
	return 0
}

// mostCost is the most cents that a move costs its sender, besides its tip.
func mostCost(c chain.Constants, move chain.Move) uint64 {
	var amount uint64
	switch move.(type) {
	case chain.Pay, chain.Deposit, chain.Stake, chain.Burn:
		amount = chain.SumOf(move).Cents()
	}
	forAccounts, forRoom := AccountFeeLimit(move), chain.RoomOf(move).MaxFee
	limit := max(forAccounts+forRoom, forAccounts, forRoom) // The sum may wrap.
	return max(amount+c.MoveFee*chain.Units(move)+limit, amount, limit)
}
