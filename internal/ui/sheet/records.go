package sheet

import (
	"encoding/csv"
	"errors"
	"io"
	"strings"
	"unicode"

	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

const separators = ",;\t|"

func decode(file []byte) string {
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(textfile.Decode(file)))
}

// record is one row's text. If err is set, only line is too.
type record struct {
	line      int
	cells     []string
	quoted    []bool // for each cell, whether it stood in quotation marks
	spaced    []bool // for each cell, whether a space stood before it
	separator rune
	unended   bool // It is the last, and has no line ending.
	err       error
}

// split leaves out empty rows, and trims each cell.
func split(text string, separator rune) (records []record) {
	lines := strings.Split(text, "\n")
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return records
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			records = append(records, record{line: malformed.StartLine, err: malformed.Err})
			continue
		}
		quoted, spaced := make([]bool, len(cells)), make([]bool, len(cells))
		for i, cell := range cells {
			line, column := r.FieldPos(i)
			at := min(column-1, len(lines[line-1]))
			quoted[i], spaced[i] = strings.HasPrefix(lines[line-1][at:], `"`), strings.HasSuffix(lines[line-1][:at], " ")
			cells[i] = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' })
		}
		if !blank(cells) {
			line, _ := r.FieldPos(0)
			unended := text[r.InputOffset()-1] != '\n'
			records = append(records, record{line: line, cells: cells, quoted: quoted, spaced: spaced, separator: separator, unended: unended})
		}
	}
}

func blank(cells []string) bool { return strings.Join(cells, "") == "" }

// cell is empty for a column that the row or its file leaves out.
func (r record) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}
