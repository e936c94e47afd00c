package sheet

import (
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Line is a row that Reread has read.
type Line struct {
	Cells []string
	Text  string // all of it, as it stands in the file
}

// Reread reads a file that Write has made, and that a spreadsheet may have saved since. It gives each row's cells in the order of
// the names. The header must have the needed ones. The rest of the text is unread: a row that is malformed,
// one that was cut before its last cell, and whatever has no header above it.
func Reread(file []byte, names []string, needed ...string) (rows []Line, unread string) {
	text := decode(file)
	for _, separator := range separators {
		records := split(text, separator)
		at := slices.IndexFunc(records, func(r record) bool {
			return !slices.ContainsFunc(needed, func(name string) bool { return column(r.cells, name) < 0 })
		})
		if at < 0 {
			continue
		}
		header, lines := records[at].cells, strings.SplitAfter(text, "\n")
		passed := slices.Clone(lines[:records[at].line-1])
		records = append(records, record{line: len(lines) + 1})
		for i := at + 1; i < len(records)-1; i++ {
			r := records[i]
			own := lines[r.line-1 : records[i+1].line-1]
			if r.err != nil || r.unended && len(r.cells) < len(header) {
				passed = append(passed, own...)
				continue
			}
			cells := make([]string, len(names))
			for i, name := range names {
				cells[i] = r.cell(column(header, name))
			}
			rows = append(rows, Line{cells, strings.Join(own, "")})
		}
		return rows, strings.Join(passed, "")
	}
	return nil, text
}

// IsAmount reports whether a cell is some amount, as Write or any country's spreadsheet has written it.
func IsAmount(cell string, amount chain.Amount) bool {
	if cell == amount.Plain() { // With three decimals, that would be ambiguous in a stranger's file.
		return true
	}
	read, err := currencyOf(amount.Asset).readAmount(cell)
	return err == nil && read == amount.Units
}
