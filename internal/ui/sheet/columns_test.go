package sheet

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAColumnIsKnownOrIgnoredByItsOwner(t *testing.T) { // bugs 2024, 2025, 3010 and 3012
	for name, flag := range map[string]string{
		"Corporate currency": "'Corporate currency'", "Curr": "Curr", "通貨": "'通貨'", "memo": "memo", "kind": "kind",
		"Destination tag": "'Destination tag'", "Tag (optional)": "'Tag (optional)'", "Ann's, net": `'Ann'\''s\, net'`, "": "4",
	} {
		file := []byte("reference;to;amount;" + name + "\na;" + payee.String() + ";1500;JPY\n")
		rows, err := ReadPayouts(file, chain.Denomination{}, Ignored{Columns: []string{"note"}})
		if rows != nil || err == nil || !strings.HasSuffix(err.Error(), " --ignore-column="+flag) || !strings.Contains(err.Error(), `"JPY" in row 2`) {
			t.Errorf("%q gives %v, %v", name, rows, err)
		}
		if rows, err := ReadPayouts(file, chain.Denomination{}, Ignored{Columns: []string{strings.ToUpper(name), "4"}}); err != nil || rows[0].Amount != 1500_00 || rows[0].Tag != "" {
			t.Errorf("once %q is ignored, it gives %v, %v", name, rows, err)
		}
	}
}

func TestAKnownColumnCannotBeIgnored(t *testing.T) {
	if rows, err := ReadPayouts([]byte("reference,to,amount,currency\na,"+payee.String()+",1500,JPY\n"), chain.Denomination{}, Ignored{Columns: []string{"currency"}}); err == nil {
		t.Errorf("it is read as %v", rows)
	}
}

func TestTwoSpellingsOfAReferenceAreOne(t *testing.T) {
	if rows, err := read("reference,to,amount\nren\u00e9,@,1\nrene\u0301,@,1\n"); err == nil || !strings.Contains(err.Error(), "also that of row 2") {
		t.Errorf("%v, %v", rows, err)
	}
}
