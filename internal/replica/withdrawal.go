package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// maxListed keeps a list of withdrawals or payments to a few milliseconds of the public port's time.
const maxListed = 100

// Withdrawal implements api.LedgerHandler.
func (r *Replica) Withdrawal(ctx context.Context, request *api.WithdrawalRequest) (*api.WithdrawalResponse, error) {
	answer, err := r.Move(ctx, &api.MoveRequest{Id: request.Id, Expiry: request.Expiry})
	return &api.WithdrawalResponse{Height: answer.GetHeight(), Withdrawal: answer.GetMove().GetWithdrawal()}, err
}

// readAccount returns the account with an address, or nil if there is none, and the forecast as of the same block.
func (r *Replica) readAccount(ctx context.Context, address string) (now payoutForecast, account *ledger.Account, err error) {
	key, err := parseKey(address)
	if err != nil {
		return now, nil, err
	}
	daemon.Dear(ctx) // A list follows.
	err = r.read(ctx, func(l *ledger.Ledger) {
		now = r.forecast(l)
		if a, ok := l.Account(key); ok {
			account = &a
		}
	})
	return now, account, err
}

// Withdrawals implements api.LedgerHandler.
func (r *Replica) Withdrawals(ctx context.Context, request *api.WithdrawalsRequest) (*api.WithdrawalsResponse, error) {
	now, account, err := r.readAccount(ctx, request.Key)
	answer := &api.WithdrawalsResponse{Height: now.head.Height}
	if err != nil || account == nil {
		return answer, err
	}
	before, err := r.startOfList(now, request.Before)
	if err != nil {
		return nil, err
	}
	limit := int(min(cmp.Or(request.Limit, maxListed), maxListed))
	list, err := r.applied.Archive.Withdrawals(account.Index, before, limit+1)
	if err != nil {
		return nil, err
	}
	answer.More, answer.Floor = len(list) > limit, r.applied.Archive.Floor()
	for _, w := range list[:min(len(list), limit)] {
		described, err := r.describeWithdrawal(now, w)
		if err != nil {
			return nil, err
		}
		answer.Withdrawals = append(answer.Withdrawals, described)
	}
	return answer, nil
}

// startOfList is the withdrawal before which a list begins.
func (r *Replica) startOfList(now payoutForecast, before string) (archive.Serial, error) {
	if before == "" {
		return archive.Serial{Epoch: now.open.Number, Number: now.open.Withdrawals}, nil
	}
	id, err := parseID("before", before)
	if err != nil {
		return archive.Serial{}, err
	}
	w, ok, err := r.applied.Archive.Move(id, 1)
	if err == nil && (!ok || w.Kind != chain.KindWithdraw || w.Height > now.head.Height) {
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("before must be the id of a saved withdrawal"))
	}
	return w.Serial, err
}

// describeWithdrawal describes a withdrawal as of the forecast's block,
// although the archive may have moved on since.
func (r *Replica) describeWithdrawal(now payoutForecast, w archive.Move) (*api.Withdrawal, error) {
	settled, err := r.applied.Archive.Settlement(w)
	if err != nil {
		return nil, err
	}
	if settled.Height > now.head.Height {
		settled = archive.Settlement{}
	}
	e, err := r.epochAsOf(now, w.Epoch)
	if err != nil {
		return nil, err
	}
	var o outlook
	var paid *api.Payout
	if settled.Status == abi.Accepted {
		paid = &api.Payout{To: r.keyAt(settled.Payee).String(), Amount: settled.Amount}
	}
	due := &api.Payout{To: w.To.String(), Amount: w.Amount}
	if w.Sale != (archive.Sale{}) {
		due.To = r.keyAt(w.Sale.Buyer).String()
	}
	if settled.Height > 0 {
		o = settledOutlook(settled.Status, paid, due)
	} else {
		o = now.outlook(e, w.Height, w.Page())
	}
	moment := func(height uint64) *api.Moment {
		m := now.estimate(height)
		if m != nil && height < now.head.Height && err == nil {
			var at time.Time
			at, err = r.applied.Archive.Time(height)
			m.Time = timestamppb.New(at)
		}
		return m
	}
	described := &api.Withdrawal{
		Id: w.ID.String(), Sender: w.Sender.String(), To: w.To.String(), Amount: w.Amount,
		Epoch: w.Epoch, Number: w.Number, Page: w.Page(),
		Stage: o.stage, Rejection: o.rejection, Why: o.why, Overdue: o.overdue, Delayed: o.delayed(), Payout: paid,
		Message: &api.MessageID{Chain: r.chain.String(), Epoch: w.Epoch, Number: w.Message},
		Saved:   moment(w.Height), Closed: moment(e.ClosedAt), Confirmed: moment(e.ConfirmedAt), Settled: moment(settled.Height),
		Expected: moment(o.expected), Latest: moment(o.latest),
	}
	if w.Sale != (archive.Sale{}) {
		described.Sale = &api.Sale{Buyer: due.To, Price: w.Sale.Price, Arrived: w.Sale.Arrived}
		described.Why = whyBought(w.Sale, o)
	}
	return described, err
}

// whyBought is for the withdrawal's owner, whom its further stages do not concern. It leads
// with what arrived, since anyone can buy their own overdraft of any amount for a few cents.
func whyBought(sale archive.Sale, o outlook) string {
	why := fmt.Sprintf("%s has arrived in the recipient's account on the ledger, from a buyer.", phrase.Dollars(sale.Arrived))
	switch {
	case o.stage == api.Stage_STAGE_PAID:
		return why + " The escrow has since paid the buyer."
	case o.rejection == mispaid:
		return why + " The escrow did not pay the buyer for it, and that is the buyer's loss."
	case o.stage == api.Stage_STAGE_REJECTED:
		return why + " Kestrel rejected it, and that is the buyer's loss."
	}
	return why + " The buyer waits for the escrow."
}

func (r *Replica) keyAt(index chain.Account) chain.Key {
	r.applied.RLock()
	defer r.applied.RUnlock()
	return r.applied.Ledger.AccountAt(index).Key
}

func (r *Replica) epochAsOf(now payoutForecast, number uint64) (ledger.Epoch, error) {
	if number == now.open.Number {
		return now.open, nil
	}
	e, err := r.applied.Epoch(number)
	if e.ConfirmedAt > now.head.Height {
		e.ConfirmedAt = 0
	}
	return e, err
}
