package wallet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// reportWith is report, with the verdict as one more field of the JSON. It says nothing of a move that a restore may have lost.
func (w *Wallet) reportWith(value any, v verdict, text string) error {
	if v.lost() {
		return nil
	} else if v.answer == nil {
		return w.report(value, text)
	}
	return w.reportBeside(value, "verdict", v.answer, text)
}

// reportBeside is report, with one more field in the JSON.
func (w *Wallet) reportBeside(value any, name string, field any, text string) error {
	var fields map[string]json.RawMessage
	line, err := encode(value)
	if err := errors.Join(err, json.Unmarshal(line, &fields)); err != nil {
		return err
	}
	fields[name], err = encode(field)
	if err != nil {
		return err
	}
	return w.report(fields, text)
}

// Track reports where a move of any kind stands and, if it is to wait, follows
// it to its end. A rejection is reported, and is also the error.
func (w *Wallet) Track(ctx context.Context, id chain.MoveID, untilFinal bool) error {
	answer, err := askOf(ctx, w, w.Ledger.Move, id)
	if err != nil {
		return err
	}
	return w.track(ctx, id, answer, untilFinal)
}

func (w *Wallet) track(ctx context.Context, id chain.MoveID, answer *api.MoveResponse, untilFinal bool) error {
	m := answer.Move
	if m == nil {
		return fmt.Errorf("no block up to %d holds a move with id %s\n"+
			"It may still be saved until its expiry, so ordering another could pay twice. "+
			"If a kestrel command sent it, run that again: it sends the same order, and makes no second", answer.Height, id)
	}
	text := fmt.Sprintf("Move %s\nis %s,\nfrom %s,\nsaved at %s", m.Id, describe(m), m.Sender, moment(m.Saved))
	if fee := m.Fee + m.Tip; fee > 0 {
		text += ", for a fee of " + phrase.Dollars(fee)
	}
	if m.Reference != "" {
		text += ",\nunder a reference with the hash " + m.Reference
	}
	switch {
	case m.Withdrawal != nil:
		// Anyone can buy their own overdraft for a few cents, so its amount must not come first.
		if sale := m.Withdrawal.Sale; sale != nil {
			text = fmt.Sprintf("%s has arrived.\n\n%s", sale.ArrivedValue(), text)
		}
		return w.trackWithdrawal(ctx, id, m, fmt.Sprintf("%s, on page %d of epoch %d.\n\n", text, m.Withdrawal.Page, m.Withdrawal.Epoch), untilFinal)
	case m.Message != nil:
		return w.trackMessage(ctx, id, m, fmt.Sprintf("%s, in epoch %d.\n\n", text, m.Message.Epoch), untilFinal)
	}
	return w.report(m, text+". It is final.\n")
}

func (w *Wallet) trackMessage(ctx context.Context, id chain.MoveID, m *api.Move, opening string, untilFinal bool) error {
	v := w.verdictOf(ctx, m)
	if err := w.reportWith(m, v, opening+v.why()+"\n"); err != nil || !untilFinal || v.answer.GetConfirmed() || v.lost() {
		return errors.Join(err, v.err())
	}
	for wait.For(ctx, askAgainAfter) {
		status, err := w.Ledger.Status(ctx)
		if err != nil {
			return fmt.Errorf("waiting for epoch %d to be confirmed: %w", m.Message.Epoch, err)
		}
		if status.ConfirmedEpoch < m.Message.Epoch {
			continue
		}
		if m, err = w.savedMove(ctx, id); err != nil {
			return err
		}
		if status.ConfirmedEpoch >= m.Message.Epoch { // After a restore it may have been saved again, in a later epoch.
			v = w.verdictOf(ctx, m)
			return errors.Join(w.reportWith(m, v, v.why()+"\n"), cmp.Or(v.err(), v.unknown))
		}
	}
	return ctx.Err()
}

func (w *Wallet) trackWithdrawal(ctx context.Context, id chain.MoveID, m *api.Move, opening string, untilFinal bool) error {
	shown := m.Withdrawal
	var v verdict
	if !arrived(shown) {
		if v = w.askVerdict(ctx, m.Message); v.lost() {
			return v.err()
		}
		opening += v.why() + "\n"
	}
	err := w.reportWith(shown, v, opening+describeStage(shown, v))
	if err == nil && untilFinal && !arrived(shown) {
		_, waiting := w.Ledger.AwaitWithdrawal(ctx, id, func(d *api.Withdrawal) {
			if d.Differs(shown) {
				shown, err = d, w.report(d, describeStage(d, v))
			}
		})
		err = errors.Join(err, waiting)
	}
	switch {
	case err != nil || shown.Sale != nil || shown.Stage == api.Stage_STAGE_PAID:
		return err
	case shown.Stage == api.Stage_STAGE_REJECTED:
		return fmt.Errorf("%w: %s", ErrRejected, shown.Rejection)
	}
	return v.err()
}

// arrived reports whether a withdrawal's owner has nothing more to wait for.
func arrived(d *api.Withdrawal) bool { return d.Sale != nil || d.Stage.Final() }

func describeStage(d *api.Withdrawal, v verdict) string {
	stage, when := d.Stage.Word(), "There is no telling when it will be settled."
	switch {
	case d.Sale == nil && d.Owed != nil:
		stage = "owed"
	case d.Sale != nil:
		stage, when = "bought", fmt.Sprintf("That is %s less than the amount, and it came at %s.", d.Value().Asset.Of(d.Value().Units-d.Sale.ArrivedValue().Units), moment(d.Saved))
	case d.Stage.Final():
		when = fmt.Sprintf("Settled at %s.", moment(d.Settled))
	case v.answer != nil && v.rejected():
		when = "Expect no payout: the ledger will record the rejection once the epoch is confirmed."
	case d.Expected.GetHeight() > d.Latest.GetHeight():
		when = fmt.Sprintf("Expected at %s, although promised by %s.", moment(d.Expected), moment(d.Latest))
	case d.Expected != nil && d.Delayed:
		when = fmt.Sprintf("Expected at %s, but no time can be promised.", moment(d.Expected))
	case d.Expected != nil:
		when = fmt.Sprintf("Expected at %s, and at the latest %s.", moment(d.Expected), moment(d.Latest))
	}
	if d.Overdue && d.Sale == nil && d.Owed == nil {
		stage = "overdue"
	}
	return fmt.Sprintf("%-10s %s\n%10s %s\n", stage, d.Why, "", when)
}

func moment(m *api.Moment) string {
	return fmt.Sprintf("%s (block %d)", clock(m.GetTime().AsTime()), m.GetHeight())
}

// clock gives the date only if it is not today's.
func clock(t time.Time) string {
	t = t.Local()
	if t.Format(time.DateOnly) != time.Now().Format(time.DateOnly) {
		return t.Format(time.DateTime)
	}
	return t.Format(time.TimeOnly)
}
