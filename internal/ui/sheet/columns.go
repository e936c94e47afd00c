package sheet

// Any column may change what a row means: it may name another currency, hold the recipient's memo, or show that the
// file is a statement of what has been paid. No list of such names is complete. So a file may have only the columns that
// are read, and those that its owner has named as safe to ignore.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// requiredColumns are in the order of a file that has no header.
var requiredColumns = [...]string{"reference", "to", "amount"}

// These columns may be left out, and their cells may be empty.
const (
	tagColumn      = "tag"
	currencyColumn = "currency"
)

var knownColumns = append(requiredColumns[:], tagColumn, currencyColumn)

func column(header []string, name string) int {
	return slices.IndexFunc(header, func(cell string) bool { return strings.EqualFold(cell, name) })
}

// checkColumns refuses a column that is neither known nor ignored. One with no name goes by its number, unless it is empty.
func (l layout) checkColumns(records []record, ignored []string) error {
	var found, flags []string
	for at, name := range l.header.cells {
		example := ""
		if i := slices.IndexFunc(records, func(r record) bool { return r.cell(at) != "" }); i >= 0 {
			example = fmt.Sprintf(", with %.40q in row %d", records[i].cells[at], records[i].line)
		}
		what := fmt.Sprintf("%.80q", name)
		switch known := column(knownColumns, name) >= 0; {
		case known && column(l.header.cells, name) != at:
			return Problems{{l.header.line, fmt.Sprintf("two columns are named %q; rename one", name)}}
		case known, name == "" && example == "":
			continue
		case name == "":
			name, what = strconv.Itoa(at+1), fmt.Sprintf("column %d, which has no name", at+1)
		}
		if column(ignored, name) < 0 {
			found, flags = append(found, what+example), append(flags, "--ignore-column="+forShell(name))
		}
	}
	if found == nil {
		return nil
	}
	return Problems{{l.header.line, fmt.Sprintf("only the columns %s are read, and it also has:\n    %s\n"+
		"Make sure that the rows are still to be paid, and are no statement, and that they are in %s.\n"+
		"If a recipient needs a column's text, name that column tag. To leave these columns out, add:\n    %s",
		strings.Join(knownColumns, ", "), strings.Join(found, "\n    "), l.currency.fullName(), strings.Join(flags, " "))}}
}

var plainWord = regexp.MustCompile(`^\w+$`)

// forShell writes one item of a list so that it can be pasted into a command.
func forShell(item string) string {
	if plainWord.MatchString(item) {
		return item
	}
	return "'" + strings.NewReplacer(",", `\,`, "'", `'\''`).Replace(item) + "'"
}
