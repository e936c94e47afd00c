package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// MaxListed keeps a list of withdrawals or payments to a few milliseconds of the public port's time.
const MaxListed = 100

// Withdrawal implements api.LedgerHandler.
func (q *Service) Withdrawal(ctx context.Context, request *api.WithdrawalRequest) (*api.WithdrawalResponse, error) {
	answer, err := q.Move(ctx, &api.MoveRequest{Id: request.Id, Expiry: request.Expiry})
	return &api.WithdrawalResponse{Height: answer.GetHeight(), Withdrawal: answer.GetMove().GetWithdrawal()}, err
}

// holder is an account whose list is asked for, and the forecast as of the same block.
type holder struct {
	ledger.Account
	exists bool
	asset  chain.Denomination
	now    forecast.View
}

func (q *Service) readHolder(ctx context.Context, address, asset string) (h holder, err error) {
	key, err := ParseKey(address)
	if err != nil {
		return h, err
	}
	daemon.Dear(ctx) // A list follows.
	err = q.readAsset(ctx, asset, func(l *ledger.Ledger, asset ledger.Asset) {
		h.now, h.asset = q.forecast(l), asset.Denomination
		h.Account, h.exists = l.Purse(key, asset.Number)
	})
	return h, err
}

// Withdrawals implements api.LedgerHandler.
func (q *Service) Withdrawals(ctx context.Context, request *api.WithdrawalsRequest) (*api.WithdrawalsResponse, error) {
	account, err := q.readHolder(ctx, request.Key, request.Asset)
	now := account.now
	answer := &api.WithdrawalsResponse{Height: now.Head.Height, Asset: api.NewDenomination(account.asset)}
	if err != nil || !account.exists {
		return answer, err
	}
	before, err := q.startOfList(now, request.Before)
	if err != nil {
		return nil, err
	}
	limit := int(min(cmp.Or(request.Limit, MaxListed), MaxListed))
	list, err := q.Applied.Archive.Withdrawals(account.Index, before, limit+1)
	if err != nil {
		return nil, err
	}
	answer.More, answer.Floor, answer.OlderElsewhere = len(list) > limit, q.Applied.Archive.Floor(), q.References.OlderElsewhere()
	for _, w := range list[:min(len(list), limit)] {
		described, err := q.describeWithdrawal(now, w)
		if err != nil {
			return nil, err
		}
		answer.Withdrawals = append(answer.Withdrawals, described)
	}
	return answer, nil
}

// startOfList is the withdrawal before which a list begins.
func (q *Service) startOfList(now forecast.View, before string) (archive.EventID, error) {
	if before == "" {
		return archive.EventID{Height: now.Head.Height + 1}, nil
	}
	id, err := parseID("before", before)
	if err != nil {
		return archive.EventID{}, err
	}
	w, ok, err := q.Applied.Archive.Move(id, 1)
	if err == nil && (!ok || w.Kind != chain.KindWithdraw || w.Height > now.Head.Height) {
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("before must be the id of a saved withdrawal"))
	}
	return archive.EventID{Height: w.Height, Index: w.Event}, err
}

// describeWithdrawal describes a withdrawal as of the forecast's block,
// although the archive may have moved on since.
func (q *Service) describeWithdrawal(now forecast.View, w archive.Move) (*api.Withdrawal, error) {
	c, err := q.readCircumstances(&now, w)
	if err != nil {
		return nil, err
	}
	return q.describeIn(c, w)
}

// circumstances are what the withdrawals of one asset that one block saved on one page have in common, as of some block. They are never changed.
type circumstances struct {
	now     *forecast.View
	page    archive.PaidPage
	outlook forecast.Outlook // It is zero once the page is paid.

	saved, closed, confirmed, pagePaid, expected, latest *api.Moment
}

func (q *Service) readCircumstances(now *forecast.View, w archive.Move) (*circumstances, error) {
	page, err := q.Applied.Archive.PageOf(w, now.Head.Height)
	if err != nil {
		return nil, err
	}
	e, err := q.epochAsOf(*now, w.Epoch)
	if err != nil {
		return nil, err
	}
	moment := func(height uint64) (m *api.Moment) {
		if err == nil {
			m, err = q.momentOf(now, height)
		}
		return m
	}
	c := &circumstances{now: now, page: page, saved: moment(w.Height), closed: moment(e.ClosedAt), confirmed: moment(e.ConfirmedAt), pagePaid: moment(page.Height)}
	if page.Height == 0 {
		c.outlook = now.In(w.Sum.Asset).Outlook(e, w.Height, w.Page())
		c.expected, c.latest = moment(c.outlook.Expected), moment(c.outlook.Latest)
	}
	return c, err
}

