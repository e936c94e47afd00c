package sheet

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A file is refused whole, or each of its rows is on a line of its own and pays something.
func FuzzPayoutFile(f *testing.F) {
	to := chain.Key{1}.String()
	f.Add([]byte("reference,to,amount\na," + to + ",1.50\nb," + to + ",\"1,200.00\"\n"))
	f.Add([]byte("\ufeffreference;to;amount;tag\r\na;" + to + ";1,50;7\r\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		rows, err := ReadPayouts(file, chain.Denomination{}, Ignored{})
		if err != nil && len(rows) > 0 {
			t.Fatalf("%d rows come with the error %v", len(rows), err)
		}
		line := 1
		for _, row := range rows {
			if row.Line <= line || row.Amount == 0 {
				t.Fatalf("after line %d comes %+v", line, row)
			}
			line = row.Line
		}
	})
}
