package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// The results that a row can have.
const (
	rowUnsent   = "unsent"   // This run did not send it, and the ledger did not have it.
	rowUnknown  = "unknown"  // It may be saved, or may yet be.
	rowRefused  = "refused"  // The ledger does not take it as it is.
	rowSaved    = "saved"    // It is in a block, and Kestrel may still reject it.
	rowPaid     = "paid"     // The recipient has the money.
	rowRejected = "rejected" // It was saved, and the recipient will never have the money.
)

// RowResult is what has become of a row of a payout.
type RowResult struct {
	Row       int       `json:"row"`
	Reference string    `json:"reference"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount"`
	Tag       chain.Tag `json:"tag,omitempty"`
	Result    string    `json:"result"`
	ID        string    `json:"id,omitempty"`
	Height    uint64    `json:"height,omitempty"`
	Why       string    `json:"why,omitempty"`

	maxAccountFee uint64
	opens         bool
	since         uint64 // the height from which this machine knows of it, or 0
	takenAt       uint64 // the block of the move that has its reference, or 0
}

// Payout withdraws to each row once. It sends nothing unless the ledger would take every row. The results are whole even after an error.
func (w *Wallet) Payout(ctx context.Context, rows []sheet.Row, untilFinal bool) ([]*RowResult, error) {
	all := make([]*RowResult, len(rows))
	for i, row := range rows {
		all[i] = &RowResult{Row: row.Line, Reference: row.Reference, To: row.To, Amount: row.Amount, Tag: row.Tag, Result: rowUnknown}
		if w.MaxAccountFee != nil {
			all[i].maxAccountFee = *w.MaxAccountFee
		}
	}
	if err := w.preparePayout(ctx, all); err != nil {
		return all, sentNothing(err)
	}
	if err := w.sendRows(ctx, having(all, rowUnsent)); err != nil {
		return all, fmt.Errorf("%w\nRun the command again, here or anywhere. It pays no row twice", err)
	}
	if untilFinal {
		if err := w.awaitRows(ctx, having(all, rowSaved)); err != nil {
			return all, fmt.Errorf("waiting for the payouts: %w", err)
		}
	}
	return all, problemsOf(having(all, rowRefused, rowRejected))
}

// preparePayout checks every row, shows the terms, and notes which rows are about to be sent.
func (w *Wallet) preparePayout(ctx context.Context, all []*RowResult) error {
	status, err := w.checkChain(ctx)
	if err != nil {
		return err
	}
	// The balances are read before the rows. Otherwise what another machine pays meanwhile would look like an overdraft.
	account, err := w.account(ctx, w.Key())
	if err != nil {
		return err
	}
	var inKestrel *api.UnconfirmedBalance
	if len(w.Watchers) > 0 {
		inKestrel = w.balanceInKestrel(ctx, totalOf(all), status.Height)
	}
	if err := w.lookUpRows(ctx, all, rowUnsent); err != nil {
		return err
	}
	if err := w.refuseForgottenRows(status, all); err != nil {
		return err
	}
	if err := w.rememberFoundRows(status, all); err != nil {
		return err
	}
	due, saved := having(all, rowUnsent), having(all, rowSaved, rowPaid, rowRejected)
	w.note("The file has %s. Saved before: %s. To pay now: %s.", tally(all), tally(saved), tally(due))
	if err := problemsOf(having(all, rowRefused)); err != nil || len(due) == 0 {
		return err
	}
	if status.Constants.GetRules() == 0 && slices.ContainsFunc(due, func(r *RowResult) bool { return r.Tag != "" }) {
		return fmt.Errorf("the file has tags: %w", chain.NotEnabled)
	}
	fee, count := status.Constants.GetMoveFee(), uint64(len(due))
	newcomers := map[chain.Key]bool{}
	for _, r := range due {
		if r.opens {
			newcomers[r.To] = true
		}
	}
	opened := uint64(len(newcomers))
	if opened > 0 {
		w.note("It opens %s accounts, which now cost %s each.", phrase.Number(opened), phrase.Dollars(status.AccountPrice))
		if status.AccountPrice > *w.MaxAccountFee {
			return errors.New("an account costs more than --max-account-fee")
		}
	} else if account.Account.FreeWithdrawal {
		count--
	}
	if fees := fee*count + opened*status.AccountPrice; fees > account.Account.Balance {
		return fmt.Errorf("the fees are %s, and the ledger balance that pays them is %s", phrase.Dollars(fees), phrase.Dollars(account.Account.Balance))
	}
	switch {
	case inKestrel == nil:
		w.note("Warning: no watcher says what the account holds in Kestrel. Rows that it does not cover will be saved, and then rejected.")
	case inKestrel.Balance < totalOf(due) && !w.Force:
		return fmt.Errorf("this is an overdraft. As of block %d, the account holds %s in Kestrel. That is a watcher's word; to send the rows all the same, pass --force",
			inKestrel.Height, phrase.Dollars(inKestrel.Balance))
	}
	terms := fmt.Sprintf("This is a withdrawal to each of %s, on the chain %q.\nEach has a fee of %s, and if blocks are crowded tips up to %s. Both come from your ledger balance.\nSign them?",
		tally(due), status.Name, phrase.Dollars(fee), phrase.Dollars(w.Ledger.MaxTip()))
	if w.Confirm != nil && !w.Confirm(ctx, terms) {
		return errDeclined
	}
	return w.rememberRows(status, status.Height, due)
}

