package wallet

// A payout's report is its file of results. Each row's line is derived from the record. But the report is all that two keys share,
// and all that releases before 727021fe kept of a move's id. So it is read before anything is paid, and no id is dropped from it.

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// These are the columns of a report.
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
	// Only a report with another asset than dollars has these. Such a line leaves columnAmount empty, since that means dollars.
	columnAsset
	columnAssetAmount
	columns
)

var header = [columns]string{"row", "reference", "to", "amount", "result", "id", "height", "why", "tag", "asset", "asset_amount"}

var anID = regexp.MustCompile(`\b[[:xdigit:]]{64}\b`)

// reportLine is a line of a report that was read.
type reportLine struct {
	outcome
	cells   [columns]string
	row     *RowResult // the one with its reference and its recipient, or nil
	changed bool       // That row has another amount, asset or tag.
}

type reportLines []*reportLine

// same is the first outcome that is of the very payment that its row asks for, or zero.
func (lines reportLines) same() outcome {
	for _, line := range lines {
		if !line.changed {
			return line.outcome
		}
	}
	return outcome{}
}

func (lines reportLines) have(id string) bool {
	return slices.ContainsFunc(lines, func(line *reportLine) bool { return line.ID == id })
}

// earlierReport is what a report held when it was read.
type earlierReport struct {
	lines      reportLines // those that have an id
	otherAsset error       // It says that a row is there in another asset.
	unread     []string    // the ids in what could not be read
}

// readReport also gives each row its lines.
func readReport(file []byte, rows []*RowResult) (report earlierReport) {
	type payee struct{ reference, to string }
	byPayee := make(map[payee]*RowResult, len(rows))
	byLooks := make(map[payee][]*RowResult, len(rows))
	for _, r := range rows {
		byPayee[payee{client.Spellings(sheet.AsText(r.Reference))[0], r.To.String()}], r.reported, r.lookAlikes = r, nil, nil
		seen := payee{looks(sheet.AsText(r.Reference)), r.To.String()}
		byLooks[seen] = append(byLooks[seen], r)
	}
	lines, unread := sheet.Reread(file, header[:], header[columnReference], header[columnTo], header[columnID])
	report.unread = anID.FindAllString(unread, -1)
	for _, read := range lines {
		cells := read.Cells
		var to chain.Key
		if to.UnmarshalText([]byte(cells[columnTo])) != nil || hasStrayID(read) { // Its cells are not under their names.
			report.unread = append(report.unread, anID.FindAllString(read.Text, -1)...)
			continue
		}
		cells[columnTo] = to.String()
		height, _ := strconv.ParseUint(cells[columnHeight], 10, 64) // It is left out if it cannot be read.
		line := &reportLine{
			outcome: outcome{cells[columnResult], anID.FindString(cells[columnID]), height, cells[columnWhy]},
			cells:   [columns]string(cells), row: byPayee[payee{client.Spellings(cells[columnReference])[0], cells[columnTo]}],
		}
		if line.ID != "" {
			report.lines = append(report.lines, line)
			for _, r := range byLooks[payee{looks(cells[columnReference]), cells[columnTo]}] {
				if r != line.row {
					r.lookAlikes = append(r.lookAlikes, line)
				}
			}
		}
		r := line.row
		if r == nil {
			continue
		}
		symbol, amount := cells[columnAsset], cells[columnAmount]
		if symbol != "" {
			amount = cells[columnAssetAmount]
		}
		if symbol != "" && symbol != r.Asset.Symbol {
			report.otherAsset = fmt.Errorf("the earlier results have row %d in %.20q, and this run would pay it in %s; give the right --asset, or move those results away",
				r.Row, symbol, r.value().Asset.Name())
		}
		line.changed = symbol != r.Asset.Symbol || !sheet.IsAmount(amount, r.value()) || cells[columnTag] != string(r.Tag)
		if line.ID != "" {
			r.reported = append(r.reported, line)
		}
	}
	return report
}

// hasStrayID reports whether a line has no id in its column, and has one where none belongs.
func hasStrayID(line sheet.Line) bool {
	if anID.MatchString(line.Cells[columnID]) {
		return false
	}
	free := line.Cells[columnReference] + " " + line.Cells[columnWhy] + " " + line.Cells[columnTag]
	return len(anID.FindAllString(line.Text, -1)) > len(anID.FindAllString(free, -1))
}

