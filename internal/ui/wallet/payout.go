package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// The results that a row can have.
const (
	rowUnsent    = "unsent"    // This run did not send it, and the ledger did not have it.
	rowUnknown   = "unknown"   // It may be saved, or may yet be.
	rowForgotten = "forgotten" // It may have been paid, and the ledger can no longer tell.
	rowRefused   = "refused"   // The ledger does not take it as it is.
	rowSaved     = "saved"     // It is in a block, and Kestrel may still reject it.
	rowPaid      = "paid"      // The recipient has the money.
	rowRejected  = "rejected"  // It was saved, and the recipient will never have the money.
)

// RowResult is what has become of a row of a payout.
type RowResult struct {
	Row       int       `json:"row"`
	Reference string    `json:"reference"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount"` // It is in cents, and so is 0 for another asset.
	Tag       chain.Tag `json:"tag,omitempty"`
	Result    string    `json:"result"`
	ID        string    `json:"id,omitempty"`
	Height    uint64    `json:"height,omitempty"`
	Why       string    `json:"why,omitempty"`

	// These are set for another asset than dollars.
	Asset assetJSON `json:"asset,omitzero"`
	Units uint64    `json:"units,omitempty,string"`

	maxAccountFee uint64
	opens         uint64         // It counts the accounts that its recipient lacks.
	asked         bool           // The ledger has said whether it has the row.
	tried         *client.Try    // the first that this machine knows of, or nil
	outlived      bool           // That try is older than the ledger's memory.
	message       *api.MessageID // nil until the row is found saved
	takenAt       uint64         // the block through which its name finds a move, or 0

	payment       string      // from hashOfPayment
	stored        stored      // what the record has
	ordered       bool        // A command with --reference has stored an order for this very payment.
	reported      reportLines // the report's lines that have an id, its reference and its recipient
	lookAlikes    reportLines // those that have a reference which only looks like its own
	paidOtherwise bool        // It has been saved, but not as a payment that this key has.

	// These are the same, as they were before this run asked the ledger.
	storedBefore   stored
	reportedBefore reportLines
}

func (w *Wallet) newRowResult(row client.PayoutRow) *RowResult {
	r := &RowResult{Reference: row.Reference, To: row.To, Amount: row.Amount, Tag: row.Tag, Result: rowUnknown}
	r.Asset, r.Units = assetJSON(w.shown(row.InAsset).Asset), row.InAsset.Units
	if w.MaxAccountFee != nil {
		r.maxAccountFee = *w.MaxAccountFee
	}
	return r
}

// Payout withdraws to each row once, and writes each row's result to a report, even after an error.
// It sends nothing unless the ledger would take every row.
func (w *Wallet) Payout(ctx context.Context, rows []sheet.Row, out *ReportFile, untilFinal bool) error {
	all := make([]*RowResult, len(rows))
	for i, row := range rows {
		all[i] = w.newRowResult(row.PayoutRow)
		all[i].Row = row.Line
	}
	var earlier earlierReport
	err := w.updateReport(ctx, out, func(file []byte) ([]byte, error) {
		earlier = readReport(file, all)
		return nil, earlier.otherAsset
	})
	if err != nil {
		return sentNothing(err)
	}
	for _, r := range all {
		r.reportedBefore = r.reported
	}
	status, err := w.checkChain(ctx)
	id := w.ChainID
	if err == nil {
		id = status.ChainID()
	}
	rec, unreadable := w.readRecord(id, all)
	if err = cmp.Or(w.checkTags(all), err, unreadable, earlier.checkUnread(all)); err != nil {
		return errors.Join(sentNothing(err), w.printPayout(all), w.writeReport(ctx, out, all, rec))
	}
	err = w.payRows(ctx, rec, status, all, untilFinal)
	if errors.Is(err, client.ErrRestored) {
		w.reviewAfterRestore(ctx, having(all, rowSaved, rowPaid, rowRejected, rowUnknown))
	}
	// The record comes first, since printing may end the process.
	unrecorded := w.addToRecord(ctx, rec, status, all, false)
	if unrecorded != nil {
		unrecorded = fmt.Errorf("recording the results, which another run can do: %w", unrecorded)
	}
	return errors.Join(err, unrecorded, w.printPayout(all), w.writeReport(ctx, out, all, rec))
}

// reviewAfterRestore asks about some rows again, since nothing that the ledger has said of them can be relied on.
func (w *Wallet) reviewAfterRestore(ctx context.Context, rows []*RowResult) {
	for _, r := range rows {
		if r.Result = rowUnknown; r.ID != "" {
			r.Why = "it was saved, and the ledger has since been restored"
		}
	}
	_ = w.lookUpRows(ctx, rows, rowUnknown) // A row that gets no answer stays unknown, and keeps its id.
}