// rowsPerLookup is how many rows must be looked up within the wallet's timeout.
const rowsPerLookup = 16 * api.MaxBatch

// lookUpRows gives each row what the ledger has for it, or else the result absent.
func (w *Wallet) lookUpRows(ctx context.Context, rows []*RowResult, absent string) error {
	for some := range slices.Chunk(rows, rowsPerLookup) {
		found, err := ask(ctx, w, func(ctx context.Context) ([]client.PayoutResult, error) {
			return w.Ledger.CheckPayout(ctx, w.Key(), asPayout(some))
		})
		if err != nil {
			return fmt.Errorf("asking which rows have been paid: %w", err)
		}
		for i, r := range some {
			r.takenAt, r.opens = found[i].Move.GetSaved().GetHeight(), found[i].Opens
			if found[i].Saved() && found[i].Move.Withdrawal.GetStage() == api.Stage_STAGE_REJECTED {
				// A withdrawal with the row's reference and --anew may have replaced it.
				named := *w
				named.Reference = r.Reference
				later, err := named.payments(ctx, nil, client.Order{Reference: named.referenceAfter(nil, found[i].Move.Id)})
				if err != nil {
					return err
				} else if len(later) > 0 {
					found[i].Move = later[len(later)-1]
				}
			}
			r.take(found[i], absent)
		}
	}
	return nil
}

func (r *RowResult) take(found client.PayoutResult, absent string) {
	r.Result, r.ID, r.Height, r.Why = absent, "", 0, ""
	m := found.Move
	switch {
	case found.Saved() && m == nil:
		r.Result, r.ID, r.Height = rowSaved, found.ID.String(), found.Height
	case found.Saved():
		r.Result, r.ID, r.Height = rowSaved, m.Id, m.Saved.GetHeight()
		if d := m.Withdrawal; d.GetSale() != nil || d.GetStage() == api.Stage_STAGE_PAID {
			r.Result = rowPaid
		} else if d.GetStage() == api.Stage_STAGE_REJECTED {
			r.Result, r.Why = rowRejected, fmt.Sprintf("Kestrel rejected it (%s); to try again, give the row a new reference", d.Rejection)
		}
	case found.Reason == chain.ReferenceTaken:
		r.Result, r.Why = rowRefused, "it has been changed: its reference is that of another move"
		if m != nil {
			r.Why += fmt.Sprintf(", %s, with id %s", describe(m), m.Id)
		}
		r.Why += "; put the row back as it was, and pay any difference in a new one"
	case found.Reason == chain.ReferenceForgotten:
		r.Result, r.Why = rowRefused, whyForgotten(r.since)
	case found.Reason == chain.UnknownAccount:
		r.Result, r.Why = rowRefused, "the recipient has no account; kestrel pay opens one, and so does --max-account-fee"
	case found.Refused():
		r.Result, r.Why = rowRefused, fmt.Sprintf("the ledger refused it as %s; keep its reference when you try again", found.Reason.String())
	}
}

