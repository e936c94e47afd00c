package partclient

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The coder's scratch space is reused, so whatever hostile bytes leave in it must not spoil the next table.
func FuzzColumns(f *testing.F) {
	const rows = 256
	skewed := make([]byte, rows*abi.RecordSize)
	for i := range skewed {
		skewed[i] = byte(i * i / 97 % 5)
	}
	f.Add(appendColumns(nil, skewed, abi.RecordSize))
	f.Add(appendColumn(nil, skewed[:rows]))
	f.Fuzz(func(t *testing.T, hostile []byte) {
		if column, ok := readColumn(new(hostile), rows); ok && len(column) != rows {
			t.Errorf("a column has %d rows", len(column))
		}
		readColumns(make([]byte, len(skewed)), new(hostile), abi.RecordSize)

		table, got := bytes.Clone(skewed), make([]byte, len(skewed))
		copy(table, hostile)
		packed := appendColumns(nil, table, abi.RecordSize)
		if !readColumns(got, &packed, abi.RecordSize) || len(packed) > 0 || !bytes.Equal(got, table) {
			t.Error("a table does not come back as it was")
		}
	})
}