// writeReport derives the report from the record as it is by now. That is nil if it could not be read.
func (w *Wallet) writeReport(ctx context.Context, out *ReportFile, all []*RowResult, rec *record) error {
	var text []byte
	err := w.updateReport(ctx, out, func(file []byte) ([]byte, error) {
		if rec != nil {
			_ = rec.catchUp() // What this run knows is still true, and the report's own ids stay in any case.
		}
		text = deriveReport(file, all, rec != nil && rec.incomplete)
		return text, nil
	})
	switch {
	case err != nil:
		return fmt.Errorf("writing the results to %s, which another run can do: %w", out.name, err)
	case text == nil:
		w.note("The earlier results in %s are left as they were.", out.name)
	default:
		w.note("Each row's result is in %s.", out.name)
	}
	return nil
}

// checkTags also blanks a tag that is the secret key, since the report would show it.
func (w *Wallet) checkTags(rows []*RowResult) error {
	for _, r := range rows {
		if err := client.CheckTag(w.Signer, r.Tag); err != nil {
			r.Tag, r.Result, r.Why = "", rowRefused, err.Error()
		}
	}
	return problemsOf(rows)
}

const runAgain = "Run the command again, here or anywhere. It pays no row twice"

func (w *Wallet) payRows(ctx context.Context, rec *record, status *api.StatusResponse, all []*RowResult, untilFinal bool) error {
	defer w.notePayer(status.ChainID())()
	if err := w.preparePayout(ctx, rec, status, all); err != nil {
		return sentNothing(err)
	}
	if err := w.sendRows(ctx, having(all, rowUnsent), status.Constants.GetMoveFee()); err != nil {
		return fmt.Errorf("%w\n%s", err, runAgain)
	}
	var doubts error
	if !untilFinal {
		doubts = w.judgeRows(ctx, having(all, rowSaved))
	} else if err := w.awaitRows(ctx, having(all, rowSaved)); err != nil {
		return fmt.Errorf("waiting for the payouts: %w\n%s", err, runAgain)
	}
	if errors.Is(doubts, client.ErrRestored) {
		return doubts
	}
	return cmp.Or(problemsOf(all), doubts)
}

func lastSaved(rows []*RowResult) *RowResult {
	return slices.MaxFunc(rows, func(a, b *RowResult) int { return cmp.Compare(a.Height, b.Height) })
}

// lookUpSaved brings rows that were saved up to date.
func (w *Wallet) lookUpSaved(ctx context.Context, rows []*RowResult) error {
	if err := w.lookUpRows(ctx, rows, rowUnknown); err != nil {
		return err
	}
	if lost := having(rows, rowUnknown, rowRefused, rowForgotten); len(lost) > 0 {
		return fmt.Errorf("the ledger no longer has row %d", lost[0].Row)
	}
	return nil
}