// checkUnread fails if the report has an id that would be lost, and that may be some row's.
func (report earlierReport) checkUnread(rows []*RowResult) error {
	if report.unread == nil {
		return nil
	}
	recorded := map[string]bool{}
	for _, r := range rows {
		for _, id := range r.stored.ids {
			recorded[id] = true
		}
	}
	for _, id := range report.unread {
		if !recorded[id] {
			return fmt.Errorf("the earlier results have the id %s in a line that cannot be read, so a row may have been paid; "+
				"mend them, with the columns reference, to and id and one separator throughout, or move them away", id)
		}
	}
	return nil
}

// deriveReport gives the report that takes the place of an earlier one. It is nil if that must stay, since
// it may call a row saved that this run has not accounted for. While the record may lack its ids, it is replaced only to add one.
func deriveReport(file []byte, rows []*RowResult, recordIncomplete bool) []byte {
	earlier := readReport(file, rows)
	if slices.ContainsFunc(rows, (*RowResult).unaccounted) || earlier.checkUnread(rows) != nil {
		return nil
	}
	if recordIncomplete && earlier.lines != nil && !slices.ContainsFunc(rows, (*RowResult).hasNewID) {
		return nil
	}
	lines, shown := [][columns]string{header}, map[string]bool{}
	for _, r := range rows {
		o := r.line()
		lines, shown[o.ID] = append(lines, r.cells(o)), true
	}
	for _, line := range earlier.lines {
		if !shown[line.ID] && !line.replaced() {
			lines, shown[line.ID] = append(lines, line.carried()), true
		}
	}
	width := columnAsset
	if slices.ContainsFunc(lines[1:], func(cells [columns]string) bool { return cells[columnAsset] != "" }) {
		width = columns
	}
	var report bytes.Buffer
	for _, cells := range lines {
		_ = sheet.Write(&report, cells[:width]...) // A buffer takes it.
	}
	return report.Bytes()
}

func (r *RowResult) unaccounted() bool {
	return r.paidOtherwise || !r.asked && slices.ContainsFunc(r.reported, func(line *reportLine) bool { return !slices.Contains(r.stored.ids, line.ID) })
}

func (r *RowResult) hasNewID() bool { return r.line().ID != "" && !r.reported.have(r.line().ID) }

// line is the outcome that the report shows for a row. That is the record's, unless
// another machine or key has meanwhile written more to the report than the record has.
func (r *RowResult) line() outcome {
	own, theirs := r.stored.last, r.reported.same()
	switch news := theirs != r.reportedBefore.same() && theirs.confirmed(); {
	case news && (own.ID == "" || own.ID == theirs.ID && own.Result == rowSaved):
		return theirs
	case own.ID != "":
		return own
	}
	return r.outcome()
}

// replaced reports whether the line is of this key's move that was rejected or lost, and whose row now has another.
// A move that the ledger may have forgotten still stands, whatever has been paid since.
func (line *reportLine) replaced() bool {
	r := line.row
	return r != nil && r.outcome().confirmed() && r.tried != nil && !r.outlived && slices.Contains(r.storedBefore.ids, line.ID)
}

// carried is a line that is kept for its id alone. It is of no row of this run's file, so it has no row's number.
func (line *reportLine) carried() [columns]string {
	cells, r := line.cells, line.row
	cells[columnRow] = ""
	// If the ledger has since given the row no move or another, this one was lost by a restore, or is another key's.
	if r != nil && r.asked && !line.changed && line.Result != rowRejected && r.reportedBefore.have(line.ID) {
		o := line.unconfirmed(outcome{Result: rowUnknown})
		cells[columnResult], cells[columnWhy] = o.Result, o.Why
	}
	return cells
}

func (r *RowResult) cells(o outcome) [columns]string {
	cells := [columns]string{
		columnRow: strconv.Itoa(r.Row), columnReference: r.Reference, columnTo: r.To.String(),
		columnResult: o.Result, columnID: o.ID, columnWhy: o.Why, columnTag: string(r.Tag),
	}
	if o.Height > 0 {
		cells[columnHeight] = strconv.FormatUint(o.Height, 10)
	}
	if amount := r.value(); amount.Asset.IsDollars() {
		cells[columnAmount] = amount.Plain()
	} else {
		cells[columnAsset], cells[columnAssetAmount] = amount.Asset.Symbol, amount.Plain()
	}
	return cells
}

// printPayout prints every row's result if JSON is wanted, and their totals. What it prints is this run's word alone.
func (w *Wallet) printPayout(all []*RowResult) (err error) {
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
