package chain

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Columns are the lists of a block that have something for each entry, or some consecutive entries' share of them.
type Columns struct {
	Entries  []Entry
	Messages []Message
	Charges  []Charge
	Sales    []Sale
}

// Columns returns the block's own lists, and not copies.
func (b *Block) Columns() Columns {
	return Columns{b.Entries, b.Outcome.Messages, b.Outcome.Charges, b.Outcome.Sales}
}

// ColumnCount is the number of fields of Columns.
const ColumnCount = 4

// Sizes is how many bytes the items of each column take in an encoded block.
func (c Columns) Sizes() [ColumnCount]int {
	return [...]int{bodySize(c.Entries) - 4, abi.MessageSize * len(c.Messages), chargeSize * len(c.Charges), SaleSize * len(c.Sales)}
}

// ColumnStarts is where the first item of each column lies in an encoded block, given the sizes of its columns.
func ColumnStarts(sizes [ColumnCount]int) (starts [ColumnCount]int) {
	const header, inbox, length = 8 + 8 + 3*32 + 8 + 1, 8 + 4 + 4, 4
	at := 0
	for i, before := range [...]int{1 + header + length, inbox + length, length, length} {
		starts[i] = at + before
		at = starts[i] + sizes[i]
	}
	return starts
}

// DecodeColumns reads items that were cut out of an encoded block. It stops after so many entries.
func DecodeColumns(cut [ColumnCount][]byte, entries int) (c Columns, _ error) {
	r := wire.NewReader(cut[0])
	for c.Entries = make([]Entry, 0, entries); len(c.Entries) < entries && r.Holds(1); {
		e := readEntry(r)
		if e.Move == nil {
			return Columns{}, wire.ErrMalformed
		}
		c.Entries = append(c.Entries, e)
	}
	c.Messages = readAll(cut[1], abi.MessageSize, func(r *wire.Reader) Message { return ParseMessage(r.B32()) })
	c.Charges = readAll(cut[2], chargeSize, func(r *wire.Reader) Charge { return Charge{r.U64(), r.U64()} })
	c.Sales = readAll(cut[3], SaleSize, ReadSale)
	if r.Holds(1) {
		return c, nil
	}
	return c, r.Done()
}

func readAll[T any](data []byte, size int, read func(*wire.Reader) T) []T {
	r, items := wire.NewReader(data), make([]T, len(data)/size)
	for i := range items {
		items[i] = read(r)
	}
	return items
}
