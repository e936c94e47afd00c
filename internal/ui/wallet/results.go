package wallet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"strconv"

	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// These are the columns of a payout's file of results.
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

func (r *RowResult) write(file io.Writer) error {
	cells := [columns]string{
		columnRow: strconv.Itoa(r.Row), columnReference: r.Reference, columnTo: r.To.String(), columnAmount: receipt.Dollars(r.Amount),
		columnResult: r.Result, columnID: r.ID, columnWhy: r.Why, columnTag: string(r.Tag),
	}
	if r.Height > 0 {
		cells[columnHeight] = strconv.FormatUint(r.Height, 10)
	}
	return sheet.Write(file, cells[:]...)
}

// ReportPayout writes every row's result to a CSV file. It prints them too if JSON is wanted, and otherwise their totals.
func (w *Wallet) ReportPayout(all []*RowResult, file io.Writer) error {
	err := sheet.Write(file, "row", "reference", "to", "amount", "result", "id", "height", "why", "tag")
	var printing error
	for _, r := range all {
		if err == nil {
			err = r.write(file)
		}
		if printing == nil {
			printing = w.report(r, "")
		}
	}
	for _, result := range []string{rowPaid, rowSaved, rowRejected, rowRefused, rowForgotten, rowUnsent, rowUnknown} {
		if some := having(all, result); len(some) > 0 {
			w.note("%-8s %s", result, tally(some))
		}
	}
	return errors.Join(err, printing)
}

// KeepResults gives each row of which a run has learnt nothing what an earlier file of results says of the same payment,
// if that was saved. A run learns nothing if it could not ask, or if the ledger has forgotten blocks that no restore has undone.
func KeepResults(all []*RowResult, earlierFile []byte) {
	earlier := readResults(earlierFile)
	for _, r := range all {
		if r.asked && (r.Result != rowForgotten || r.undone) {
			continue
		}
		// Writing may mark a cell as text, so the row is compared as it would be written.
		var line bytes.Buffer
		_ = r.write(&line) // A buffer takes it.
		for payment := range readResults(line.Bytes()) {
			if cells := earlier[payment]; cells != nil && cells[columnID] != "" {
				r.Result, r.ID, r.Why = cells[columnResult], cells[columnID], cells[columnWhy]
				r.Height, _ = strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
			}
		}
	}
}

// readResults lists the whole lines of a file of results, by the cells that say which payment each is.
func readResults(file []byte) map[[4]string][]string {
	lines, reader := map[[4]string][]string{}, csv.NewReader(bytes.NewReader(file))
	reader.FieldsPerRecord = columns
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return lines
		} else if err == nil {
			lines[[4]string{cells[columnReference], cells[columnTo], cells[columnAmount], cells[columnTag]}] = cells
		}
	}
}
