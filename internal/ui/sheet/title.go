package sheet

// A title may say that the amounts are in yen, or in thousands of them, in any language. So may the label of a total. No list of words
// can tell. So unless every row names its currency, a file may have only the titles that its owner has named as safe to ignore.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// title is text that is outside the payments.
type title struct {
	line int
	text string
}

var (
	// separatorHint is a first line that tells a spreadsheet the file's separator.
	separatorHint = regexp.MustCompile(`^"?sep=."?\n`)
	// plainTotal matches the words of a label that says nothing more, but perhaps for a currency.
	plainTotal = regexp.MustCompile(`(?i)^(?:(?:grand |sub)?totals?:?(?: in| ?-)? ?\(?(.*?)\)?:?)?$`)
)

// asWords puts text on one line, without its separators, its quotation marks, or what a terminal would not show.
func asWords(text string) string {
	return strings.Join(strings.FieldsFunc(spellBadBytes(text), func(r rune) bool {
		return !unicode.IsGraphic(r) || unicode.IsSpace(r) || strings.ContainsRune(separators+`"\`, r)
	}), " ")
}

// spellBadBytes writes each byte that is not UTF-8 as <e4>. A flag cannot hold the byte, and one mark for all would make € and £ the same.
func spellBadBytes(text string) string {
	var spelt strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if r == utf8.RuneError && size == 1 {
			fmt.Fprintf(&spelt, "<%x>", text[0])
		} else {
			spelt.WriteRune(r)
		}
		text = text[size:]
	}
	return spelt.String()
}

// titleAbove is all that stands above a header. It is read as plain text, since it need not be well formed.
func titleAbove(text string, header int) title {
	lines := strings.SplitAfterN(text, "\n", max(header, 1))
	above := strings.Join(lines[:len(lines)-1], "")
	return title{1, asWords(separatorHint.ReplaceAllString(above, ""))}
}

// isTotal reports whether a record pays nobody, and is labelled as a total or not at all.
func (l layout) isTotal(r record) bool {
	label := strings.ToLower(r.cell(l.columns[0]))
	return len(r.cells) > slices.Max(l.columns[:]) && r.cells[l.columns[1]] == "" && (label == "" || strings.Contains(label, "total"))
}

// readTotal checks a total against the rows above it, and gives whatever else it says.
func (l layout) readTotal(r record, total uint64) (title, error) {
	stated, err := l.currency.readAmount(r.cells[l.columns[2]])
	if err == nil {
		err = l.currency.check(l.currencyCell(r))
	}
	if err != nil {
		return title{}, fmt.Errorf("it has no recipient, and is not the rows' total: %w", err)
	} else if stated != total {
		return title{}, fmt.Errorf("it has no recipient, and is not the rows' total, which is %s", l.currency.Format(total))
	}
	words := asWords(strings.Join(append([]string{r.cells[l.columns[0]], r.cell(column(l.header.cells, tagColumn))}, r.cells[min(l.width, len(r.cells)):]...), " "))
	if plain := plainTotal.FindStringSubmatch(words); plain != nil && l.currency.check(plain[1]) == nil {
		words = ""
	}
	return title{r.line, words}, nil
}

// checkCurrency refuses a file that leaves the currency of some row to be guessed.
func (l layout) checkCurrency(rows []record, titles []title, ignored []string) error {
	var problems Problems
	if named := slices.IndexFunc(rows, l.namesCurrency); named >= 0 {
		for _, r := range rows {
			if !l.namesCurrency(r) {
				problems = append(problems, Problem{r.line, fmt.Sprintf("it names no currency, though row %d does, so it may be in another than %s; "+
					"name the currency in every row, and give each asset its own file", rows[named].line, l.currency.fullName())})
			}
		}
	}
	if problems != nil {
		return problems
	} else if every(rows, l.namesOneCurrency) {
		return nil
	}
	for _, t := range titles {
		if t.text != "" && !slices.ContainsFunc(ignored, func(text string) bool { return asWords(text) == t.text }) {
			problems = append(problems, Problem{t.line, fmt.Sprintf("the title %q may say what the amounts are in, and this run would pay them in %s.\n"+
				"If that is wrong, give the right --asset. If it is right, give each row the currency %s in a column currency, or add:\n    --ignore-title=%s",
				t.text, l.currency.fullName(), l.currency.Name(), forShell(t.text))})
		}
	}
	if problems != nil {
		return problems
	}
	return nil
}

func (l layout) currencyCell(r record) string { return r.cell(column(l.header.cells, currencyColumn)) }

// currencyNames gives what a row that has been read says of its currency, in its column and in its amount.
func (l layout) currencyNames(r record) string {
	amount := r.cells[l.columns[2]]
	return l.currencyCell(r) + " " + strings.Replace(amount, l.currency.signed.ReplaceAllString(amount, "$1$2"), "", 1)
}

func (l layout) namesCurrency(r record) bool { return l.currencyNames(r) != " " }

// anyDollar matches names that many countries' dollars share, and that a title may therefore narrow.
var anyDollar = regexp.MustCompile(`(?i)^(\$|dollars?|[\s\p{Zs}])*$`)

func (l layout) namesOneCurrency(r record) bool { return !anyDollar.MatchString(l.currencyNames(r)) }
