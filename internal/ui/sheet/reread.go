package sheet

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Reread reads a file that Write has made, and that a spreadsheet may have saved since. It gives each row's cells in the order of
// the names, or no rows if no header has them all. It passes over a row that is malformed, or that was cut before its last cell.
func Reread(file []byte, names ...string) (rows [][]string) {
	text := decode(file)
	for _, separator := range separators {
		records := split(text, separator)
		at := slices.IndexFunc(records, func(r record) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return column(r.cells, name) < 0 })
		})
		if at < 0 {
			continue
		}
		header := records[at].cells
		for _, r := range records[at+1:] {
			if r.err != nil || r.unended && len(r.cells) < len(header) {
				continue
			}
			cells := make([]string, len(names))
			for i, name := range names {
				cells[i] = r.cell(column(header, name))
			}
			rows = append(rows, cells)
		}
		return rows
	}
	return nil
}

// IsAmount reports whether a cell is some amount, as Write or any country's spreadsheet has written it.
func IsAmount(cell string, amount chain.Amount) bool {
	if cell == amount.Plain() { // With three decimals, that would be ambiguous in a stranger's file.
		return true
	}
	read, err := currencyOf(amount.Asset).readAmount(cell)
	return err == nil && read == amount.Units
}