// owed keeps the forecast's copies off the stack of describeIn.
//
//go:noinline
func (c *circumstances) owed(owed, due *api.Payout) forecast.Outlook { return c.now.Owed(owed, due) }

// momentOf is nil for a height of 0, and an estimate for a block to come.
func (q *Service) momentOf(now *forecast.View, height uint64) (*api.Moment, error) {
	if height == 0 || height >= now.Head.Height {
		return now.Estimate(height), nil
	}
	at, err := q.Applied.Archive.Time(height)
	return &api.Moment{Height: height, Time: timestamppb.New(at)}, err
}

// describeIn describes a withdrawal in its circumstances. It reads the disk only for a debt.
// It copies no forecast, which would grow the stack of each held call by kilobytes.
func (q *Service) describeIn(c *circumstances, w archive.Move) (*api.Withdrawal, error) {
	settled, err := q.Applied.Archive.SettlementOn(c.page, w, c.now.Head.Height)
	if err != nil {
		return nil, err
	}
	id := w.ID.String()
	described := &api.Withdrawal{
		Id: id, Sender: w.Sender.String(), To: w.To.String(),
		Epoch: w.Epoch, Number: w.Number, Page: w.Page(),
		Message: &api.MessageID{Chain: q.Chain.String(), Epoch: w.Epoch, Number: w.Message, Move: id},
		Saved:   c.saved, Closed: c.closed, Confirmed: c.confirmed, Expected: c.expected, Latest: c.latest,
	}
	if settled.Status == abi.Accepted {
		described.Payout = q.payoutTo(settled.Payee, settled.Amount)
	}
	amount := q.amountOf(w.Sum)
	due := api.NewPayout(w.To, amount)
	if w.Sale != (archive.Sale{}) {
		due.To = q.keyAt(w.Sale.Buyer).String()
	}
	o := c.outlook
	switch {
	case settled.Status == chain.Owed:
		described.Owed = q.payoutTo(settled.Payee, settled.Amount)
		o = c.owed(described.Owed, due)
	case settled.Height > 0:
		o, described.Settled = forecast.Settled(settled.Status, described.Payout, due), c.pagePaid
		if settled.Height != c.page.Height {
			described.Settled, err = q.momentOf(c.now, settled.Height)
		}
	}
	described.Stage, described.Rejection, described.Why, described.Overdue, described.Delayed = o.Stage, o.Rejection, o.Why, o.Overdue, o.Delayed()
	if described.SetValue(amount); w.Sale != (archive.Sale{}) {
		described.Sale = api.NewSale(due.To, amount.Asset, w.Sale.Price, w.Sale.Arrived)
		described.Why = whyBought(described.Sale.ArrivedValue(), o)
	}
	return described, err
}

// whyBought is for the withdrawal's owner, whom its further stages do not concern. It leads
// with what arrived, since anyone can buy their own overdraft of any amount for a few cents.
func whyBought(arrived chain.Amount, o forecast.Outlook) string {
	why := fmt.Sprintf("%s has arrived in the recipient's account on the ledger, from a buyer.", arrived)
	switch {
	case o.Stage == api.Stage_STAGE_PAID:
		return why + " The escrow has since paid the buyer."
	case o.Rejection == forecast.Mispaid, o.Rejection == forecast.WrittenOff:
		return why + " The escrow did not pay the buyer for it, and that is the buyer's loss."
	case o.Stage == api.Stage_STAGE_REJECTED:
		return why + " Kestrel rejected it, and that is the buyer's loss."
	}
	return why + " The buyer waits for the escrow."
}

func (q *Service) keyAt(index chain.Account) chain.Key {
	q.Applied.RLock()
	defer q.Applied.RUnlock()
	return q.Applied.Ledger.AccountAt(index).Key
}

func (q *Service) epochAsOf(now forecast.View, number uint64) (ledger.Epoch, error) {
	if number == now.Open.Number {
		return now.Open, nil
	}
	e, err := q.Applied.Epoch(number)
	if e.ConfirmedAt > now.Head.Height {
		e.ConfirmedAt = 0
	}
	return e, err
}
