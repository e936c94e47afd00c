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
// The file keeps what only an earlier one knew. What is printed is this run's word alone.
func (w *Wallet) ReportPayout(all []*RowResult, earlierFile []byte, file io.Writer) error {
	earlier := readResults(earlierFile)
	err := sheet.Write(file, "row", "reference", "to", "amount", "result", "id", "height", "why", "tag")
	var printing error
	for _, r := range all {
		if err == nil {
			err = r.keeping(earlier).write(file)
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

// keeping adds what an earlier file of results says of the same payment, if that was saved and this run has learnt nothing of it.
//
// If the run could not ask, the line stays as it was. A forgotten row may since have been lost by a restore, or
// paid after a rejection. So it keeps its id and its height, and the earlier result is only mentioned.
func (r *RowResult) keeping(earlier map[[4]string][]string) *RowResult {
	if r.asked && r.Result != rowForgotten {
		return r
	}
	// Writing may mark a cell as text, so the row is compared as it would be written.
	var line bytes.Buffer
	_ = r.write(&line) // A buffer takes it.
	kept := *r
	for payment := range readResults(line.Bytes()) {
		cells := earlier[payment]
		if cells == nil || cells[columnID] == "" {
			continue
		}
		kept.ID = cells[columnID]
		kept.Height, _ = strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
		if r.asked && cells[columnResult] != rowForgotten {
			kept.Why += " (an earlier run found it " + cells[columnResult] + ", which can no longer be checked)"
		} else {
			kept.Result, kept.Why = cells[columnResult], cells[columnWhy]
		}
	}
	return &kept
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
