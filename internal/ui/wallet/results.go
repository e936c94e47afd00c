package wallet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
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

// Report is a CSV file of every row's result. It is nil if the earlier report must stay, since that alone shows who paid.
func Report(all []*RowResult) []byte {
	var file bytes.Buffer
	_ = sheet.Write(&file, "row", "reference", "to", "amount", "result", "id", "height", "why", "tag") // A buffer takes it.
	for _, r := range all {
		if r.paidOtherwise {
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

// readReport gives each row what the whole lines of an earlier report say of the same payment, if that was saved.
func readReport(file []byte, rows []*RowResult) {
	payment := func(cells []string) [4]string {
		return [4]string{client.Spellings(cells[columnReference])[0], cells[columnTo], cells[columnAmount], cells[columnTag]}
	}
	byPayment := make(map[[4]string]*RowResult, len(rows))
	for _, r := range rows {
		cells := r.cells(outcome{})
		cells[columnReference] = sheet.AsText(r.Reference)
		byPayment[payment(cells)] = r
	}
	reader := csv.NewReader(bytes.NewReader(file))
	reader.FieldsPerRecord = columns
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil || cells[columnID] == "" {
			continue
		}
		if r := byPayment[payment(cells)]; r != nil {
			height, _ := strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
			r.reported = outcome{cells[columnResult], cells[columnID], height, cells[columnWhy]}
		}
	}
}
