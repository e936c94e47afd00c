package sheet

import (
	"encoding/csv"
	"io"
	"strings"
)

// Write writes one row. A cell that a spreadsheet would run as a formula gets an apostrophe before it.
func Write(to io.Writer, cells ...string) error {
	safe := make([]string, len(cells))
	for i, cell := range cells {
		safe[i] = cell
		if strings.IndexAny(strings.TrimSpace(cell), "=+-@＝＋－＠") == 0 {
			safe[i] = "'" + cell
		}
		// Where lists are separated by semicolons, a spreadsheet would begin a new cell at one.
		for _, sign := range "=+-@" {
			safe[i] = strings.ReplaceAll(safe[i], ";"+string(sign), ";'"+string(sign))
		}
	}
	return csv.NewWriter(to).WriteAll([][]string{safe})
}
