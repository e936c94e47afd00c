package sheet

// This file finds rows that are well formed, and yet may not mean what they would be read as.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// commentMark matches what people put before a row that is not to count. A name such as #1041 begins so too, so the row can be neither paid nor passed over.
var commentMark = regexp.MustCompile(`^(?:[#＃;%!']|//|/\*|--|::|~~|<!--|(?i:rem)\s)`)

// quotedComment matches such a cell once someone has typed quotation marks around it in a spreadsheet.
var quotedComment = regexp.MustCompile(`^["“„«‘]` + strings.TrimPrefix(commentMark.String(), "^"))

// thousands matches what follows an amount's first comma, even if the whole could not be paid.
var thousands = regexp.MustCompile(`^\D*\d{1,3},\d{3}(\.\d*)?(\s?\p{Lu}{3}|\s?dollars|[^\d\pL]*)$`)

// maySplitAmount reports whether a cell and the next would be one amount, if the comma between them were no separator.
func (r record) maySplitAmount(at int, c currency) bool {
	if r.separator != ',' || at < 0 || at+1 >= len(r.cells) || r.quoted[at] || r.quoted[at+1] {
		return false
	}
	joined := r.cells[at] + "," + r.cells[at+1]
	return c.mayBeAmount(joined) || thousands.MatchString(joined)
}

// checkSplit refuses a row whose payment would be another if one of its commas were no separator. Its last cell would then have been left out.
func (l layout) checkSplit(r record) error {
	at := l.columns[2]
	if r.maySplitAmount(at, l.currency) {
		return fmt.Errorf("its amount may be %.80s,%.80s, or %.80[1]s with the next cell %.80[2]q; write the amount with two places for cents, and in quotation marks if it has a comma",
			r.cells[at], r.cells[at+1])
	}
	if r.maySplitAmount(at-1, l.currency) && l.currency.mayBeAmount(r.cell(at+1)) && !l.numbersFollow {
		return fmt.Errorf("its amount may be %.80s, or %.80s if the cell before it has a comma; put quotation marks around the amount, and any cell that has a comma", r.cells[at], r.cells[at+1])
	}
	if at := slices.Index(r.spaced, true); r.separator == ',' && at > 0 && !slices.Contains(r.spaced[at+1:], true) &&
		l.reads(at) && !l.reads(at-1) && r.cells[at] != "" && r.cells[at-1] != "" && !r.quoted[at-1] {
		return fmt.Errorf("\"%.80s, %.80s\" may be one cell; put quotation marks around it, or remove the space", r.cells[at-1], r.cells[at])
	}
	return nil
}

func (l layout) tagsHaveCents(rows []record) bool {
	at := column(l.header.cells, tagColumn)
	return slices.ContainsFunc(rows, func(r record) bool { return l.currency.mayBeAmount(r.cell(at)) && notDigit.MatchString(r.cell(at)) })
}

func (l layout) reads(at int) bool {
	return slices.Contains(l.columns[:], at) || at == column(l.header.cells, tagColumn)
}

// mayBeReversed reports whether rows with no header could as well be amount, address, reference. Bare digits are no rival to a column with cents.
func (l layout) mayBeReversed(rows []record) bool {
	noFractions := every(rows, func(r record) bool { return !notDigit.MatchString(r.cells[2]) })
	return slices.ContainsFunc(rows, func(r record) bool {
		return l.currency.mayBeAmount(r.cells[0]) && (noFractions || notDigit.MatchString(r.cells[0]))
	})
}

func every(rows []record, holds func(record) bool) bool {
	return !slices.ContainsFunc(rows, func(r record) bool { return !holds(r) })
}

var errCutShort = errors.New("it has no line ending, and less in it than the header or the rows above lead one to expect, so the file may have been cut short; " +
	"if the row is whole, end it with a line break")

// endsInPayment reports whether a cut within the row's last cell could leave a well-formed row for another payment.
func (l layout) endsInPayment(r record) bool {
	last := len(r.cells) - 1
	return !r.quoted[last] && l.reads(last) && last != l.columns[1] // An address has a checksum.
}

var (
	// endings match an amount's cents with their mark, and a currency's sign after it.
	endings = []*regexp.Regexp{regexp.MustCompile(`[.,]\d{2,}\D*$`), regexp.MustCompile(`\D+$`)}
	digit   = regexp.MustCompile(`\d`)
)

// looksCut reports whether a row with no line ending falls short of the header, or of a form that all the rows above it share.
func (l layout) looksCut(r record, above []record) bool {
	last := len(r.cells) - 1
	switch {
	case last+1 < len(l.header.cells):
		return true
	case len(above) == 0 || !l.endsInPayment(r):
		return false
	case last == l.columns[2]:
		return slices.ContainsFunc(endings, func(ending *regexp.Regexp) bool {
			form := func(r record) string { return digit.ReplaceAllString(ending.FindString(r.cells[last]), "0") }
			usual := form(above[0])
			return usual != "" && form(r) != usual && every(above, func(a record) bool { return form(a) == usual })
		})
	case len(above) == 1: // One name shows no pattern.
		return false
	case r.cells[last] == "":
		return every(above, func(a record) bool { return a.cell(last) != "" })
	}
	usual := len(above[0].cell(last))
	return len(r.cells[last]) < usual && every(above, func(a record) bool { return len(a.cell(last)) == usual })
}
