// Package sheet reads and writes CSV files for people who open them in spreadsheets.
package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Row is one payment of a file.
type Row struct {
	Line int // The first is 1.
	client.PayoutRow

	// Unended says that the file stops within the row's reference, amount or tag, with no line ending.
	// Some programs save every file so, but one that was cut short looks the same.
	Unended bool
}

// Problem is what is wrong with one row.
type Problem struct {
	Line  int
	Cause string
}

// Problems are all that is wrong with a file's rows.
type Problems []Problem

const shownCauses, shownRows = 20, 10

// Error gives each cause once, so that one which most rows share hides no other.
func (p Problems) Error() string {
	var causes []string
	rows, unshown := map[string][]int{}, 0
	for _, problem := range p {
		if rows[problem.Cause] == nil {
			if len(causes) == shownCauses {
				unshown++
				continue
			}
			causes = append(causes, problem.Cause)
		}
		rows[problem.Cause] = append(rows[problem.Cause], problem.Line)
	}
	var lines []string
	for _, cause := range causes {
		lines = append(lines, nameRows(rows[cause])+": "+cause)
	}
	if unshown > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", unshown))
	}
	return strings.Join(lines, "\n")
}

func nameRows(rows []int) string {
	if len(rows) == 1 {
		return fmt.Sprint("row ", rows[0])
	}
	var numbers []string
	for _, row := range rows[:min(len(rows), shownRows)] {
		numbers = append(numbers, fmt.Sprint(row))
	}
	text := "rows " + strings.Join(numbers, ", ")
	if len(rows) > shownRows {
		text += fmt.Sprintf(" and %d more", len(rows)-shownRows)
	}
	return text
}

var errNoColumns = errors.New("no row names the columns reference, to and amount, or has just those three with an address in the middle; " +
	"save the sheet as CSV in UTF-8, and begin it with the row reference,to,amount")

// Ignored is what a file's owner has said to have no bearing on its payments.
type Ignored struct {
	Columns []string // by name, or by number if they have none
	Titles  []string
}

// ReadPayouts reads every row of a file, or none. Whatever could be read in two ways is one of the Problems.
// So are a column and a title that it does not know, unless they are ignored, and any sign of another currency than the asset.
func ReadPayouts(file []byte, asset chain.Denomination, ignored Ignored) ([]Row, error) {
	text := decode(file)
	for _, separator := range separators {
		if l, records, found := findLayout(text, separator); found {
			l.currency = currencyOf(asset)
			err := cmp.Or(checkTitle(text, l.header.line), checkQuoted(append(records, l.header), separator), l.checkColumns(records, ignored.Columns))
			if err != nil {
				return nil, err
			}
			return l.readRows(records, []title{titleAbove(text, l.header.line)}, ignored.Titles)
		}
	}
	return nil, errNoColumns
}

var anAddress = regexp.MustCompile(`(?i)kes1[a-z\d]{20}`)

// checkTitle looks at the plain text above a header, since a payment there may have another separator, or be malformed.
func checkTitle(text string, header int) error {
	if at := anAddress.FindStringIndex(text); at != nil {
		if line := 1 + strings.Count(text[:at[0]], "\n"); line < header {
			return Problems{{line, fmt.Sprintf("it has an address, and is above the header in row %d; move it below, with the same separator, or delete it", header)}}
		}
	}
	return nil
}

// checkQuoted looks for a payment inside a cell, where two stray quotation marks would put it.
func checkQuoted(records []record, separator rune) error {
	isPayment := func(line string) bool { return anAddress.MatchString(line) && strings.ContainsRune(line, separator) }
	for _, r := range records {
		for _, cell := range r.cells {
			if slices.ContainsFunc(strings.Split(cell, "\n"), isPayment) {
				return Problems{{r.line, "one of its cells holds what looks like another payment; remove the quotation marks around that, or else its address"}}
			}
		}
	}
	return nil
}

// layout says where a file keeps each of requiredColumns.
type layout struct {
	header  record // It has no cells if the file has none.
	columns [len(requiredColumns)]int
	width   int

	currency currency
	// numbersFollow says that the column after the amounts has a number in each of several rows.
	numbersFollow bool
}

// findLayout passes over a title, and returns the records that may be payments.
func findLayout(text string, separator rune) (l layout, rest []record, found bool) {
	records := split(text, separator)
	for at, r := range records {
		l = layout{header: r, width: len(r.cells)}
		for i, name := range requiredColumns {
			l.columns[i] = column(r.cells, name)
		}
		if !slices.Contains(l.columns[:], -1) {
			return l, records[at+1:], true
		}
		if slices.ContainsFunc(r.cells, looksLikeAddress) {
			return layout{columns: [...]int{0, 1, 2}, width: 3}, records, len(r.cells) >= 3 && looksLikeAddress(r.cells[1])
		}
	}
	return l, nil, false
}

func looksLikeAddress(cell string) bool { return strings.HasPrefix(strings.ToLower(cell), "kes1") }