// sendRows gives up once no row has had a result for the wallet's timeout.
func (w *Wallet) sendRows(ctx context.Context, due []*RowResult) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(w.Timeout, func() {
		cancel(fmt.Errorf("no row has been saved for %s: the ledger is down, or blocks are crowded beyond --max-tip", w.Timeout))
	})
	defer stall.Stop()
	var shown time.Time
	found, err := w.Ledger.Payout(ctx, w.Secret, asPayout(due), func(done int) {
		stall.Reset(w.Timeout)
		if time.Since(shown) >= time.Second || done == len(due) {
			shown = time.Now()
			w.note("%s of %s are done.", phrase.Number(uint64(done)), phrase.Number(uint64(len(due))))
		}
	})
	for i, r := range due {
		r.take(found[i], rowUnknown)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// awaitRows follows one row at a time, the last saved first, and looks at the others only when that one is settled.
func (w *Wallet) awaitRows(ctx context.Context, open []*RowResult) error {
	for len(open) > 0 {
		w.note("Waiting for the payout of %s.", tally(open))
		last := slices.MaxFunc(open, func(a, b *RowResult) int { return int(a.Height) - int(b.Height) })
		var id chain.MoveID
		if err := id.UnmarshalText([]byte(last.ID)); err != nil {
			return err
		}
		if _, err := w.Ledger.AwaitWithdrawal(ctx, id, func(d *api.Withdrawal) { w.note("Row %d: %s", last.Row, d.Why) }); err != nil {
			return err
		}
		if err := w.lookUpRows(ctx, open, rowUnknown); err != nil {
			return err
		}
		if lost := having(open, rowUnknown, rowRefused); len(lost) > 0 {
			return fmt.Errorf("the ledger no longer has row %d", lost[0].Row)
		}
		if open = having(open, rowSaved); len(open) > 0 && !wait.For(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

// ReportPayout writes every row's result to a CSV file. It prints them too if JSON is wanted, and otherwise their totals.
func (w *Wallet) ReportPayout(all []*RowResult, file io.Writer) error {
	err := sheet.Write(file, "row", "reference", "to", "amount", "result", "id", "height", "why", "tag")
	for _, r := range all {
		height := ""
		if r.Height > 0 {
			height = strconv.FormatUint(r.Height, 10)
		}
		if err == nil {
			err = errors.Join(sheet.Write(file, strconv.Itoa(r.Row), r.Reference, r.To.String(), receipt.Dollars(r.Amount), r.Result, r.ID, height, r.Why, string(r.Tag)), w.report(r, ""))
		}
	}
	for _, result := range []string{rowPaid, rowSaved, rowRejected, rowRefused, rowUnsent, rowUnknown} {
		if some := having(all, result); len(some) > 0 {
			w.note("%-8s %s", result, tally(some))
		}
	}
	return err
}

func having(rows []*RowResult, results ...string) []*RowResult {
	return slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool { return !slices.Contains(results, r.Result) })
}

func asPayout(rows []*RowResult) (payout []client.PayoutRow) {
	for _, r := range rows {
		payout = append(payout, client.PayoutRow{Reference: r.Reference, To: r.To, Amount: r.Amount, Tag: r.Tag, Since: r.since, MaxAccountFee: r.maxAccountFee})
	}
	return payout
}

func totalOf(rows []*RowResult) (total uint64) {
	for _, r := range rows {
		total += r.Amount
	}
	return total
}

// tally writes "5,000 rows, $174,975.00".
func tally(rows []*RowResult) string {
	noun := "rows"
	if len(rows) == 1 {
		noun = "row"
	}
	return fmt.Sprintf("%s %s, %s", phrase.Number(uint64(len(rows))), noun, phrase.Dollars(totalOf(rows)))
}

func problemsOf(rows []*RowResult) error {
	var problems sheet.Problems
	for _, r := range rows {
		problems = append(problems, sheet.Problem{Line: r.Row, Cause: r.Why})
	}
	if problems == nil {
		return nil
	}
	return problems
}
