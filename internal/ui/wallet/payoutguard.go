package wallet

// The ledger forgets a reference after its retention, and knows nothing of another key's. This file stops the rows that it
// would therefore pay again. A row is also the payment of a command with --reference, so each heeds what the other has stored.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

func whyForgotten(height uint64) string {
	return fmt.Sprintf("it was sent at block %d or later and may have been paid, but that is older than the ledger's memory; delete the row", height)
}

// dateRows marks the rows that the ledger does not have, and may have had. The rest
// get their first try, since the ledger may forget that before they are sent.
func (w *Wallet) dateRows(ctx context.Context, status *api.StatusResponse, rows []*RowResult) error {
	j := &job{status: status}
	for _, r := range rows {
		tries := slices.Clone(r.stored.tries)
		if r.Result == rowUnsent {
			ordered, err := w.triesOfOrders(j, r)
			if err != nil {
				return err
			}
			tries = append(tries, ordered...)
		}
		for _, try := range tries {
			a, err := w.ageOf(ctx, j, try)
			if err != nil {
				return err
			}
			if r.tried == nil || a.since < r.tried.Since {
				r.tried = &client.Try{Since: a.since, Cursor: status.Cursor}
			}
			if r.outlived = r.outlived || a.forgotten; a.forgotten && r.takenAt == 0 {
				r.Result, r.Why = rowForgotten, whyForgotten(r.tried.Since)
			}
		}
	}
	return nil
}

// triesOfOrders lists those of the commands that had a row's reference.
func (w *Wallet) triesOfOrders(j *job, r *RowResult) (tries []client.Try, _ error) {
	named := *w
	named.Reference = r.Reference
	orders, err := named.readOrders(j)
	if lost, ok := errors.AsType[*RepeatError](err); ok {
		r.orderedEarlier(lost.Earlier)
	} else if err != nil {
		return nil, errUnusable(err)
	}
	for _, k := range append(orders, j.older...) {
		if m, ok := k.Move.(chain.Withdraw); ok && m.To == r.To && m.Tag == r.Tag && chain.SumOf(m) == r.value().Sum() {
			r.ordered = true
		}
		if slices.Contains(client.References(w.Key(), r.Reference), k.Reference) {
			tries = append(tries, k.Try(j.status.Constants))
		} else {
			r.orderedEarlier(k.ID().String())
		}
	}
	return tries, nil
}

// orderedEarlier is for a row whose order has none of its name's references, so that the ledger cannot find it by its name.
func (r *RowResult) orderedEarlier(id string) {
	r.Result, r.Why = rowForgotten, fmt.Sprintf("an earlier release ordered it, as %s; finish that with its own command, and delete the row", id)
}

// heedReport stops the rows that the earlier report calls saved, and that this key has not paid. A reference belongs to
// one key and one chain, so the ledger would pay them again. Only a payment of this key that a restore has lost is due.
func (w *Wallet) heedReport(ctx context.Context, rows []*RowResult) error {
	for _, r := range having(rows, rowUnsent) {
		for _, line := range r.lookAlikes {
			if line.Result != rowRejected {
				r.Result = rowForgotten
				r.Why = fmt.Sprintf("the earlier results say that %+q was saved, as %s, and its reference %+q only looks like that; "+
					"write it as it was, or if it is another payment, give it one that looks different", line.cells[columnReference], line.ID, r.Reference)
			}
		}
		for _, line := range r.reportedBefore {
			if line.Result == rowRejected || slices.Contains(r.stored.ids, line.ID) {
				continue
			}
			if lost, err := w.lostByRestore(ctx, r, line.outcome); err != nil {
				return fmt.Errorf("asking who paid row %d: %w", r.Row, err)
			} else if !lost {
				r.paidOtherwise, r.Result = true, rowForgotten
				r.Why = fmt.Sprintf("the earlier results say that it was saved, as %s, and the ledger has no such payment from this key; "+
					"it may have been paid by another key, on another chain, or too long ago; if it is still due, move those results away", line.ID)
			}
		}
	}
	return nil
}

// lostByRestore reports whether this key has sent a row, and the ledger lacks the reported move though it remembers that block.
func (w *Wallet) lostByRestore(ctx context.Context, r *RowResult, reported outcome) (bool, error) {
	if r.tried == nil || reported.Height < r.tried.Since {
		return false, nil
	}
	var id chain.MoveID
	if err := id.UnmarshalText([]byte(reported.ID)); err != nil {
		return false, err
	}
	answer, err := askOf(ctx, w, w.Ledger.Move, id)
	if errors.Is(err, client.ErrPruned) { // What it has pruned is older than this key's try.
		return true, nil
	}
	return answer.GetMove() == nil, err
}

// heedPayouts is for a named payment that the ledger does not have. A payout's row with its name counts as an earlier try.
func (w *Wallet) heedPayouts(ctx context.Context, j *job) error {
	withdrawal, _ := j.move.(chain.Withdraw)
	r := w.newRowResult(client.PayoutRow{Reference: w.Reference, To: withdrawal.To, Amount: withdrawal.Amount, InAsset: withdrawal.InAsset, Tag: withdrawal.Tag})
	if _, err := w.readRecord(j.status.ChainID(), []*RowResult{r}); err != nil {
		return err
	}
	for _, try := range r.stored.tries {
		a, err := w.ageOf(ctx, j, try)
		if err != nil {
			return err
		} else if a.forgotten {
			return &RepeatError{
				what:   fmt.Sprintf("A payout had this reference at block %d. It may have been paid, but that is older than the ledger's memory.", try.Since),
				advice: "To make another, give it another reference",
			}
		}
		j.triedSince(a.since)
	}
	return nil
}