// preparePayout checks every row, shows the terms, and notes which rows are about to be sent.
func (w *Wallet) preparePayout(ctx context.Context, rec *record, status *api.StatusResponse, all []*RowResult) error {
	// The balances are read before the rows. Otherwise what another machine pays meanwhile would look like an overdraft.
	source, err := w.purse(ctx, w.holder(w.Key()))
	if err != nil && source != nil { // The key has no account, so any earlier results are not of this key and chain.
		return errors.Join(err, w.lookUpRows(ctx, all, rowUnsent), w.heedReport(ctx, all))
	} else if err != nil {
		return err
	}
	account := source
	if !w.Asset.IsDollars() {
		if account, err = w.account(ctx, w.Key()); err != nil {
			return err
		}
	}
	var inKestrel *api.UnconfirmedBalance
	if len(w.Watchers) > 0 {
		inKestrel = w.balanceInKestrel(ctx, totalOf(all).Sum(), status.Height)
	}
	if err = w.lookUpRows(ctx, all, rowUnsent); err == nil {
		err = w.dateRows(ctx, status, all)
	}
	if err == nil {
		err = w.heedReport(ctx, all)
	}
	if err == nil {
		err = w.heedOtherKeys(ctx, status, all, false)
	}
	if err != nil {
		for _, r := range having(all, rowUnsent) { // The ledger lacks these, but may have forgotten them.
			r.Result, r.asked = rowUnknown, false
		}
		return err
	}
	if err := w.addToRecord(ctx, rec, status, all, false); err != nil { // The question below may never be answered.
		return errUnusable(err)
	}
	due, saved := having(all, rowUnsent), having(all, rowSaved, rowPaid, rowRejected)
	w.note("The file has %s. Saved before: %s. To pay now: %s.", w.tally(all), w.tally(saved), w.tally(due))
	if err := problemsOf(having(all, rowRefused, rowForgotten)); err != nil || len(due) == 0 {
		return err
	}
	if status.Constants.GetRules() == 0 && slices.ContainsFunc(due, func(r *RowResult) bool { return r.Tag != "" }) {
		return fmt.Errorf("the file has tags: %w", chain.NotEnabled)
	}
	fee, count := status.Constants.GetMoveFee(), uint64(len(due))
	opened, mostForOne := accountsOpenedBy(due)
	if opened > 0 {
		w.note("It opens %s accounts, which now cost %s each.", phrase.Number(opened), phrase.Dollars(status.AccountPrice))
		if mostForOne*status.AccountPrice > *w.MaxAccountFee {
			return fmt.Errorf("an account costs more than --max-account-fee; a recipient needs up to %s", phrase.Dollars(mostForOne*status.AccountPrice))
		}
	} else if source.Account.FreeWithdrawal {
		count--
	}
	if fees := fee*count + opened*status.AccountPrice; fees > account.Account.Balance {
		return fmt.Errorf("the fees are %s, and the ledger balance that pays them is %s", phrase.Dollars(fees), phrase.Dollars(account.Account.Balance))
	}
	switch {
	case inKestrel == nil:
		w.note("Warning: no watcher says what the account holds in Kestrel. Rows that it does not cover will be saved, and then rejected.")
	case inKestrel.Held() < totalOf(due).Units && !w.Force:
		return fmt.Errorf("this is an overdraft. As of block %d, the account holds %s in Kestrel. That is a watcher's word; to send the rows all the same, pass --force",
			inKestrel.Height, w.Asset.Of(inKestrel.Held()))
	}
	terms := fmt.Sprintf("This is a withdrawal to each of %s, on the chain %q.\nEach has a fee of %s, and if blocks are crowded tips up to %s. Both come from your ledger balance.\nSign them?",
		w.tally(due), status.Name, phrase.Dollars(fee), phrase.Dollars(w.Ledger.MaxTip()))
	if w.Confirm != nil && !w.Confirm(ctx, terms) {
		return errDeclined
	}
	if err := w.addToRecord(ctx, rec, status, due, true); err != nil {
		return errUnusable(err)
	}
	return cmp.Or(w.heedOtherKeys(ctx, status, due, true), problemsOf(due))
}

// accountsOpenedBy counts all the accounts that some rows would open, and the most that one recipient needs.
func accountsOpenedBy(rows []*RowResult) (all, most uint64) {
	counted := map[chain.Key]bool{}
	for _, r := range rows {
		if !counted[r.To] {
			counted[r.To], all, most = true, all+r.opens, max(most, r.opens)
		}
	}
	return all, most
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
			r.takenAt, r.opens = found[i].NamedAt, found[i].NewAccounts
			r.take(found[i], absent)
		}
	}
	return nil
}

func (r *RowResult) take(found client.PayoutResult, absent string) {
	r.Result, r.ID, r.Height, r.Why = absent, "", 0, ""
	m := found.Move
	r.asked, r.message = true, m.GetMessage()
	switch {
	case found.Saved() && m == nil:
		r.Result, r.ID, r.Height = rowSaved, found.ID.String(), found.Height
	case found.Saved():
		r.Result, r.ID, r.Height = rowSaved, m.Id, m.Saved.GetHeight()
		if d := m.Withdrawal; d.GetSale() != nil || d.GetStage() == api.Stage_STAGE_PAID {
			r.Result = rowPaid
		} else if d.GetRejection() == "written_off" {
			r.Result, r.Why = rowRejected, "the escrow could not pay it, and the council has written that debt off; the money does not come back"
		} else if d.GetStage() == api.Stage_STAGE_REJECTED {
			r.Result, r.Why = rowRejected, fmt.Sprintf("Kestrel rejected it (%s); to try again, give the row a new reference", d.Rejection)
		} else if d.GetOwed() != nil {
			r.Why = "the escrow has run short, and owes it as a debt; keep its reference, since it is paid once that is covered"
		}
	case found.Reason == chain.ReferenceTaken:
		r.Result, r.Why = rowRefused, "it has been changed: its reference is that of another move"
		if m != nil {
			r.Why += fmt.Sprintf(", %s, with id %s", describe(m), m.Id)
		}
		r.Why += "; put the row back as it was, and pay any difference in a new one"
	case found.Forgotten():
		r.Result, r.Why = rowForgotten, whyForgotten(r.asRow().Since)
	case found.OddName != nil:
		r.Result, r.Why = rowRefused, fmt.Sprintf("the reference %v; type it again", found.OddName)
	case found.Reason == chain.UnsafeKey:
		r.Result, r.Why = rowRefused, "nobody can own the recipient's address, so it can have no account"
	case found.Reason == chain.UnknownAccount:
		r.Result, r.Why = rowRefused, "the recipient has no account"+inAsset(r.value().Asset)+"; kestrel pay opens one, and so does --max-account-fee"
	case found.Refused():
		r.Result, r.Why = rowRefused, fmt.Sprintf("the ledger refused it as %s; keep its reference when you try again", found.Reason.String())
	}
}

