package wallet

import (
	"bytes"
	"strconv"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// These are the columns of a payout's report, which is its file of results.
const (
	columnRow = iota
	columnReference
	columnTo
	columnAmount
	columnResult
	columnID
	columnHeight
	columnWhy
	columnTag
	columns
)

var header = [columns]string{"row", "reference", "to", "amount", "result", "id", "height", "why", "tag"}

func (r *RowResult) cells(o outcome) []string {
	cells := [columns]string{
		columnRow: strconv.Itoa(r.Row), columnReference: r.Reference, columnTo: r.To.String(), columnAmount: receipt.Dollars(r.Amount),
		columnResult: o.Result, columnID: o.ID, columnWhy: o.Why, columnTag: string(r.Tag),
	}
	if o.Height > 0 {
		cells[columnHeight] = strconv.FormatUint(o.Height, 10)
	}
	return cells[:]
}

// Report is a CSV file of every row's result. It is nil if the earlier report must stay, since that alone has some payment's id.
func Report(all []*RowResult) []byte {
	var file bytes.Buffer
	_ = sheet.Write(&file, header[:]...) // A buffer takes it.
	for _, r := range all {
		if r.onlyReported {
			return nil
		}
		_ = sheet.Write(&file, r.cells(r.known())...)
	}
	return file.Bytes()
}

// PrintPayout prints every row's result if JSON is wanted, and their totals. What it prints is this run's word alone.
func (w *Wallet) PrintPayout(all []*RowResult) (err error) {
	for i := 0; i < len(all) && err == nil; i++ {
		err = w.report(all[i], "")
	}
	for _, result := range []string{rowPaid, rowSaved, rowRejected, rowRefused, rowForgotten, rowUnsent, rowUnknown} {
		if some := having(all, result); len(some) > 0 {
			w.note("%-8s %s", result, tally(some))
		}
	}
	return err
}

// known is this run's outcome, or the earlier one if this run could not ask. A forgotten row may since have been lost
// by a restore, or paid after a rejection. So it keeps its id and its height, and the earlier result is only mentioned.
func (r *RowResult) known() outcome {
	now, earlier := r.outcome(), r.earlier()
	switch {
	case earlier.ID == "" || r.asked && r.Result != rowForgotten:
		return now
	case !r.asked || earlier.Result == rowForgotten:
		return earlier
	}
	now.ID, now.Height = earlier.ID, earlier.Height
	now.Why += " (an earlier run found it " + earlier.Result + ", which can no longer be checked)"
	return now
}

// readReport gives each row what an earlier report says of a saved payment with its reference and its recipient.
func readReport(file []byte, rows []*RowResult) {
	type payee struct{ reference, to string }
	byPayee := make(map[payee]*RowResult, len(rows))
	for _, r := range rows {
		byPayee[payee{client.Spellings(sheet.AsText(r.Reference))[0], r.To.String()}] = r
	}
	for _, cells := range sheet.Reread(file, header[:]...) {
		if r := byPayee[payee{client.Spellings(cells[columnReference])[0], cells[columnTo]}]; r != nil && cells[columnID] != "" {
			height, _ := strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
			r.reported = outcome{cells[columnResult], cells[columnID], height, cells[columnWhy]}
			r.changed = !sheet.IsAmount(cells[columnAmount], r.Amount) || cells[columnTag] != string(r.Tag)
		}
	}
}