func (l layout) readRows(records []record, titles []title, ignored []string) (rows []Row, _ error) {
	var problems Problems
	payments := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !looksLikeAddress(r.cell(l.columns[1])) })
	l.numbersFollow = len(payments) > 1 && !l.tagsHaveCents(payments) && every(payments, func(r record) bool { return l.currency.mayBeAmount(r.cell(l.columns[2] + 1)) })
	var total uint64
	var whole []record // those of rows
	lineOf := map[string]int{}
	for i, r := range records {
		if r.err == nil && slices.Equal(r.cells, l.header.cells) {
			continue
		}
		row, err := l.readRow(r)
		name := client.Spellings(row.Reference)[0]
		switch {
		case err != nil && i == len(records)-1 && l.isTotal(r):
			var label title
			// After a row that could not be read, the total says nothing new.
			if label, err = l.readTotal(r, total); err == nil || problems != nil {
				titles = append(titles, label)
				continue
			}
		case err != nil:
		case r.unended && l.looksCut(r, whole):
			err = errCutShort
		case lineOf[name] != 0:
			err = fmt.Errorf("the reference %q is also that of row %d; each payment needs its own", row.Reference, lineOf[name])
		case total+row.Sum().Units < total:
			err = errors.New("the total is more money than an account can hold")
		}
		if err != nil {
			problems = append(problems, Problem{r.line, err.Error()})
			continue
		}
		rows, whole = append(rows, Row{r.line, row, r.unended && l.endsInPayment(r)}), append(whole, r)
		lineOf[name], total = r.line, total+row.Sum().Units
	}
	if problems == nil && l.header.cells == nil && l.mayBeReversed(whole) {
		problems = Problems{{whole[0].line, "the file has no header, and either its first column or its third may be the amounts; begin it with a row such as reference,to,amount"}}
	}
	if problems != nil {
		return nil, problems
	}
	if rows == nil {
		return nil, errors.New("it has no payment below its header")
	}
	if err := l.checkCurrency(whole, titles, ignored); err != nil {
		return nil, err
	}
	return rows, nil
}

func (l layout) readRow(r record) (row client.PayoutRow, err error) {
	switch {
	case r.err != nil:
		return row, fmt.Errorf("its quotation marks do not pair up: %w", r.err)
	case !r.quoted[0] && commentMark.MatchString(r.cells[0]):
		return row, fmt.Errorf("it begins with the mark %q, so it may be commented out; delete the row, or if it is to be paid, make another column the first", commentMark.FindString(r.cells[0]))
	case len(r.cells) <= slices.Max(l.columns[:]):
		return row, fmt.Errorf("it has %d of the %d cells that a row needs; fill it in, or delete it", len(r.cells), l.width)
	case len(r.cells) > l.width && (!blank(r.cells[l.width:]) || l.columns[2] != l.width-1):
		return row, fmt.Errorf("it has %d cells for %d columns; put quotation marks around a cell that has a comma, as in \"1,250.00\"", len(r.cells), l.width)
	}
	row.Reference = r.cells[l.columns[0]]
	if err := checkReference(row.Reference); err != nil {
		return row, err
	}
	if err := row.To.UnmarshalText([]byte(r.cells[l.columns[1]])); err != nil {
		return row, fmt.Errorf("the recipient %.80q is %w", r.cells[l.columns[1]], err)
	}
	if at := column(l.header.cells, tagColumn); at >= 0 && at < len(r.cells) && r.cells[at] != "" {
		if row.Tag = chain.Tag(r.cells[at]); mangled.MatchString(r.cells[at]) || exported.MatchString(r.cells[at]) {
			return row, fmt.Errorf("the tag %q is what a spreadsheet or an export writes in place of a value; make the column text, and enter it again", row.Tag)
		} else if err := row.Tag.Validate(); err != nil {
			return row, fmt.Errorf("%.80q cannot be sent: %w", row.Tag, err)
		}
	}
	units, err := l.currency.readAmount(r.cells[l.columns[2]])
	return row.WithSum(l.currency.Of(units).Sum()), cmp.Or(l.checkSplit(r), err, l.currency.check(l.currencyCell(r)))
}

var mangled = regexp.MustCompile(`^(\d([.,]\d+)?[Ee]\+\d+|#+|#(REF!|VALUE!|NAME\?|DIV/0!|NUM!|N/A))$`)

// exported matches what programs write for an empty cell, or for a whole number in a column that has empty cells.
var exported = regexp.MustCompile(`^(?i:null|nan|none|n/a|\d+\.0)$`)

// checkReference refuses what a spreadsheet has made of some other text. A row with a changed reference would be paid again.
// Its characters are left to client.CheckName, which is asked only once the ledger has said that the row is unpaid.
func checkReference(text string) error {
	switch {
	case text == "":
		return errors.New("its reference is empty; name the payment")
	case strings.ContainsRune(text, utf8.RuneError):
		return fmt.Errorf("the reference %.80q is not UTF-8; save the file as CSV UTF-8", text)
	case mangled.MatchString(text):
		return fmt.Errorf("the reference %q is what a spreadsheet shows in place of a value; make the column text, and enter it again", text)
	case quotedComment.MatchString(text):
		return fmt.Errorf("the reference %.80s has quotation marks of its own, so it is not the one that may have been paid without them; remove them, and make another column the first", text)
	case markedAsText.MatchString(text):
		return fmt.Errorf("the reference %.80q has a spreadsheet's mark for text, such as an apostrophe, which may or may not belong to it; remove the mark", text)
	}
	return nil
}
