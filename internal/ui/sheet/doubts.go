package sheet

// This file finds rows that are well formed, and yet may not mean what they would be read as.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// commentMark matches what people put before a row that is not to count. A name such as #1041 begins so too, so the row can be neither paid nor passed over.
var commentMark = regexp.MustCompile(`^(?:[#＃;%!']|//|/\*|--|::|~~|<!--|(?i:rem)\s)`)

// checkSplit refuses an amount that the next cell would continue, if the comma between them were no separator.
func (l layout) checkSplit(r record) error {
	at := l.columns[2]
	if r.separator != ',' || at+1 == len(r.cells) || r.quoted[at] || r.quoted[at+1] {
		return nil
	}
	if joined := r.cells[at] + "," + r.cells[at+1]; mayBeAmount(joined) {
		return fmt.Errorf("its amount may be %.80s, or %.80s with the next cell %.80q; write the amount with two places for cents, and in quotation marks if it has a comma",
			joined, r.cells[at], r.cells[at+1])
	}
	return nil
}

var (
	// otherNameForTag matches what exchanges and banks call the text by which a recipient places money.
	otherNameForTag = regexp.MustCompile(`(?i)tag($|[^e])|memo|message|remittance|verwendungszweck|sub.?account|(payment|extra|deposit|dest\w*).?id|^dt$`)
	currencyColumn  = regexp.MustCompile(`(?i)^(currency(.?code)?|ccy)$`)
	dollarsByName   = regexp.MustCompile(`(?i)^(|usd|(us)?\$|(us )?dollars?|840)$`)
)

// checkUnread refuses a row if a column that is not read may change what its payment is.
func (l layout) checkUnread(r record, tag chain.Tag) error {
	for at, name := range l.header.cells {
		cell := r.cell(at)
		switch {
		case currencyColumn.MatchString(name) && !dollarsByName.MatchString(cell):
			return fmt.Errorf("its currency is %.80q, and only US dollars can be paid", cell)
		case tag != "" || cell == "":
		case otherNameForTag.MatchString(name):
			return fmt.Errorf("it has no tag, and %.80q in the column %.80q would not be sent; name that column tag to send it, or note to leave it out", cell, name)
		case blank(l.header.cells[at:]) && chain.Tag(cell).Validate() == nil:
			return fmt.Errorf("it has no tag, and %.80q in column %d, which has no name, would not be sent; name that column tag to send it, or note to leave it out", cell, at+1)
		}
	}
	return nil
}

// mayBeReversed reports whether rows with no header could as well be amount, address, reference. Bare digits are no rival to a column with cents.
func mayBeReversed(rows []record) bool {
	hasMarks := func(column int) bool {
		return slices.ContainsFunc(rows, func(r record) bool { return notDigit.MatchString(r.cells[column]) })
	}
	return len(rows) > 0 && every(rows, func(r record) bool { return mayBeAmount(r.cells[0]) }) && (hasMarks(0) || !hasMarks(2))
}

func every(rows []record, holds func(record) bool) bool {
	return !slices.ContainsFunc(rows, func(r record) bool { return !holds(r) })
}

var errCutShort = errors.New("it has no line ending, and less in it than the header or the rows above lead one to expect, so the file may have been cut short; " +
	"if the row is whole, end it with a line break")

// endsInPayment reports whether a cut within the row's last cell could leave a well-formed row for another payment.
func (l layout) endsInPayment(r record) bool {
	last := len(r.cells) - 1
	return !r.quoted[last] && (last == l.columns[0] || last == l.columns[2] || last == column(l.header.cells, tagColumn))
}

// ending matches an amount's cents, with their mark and whatever follows them.
var ending = regexp.MustCompile(`([.,]\d+)?\D*$`)

// looksCut reports whether a row with no line ending falls short of the header, or of a form that all the rows above it share.
func (l layout) looksCut(r record, above []record) bool {
	last := len(r.cells) - 1
	switch {
	case last+1 < len(l.header.cells) && !blank(l.header.cells[last+1:]):
		return true
	case len(above) == 0 || !l.endsInPayment(r):
		return false
	case last == l.columns[2]:
		form := func(r record) string {
			return strings.Map(func(c rune) rune {
				if '0' <= c && c <= '9' {
					return '0'
				}
				return c
			}, ending.FindString(r.cells[last]))
		}
		usual := form(above[0])
		return len(usual) >= len(".00") && form(r) != usual && every(above, func(a record) bool { return form(a) == usual })
	case len(above) == 1: // One name shows no pattern.
		return false
	case r.cells[last] == "":
		return every(above, func(a record) bool { return a.cell(last) != "" })
	}
	usual := len(above[0].cell(last))
	return len(r.cells[last]) < usual && every(above, func(a record) bool { return len(a.cell(last)) == usual })
}
