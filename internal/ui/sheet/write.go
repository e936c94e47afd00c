package sheet

import (
	"encoding/csv"
	"io"
	"regexp"
)

// Where lists are separated by semicolons, a spreadsheet begins a new cell at one, and may drop the spaces and quotation marks after it.
const formulaStart = `([\p{Z}\p{Cc}"]*[-=+@＝＋－＠])`

var (
	formula = regexp.MustCompile(`(^|;)` + formulaStart)
	// markedAsText matches whatever Write has changed, and what spreadsheets put before text.
	markedAsText = regexp.MustCompile(`^'|^="|;'` + formulaStart)
)

// Write writes one row. A cell that a spreadsheet would run as a formula gets an apostrophe before it.
func Write(to io.Writer, cells ...string) error {
	safe := make([]string, len(cells))
	for i, cell := range cells {
		safe[i] = AsText(cell)
	}
	return csv.NewWriter(to).WriteAll([][]string{safe})
}

// AsText is a cell as Write writes it.
func AsText(cell string) string { return formula.ReplaceAllString(cell, "$1'$2") }
