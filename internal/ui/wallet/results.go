package wallet

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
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
	// Only a report in another asset than dollars has these. It leaves columnAmount empty, since that means dollars.
	columnAsset
	columnAssetAmount
	columns
)

var header = [columns]string{"row", "reference", "to", "amount", "result", "id", "height", "why", "tag", "asset", "asset_amount"}

// widthFor is how many columns a report in some asset has.
func widthFor(d chain.Denomination) int {
	if d.IsDollars() {
		return columnAsset
	}
	return columns
}

func (r *RowResult) cells(o outcome) []string {
	cells := [columns]string{
		columnRow: strconv.Itoa(r.Row), columnReference: r.Reference, columnTo: r.To.String(),
		columnResult: o.Result, columnID: o.ID, columnWhy: o.Why, columnTag: string(r.Tag),
	}
	if o.Height > 0 {
		cells[columnHeight] = strconv.FormatUint(o.Height, 10)
	}
	amount := r.value()
	if amount.Asset.IsDollars() {
		cells[columnAmount] = amount.Plain()
	}
	cells[columnAsset], cells[columnAssetAmount] = amount.Asset.Symbol, amount.Plain()
	return cells[:widthFor(amount.Asset)]
}

// Report is a CSV file of every row's result. It is nil if the earlier report must stay, since that alone has some payment's id.
func Report(all []*RowResult) []byte {
	if all == nil {
		return nil
	}
	var file bytes.Buffer
	_ = sheet.Write(&file, header[:widthFor(totalOf(all).Asset)]...) // A buffer takes it.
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
			w.note("%-8s %s", result, w.tally(some))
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
// It fails if that has a row in another asset, since a file need not name its currency, and --asset may have been forgotten.
func readReport(file []byte, rows []*RowResult) (err error) {
	type payee struct{ reference, to string }
	byPayee := make(map[payee]*RowResult, len(rows))
	for _, r := range rows {
		byPayee[payee{client.Spellings(sheet.AsText(r.Reference))[0], r.To.String()}] = r
	}
	report := sheet.Reread(file, header[:]...)
	if report == nil {
		report = sheet.Reread(file, header[:columnAsset]...)
	}
	for _, cells := range report {
		r := byPayee[payee{client.Spellings(cells[columnReference])[0], cells[columnTo]}]
		if r == nil {
			continue
		}
		symbol, amount := "", cells[columnAmount]
		if len(cells) == columns {
			symbol, amount = cells[columnAsset], cells[columnAssetAmount]
		}
		if symbol != "" && symbol != r.Asset.Symbol {
			err = fmt.Errorf("the earlier results have row %d in %.20q, and this run would pay it in %s; give the right --asset, or move those results away",
				r.Row, symbol, r.value().Asset.Name())
		}
		if cells[columnID] != "" {
			height, _ := strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
			r.reported = outcome{cells[columnResult], cells[columnID], height, cells[columnWhy]}
			r.changed = symbol != r.Asset.Symbol || !sheet.IsAmount(amount, r.value()) || cells[columnTag] != string(r.Tag)
		}
	}
	return err
}
