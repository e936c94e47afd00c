package sheet

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

var payee = chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, 32)))

// ignored are the other columns that these tests' files have.
var ignored = strings.Fields("note a b gross name date count fee 1")

func read(text string) ([]Row, error) {
	return ReadPayouts([]byte(strings.ReplaceAll(text, "@", payee.String())), chain.Denomination{}, Ignored{Columns: ignored, Titles: []string{"Payouts May"}})
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	for name, text := range map[string]string{
		"plain":           "reference,to,amount\né 1,@,1234.5\n007,@,3\n",
		"no header":       "é 1,@,1234.50\n007,@,3.00",
		"Excel":           "\ufeffReference,To,Amount\r\né 1,@,\"$1,234.50 \"\r\n007,@,$3.00\r\n,,\r\n",
		"German":          "sep=;\nreference;to;amount\né 1;@;1.234,50 $\n007;@;3,00 $\n",
		"French":          "reference\tto\tamount\ré 1\t@\t1\u202f234,5\r007\t@\t3\r",
		"title and total": "Payouts, \"May\"\n\nnote,amount,to,reference\n\"a\nb\", 1234.5000, @, é 1 \n,3,@,007\n,1237.50,,Total\n",
	} {
		rows, err := read(text)
		if err != nil || len(rows) != 2 {
			t.Errorf("%s: %v, %v", name, rows, err)
		} else if a, b := rows[0], rows[1]; a.Reference != "é 1" || a.To != payee || a.Amount != 1234_50 || b.Reference != "007" || b.Amount != 3_00 {
			t.Errorf("%s is read as %v", name, rows)
		}
	}
}

func TestADoubtfulRowIsNamedWithItsCause(t *testing.T) {
	for row, cause := range map[string]string{
		`b,@,1.234`: "ambiguous", `b,@,"1,000"`: "ambiguous", `b,@,1,234.50`: "4 cells", `b,@,25,50`: "4 cells", `b,@`: "2 of the 3",
		`b,@,-5`: "not an amount", `b,@,1234.567`: "not an amount", `b,@,€5`: "not an amount", `b,@,1E+3`: "not an amount", `b,@,0`: "zero",
		`a,@,1`: "also that of row 2", `,@,1`: "empty", `1.23457E+11,@,1`: "in place of a value", "\xe9,@,1": "UTF-8", `'=b,@,1`: "mark",
		`b,@x,1`: "recipient", `Total,,2`: "recipient", `"b,@,1`: "quotation", `b,@,184467440737095516.15`: "total",
	} {
		rows, err := read("reference,to,amount\na,@,1\n" + row + "\n")
		if rows != nil || err == nil || !strings.HasPrefix(err.Error(), "row 3: ") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v, %v; want %q", row, rows, err, cause)
		}
	}
	for _, text := range []string{
		"", "reference,to,amount\n", "a,@,1\nreference,to,amount\nb,@,1", "reference,to,amount,amount\na,@,1,2", "reference,to,amount,note\na,@,1,234.50,",
		"amount,to,name\n1,@,2", "a,typo,1\nb,@,1",
	} {
		if rows, err := read(text); err == nil {
			t.Errorf("%q is read as %v", text, rows)
		}
	}
}

func TestNoCellIsWrittenAsAFormula(t *testing.T) {
	var out strings.Builder
	if err := Write(&out, "=1+1", "@a", "-2", "a;=b", "a,b", "2.50"); err != nil || out.String() != "'=1+1,'@a,'-2,a;'=b,\"a,b\",2.50\n" {
		t.Errorf("%q, %v", out.String(), err)
	}
}

func TestNoPaymentIsPassedOverAsATitle(t *testing.T) { // bug 843
	for _, above := range []string{"reference;to;amount\na;@;1,50", "a\t@\t1", `a 5" pipe,@,1`, "a,'@,1"} {
		if rows, err := read(above + "\nreference,to,amount\nb,@,2\n"); err == nil {
			t.Errorf("%q is passed over, and the file is read as %v", above, rows)
		}
	}
}

func TestNoCellIsAFormulaWhereSemicolonsSeparate(t *testing.T) { // bug 844
	for _, cell := range []string{"a;=1", "a; =1", `a;"=1`, "a;＝1"} {
		var file strings.Builder
		if err := Write(&file, "1", cell); err != nil {
			t.Fatal(err)
		}
		if _, second, _ := strings.Cut(file.String(), ";"); !strings.HasPrefix(second, "'") {
			t.Errorf("%q is written as %q", cell, file.String())
		}
	}
}

func TestATagColumnIsNeverPassedOver(t *testing.T) { // bug 1122
	rows, err := read("reference,to,amount,Tag\na,@,1.00,007\nb,@,1,\nc,@,1\n")
	if err != nil || len(rows) != 3 || rows[0].Tag != "007" || rows[1].Tag != "" || rows[2].Tag != "" {
		t.Errorf("%v, %v", rows, err)
	}
	for _, text := range []string{"tag\na,@,1,two words", "tag\na,@,1,1.23457E+11", "tag\na,@,1,12345.0", "tag\na,@,1,NULL", "tag,tag\na,@,1,x,y"} {
		if rows, err := read("reference,to,amount," + text); err == nil {
			t.Errorf("%q is read as %v", text, rows)
		}
	}
}

func TestNoPaymentIsPassedOverInsideACell(t *testing.T) { // bug 1363
	for _, text := range []string{"note\na,@,1,\"\nb,@,2,\"", "note\na,@,1,\"rent\nb,@,2,pipe of 5\"\nc,@,3,", "\"note\na,@,1,x\"\nb,@,2,"} {
		if rows, err := read("reference,to,amount," + text); err == nil || !strings.Contains(err.Error(), "quotation mark") {
			t.Errorf("%q gives %v, %v", text, rows, err)
		}
	}
	if _, err := read("reference,to,amount,note\na,@,1,\"it was\n@\""); err != nil {
		t.Errorf("a note that only names an address gives %v", err)
	}
}

func TestACauseThatMostRowsShareIsGivenOnceAndHidesNoOther(t *testing.T) { // bug 3982
	var p Problems
	for line := 2; line < 3002; line++ {
		p = append(p, Problem{line, "no account"})
	}
	p = append(p, Problem{3002, "changed"})
	if want := "rows 2, 3, 4, 5, 6, 7, 8, 9, 10, 11 and 2990 more: no account\nrow 3002: changed"; p.Error() != want {
		t.Errorf("it says:\n%v", p)
	}
}