// sendRows gives up once no row has had a result for the wallet's timeout, unless the ledger says that moves are waiting for room.
func (w *Wallet) sendRows(ctx context.Context, due []*RowResult, fee uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.NewTicker(w.Timeout)
	defer stall.Stop()
	signing := &timedSigner{Signer: w.Signer}
	go func() { cancel(w.awaitStall(ctx, stall.C, signing)) }()
	var shown time.Time
	found, err := w.Ledger.PayoutAtFee(ctx, signing, asPayout(due), fee, func(done int) {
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

// awaitStall returns at the first tick that neither crowding nor a slow signer explains. The client stops by itself if the signer is too slow.
func (w *Wallet) awaitStall(ctx context.Context, ticks <-chan time.Time, signing *timedSigner) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if signing.take() > w.Timeout/2 {
			continue
		}
		if _, crowded := w.crowding(ctx); !crowded {
			return fmt.Errorf("no row has been saved for %s, and the ledger does not say that it is crowded", w.Timeout)
		}
		w.note("Blocks are crowded beyond --max-tip. The rows are waiting their turn, and this command keeps trying.")
	}
}

// awaitRows follows one row at a time, the last saved first, and looks at the others only when that one is settled.
func (w *Wallet) awaitRows(ctx context.Context, open []*RowResult) error {
	for len(open) > 0 {
		w.note("Waiting for the payout of %s.", w.tally(open))
		last := lastSaved(open)
		var id chain.MoveID
		if err := id.UnmarshalText([]byte(last.ID)); err != nil {
			return err
		}
		tell := func(d *api.Withdrawal) {
			if d.Stage != api.Stage_STAGE_PAID { // The summary says that, of all the rows.
				w.note("Row %d: %s", last.Row, d.Why)
			}
		}
		if _, err := w.Ledger.AwaitWithdrawal(ctx, id, tell); err != nil {
			return err
		}
		if err := w.lookUpSaved(ctx, open); err != nil {
			return err
		}
		if open = having(open, rowSaved); len(open) > 0 && !wait.For(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

func having(rows []*RowResult, results ...string) []*RowResult {
	return slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool { return !slices.Contains(results, r.Result) })
}

// value is the row's money. One of its two sums is 0.
func (r *RowResult) value() chain.Amount { return chain.Denomination(r.Asset).Of(r.Amount + r.Units) }

func (r *RowResult) asRow() client.PayoutRow {
	row := client.PayoutRow{Reference: r.Reference, To: r.To, Tag: r.Tag, MaxAccountFee: r.maxAccountFee}.WithSum(r.value().Sum())
	if r.tried != nil {
		row.Since, row.Cursor = r.tried.Since, r.tried.Cursor
	}
	return row
}

func asPayout(rows []*RowResult) (payout []client.PayoutRow) {
	for _, r := range rows {
		payout = append(payout, r.asRow())
	}
	return payout
}

// totalOf takes rows of one asset.
func totalOf(rows []*RowResult) (total chain.Amount) {
	for _, r := range rows {
		total = r.value().Asset.Of(total.Units + r.value().Units)
	}
	return total
}

// tally writes "5,000 rows, $174,975.00".
func (w *Wallet) tally(rows []*RowResult) string {
	noun := "rows"
	if len(rows) == 1 {
		noun = "row"
	}
	return fmt.Sprintf("%s %s, %s", phrase.Number(uint64(len(rows))), noun, w.Asset.Format(totalOf(rows).Units))
}

// problemsOf names each row that has a Why. If all of those are forgotten, another run will not help, and it is a *RepeatError.
func problemsOf(rows []*RowResult) error {
	var problems sheet.Problems
	for _, r := range rows {
		if r.Why != "" {
			problems = append(problems, sheet.Problem{Line: r.Row, Cause: r.Why})
		}
	}
	switch len(problems) {
	case 0:
		return nil
	case len(having(rows, rowForgotten)):
		return &RepeatError{what: problems.Error(), advice: "To pay any others, run the file again without those rows"}
	}
	return problems
}
