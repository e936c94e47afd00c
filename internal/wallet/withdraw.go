package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrRejected ends the wait for a withdrawal that Kestrel did not pay.
var ErrRejected = errors.New("the withdrawal was rejected")

// Withdraw sends a withdrawal, and then reports on it as Track does.
func (w *Wallet) Withdraw(ctx context.Context, move chain.Withdraw, wait bool) error {
	receipt, err := w.deliver(ctx, move)
	if err != nil || w.PrintOnly {
		return err
	}
	if err = w.Track(ctx, receipt.ID, wait); err != nil && !errors.Is(err, ErrRejected) {
		return fmt.Errorf("the withdrawal is saved and goes on; follow it with: kestrel status %s\n%w", receipt.ID, err)
	}
	return err
}

// Track reports a withdrawal's stage and, if it is to wait, each later one.
func (w *Wallet) Track(ctx context.Context, id chain.MoveID, wait bool) error {
	answer, err := ask(ctx, w, func(ctx context.Context) (*api.WithdrawalResponse, error) { return w.Ledger.Withdrawal(ctx, id) })
	if err != nil {
		return err
	}
	d := answer.Withdrawal
	if d == nil {
		return fmt.Errorf("no block up to %d holds a withdrawal with id %s", answer.Height, id)
	}
	opening := fmt.Sprintf("Withdrawal %s\nof %d cents to %s,\nsaved in block %d, on page %d of epoch %d.\n\n",
		d.Id, d.Amount, d.To, d.Saved.Height, d.Page, d.Epoch)
	if err := w.report(d, opening+describeStage(d)); err != nil || !wait {
		return err
	}
	shown := d.Stage
	var printing error
	d, err = w.Ledger.AwaitWithdrawal(ctx, id, func(d *api.Withdrawal) {
		if d.Stage != shown {
			printing = w.report(d, describeStage(d))
		}
	})
	if err == nil && d.Stage == api.Stage_STAGE_REJECTED {
		err = fmt.Errorf("%w: %s", ErrRejected, d.Rejection)
	}
	return errors.Join(err, printing)
}

func describeStage(d *api.Withdrawal) string {
	when := fmt.Sprintf("Expected at %s, and at the latest %s.", moment(d.Expected), moment(d.Latest))
	if d.Stage.Final() {
		when = fmt.Sprintf("Settled at %s.", moment(d.Settled))
	}
	return fmt.Sprintf("%-10s %s\n%10s %s\n", d.Stage.Word(), d.Why, "", when)
}

func moment(m *api.Moment) string {
	return fmt.Sprintf("%s (block %d)", clock(m.GetTime().AsTime()), m.GetHeight())
}

// clock gives the date only if it is not today's.
func clock(t time.Time) string {
	if t = t.Local(); t.Format(time.DateOnly) != time.Now().Format(time.DateOnly) {
		return t.Format(time.DateTime)
	}
	return t.Format(time.TimeOnly)
}
