package archive

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// checkedFile is a note that only a backup has. It spares the next run from reading every block again, and losing it costs only that.
const checkedFile = "checked"

// Checked is what the last run found of a backup.
type Checked struct {
	// Whole is blocks that were all there, each the parent of the next.
	Whole Range
	// Next is where the reading of old blocks goes on, downwards. With 0 it starts again from the top.
	Next  uint64
	sizes map[uint64]int64 // of the files, by their first heights
}

// Vouches reports whether a block was whole, and its file is as long as it was then.
func (c Checked) Vouches(height uint64) bool {
	return c.Whole.First <= height && height <= c.Whole.Last && c.sizes[height-height%segmentBlocks] > 0
}

// PutChecked writes the note, with the present sizes of the files.
func (f Files) PutChecked(c Checked) error {
	var sizes []uint64
	for first := c.Whole.First - c.Whole.First%segmentBlocks; first <= c.Whole.Last; first += segmentBlocks {
		size, err := f.blocks.size(first)
		if err != nil {
			return fmt.Errorf("measuring the file of block %d: %w", first, err)
		}
		sizes = append(sizes, uint64(size))
	}
	var note wire.Writer
	note.U8(notesFormat)
	c.Whole.write(&note)
	note.U64(c.Next)
	wire.WriteList(&note, sizes, func(size uint64, w *wire.Writer) { w.U64(size) })
	return storage.Write(f.fs, f.fs.PathJoin(f.dir, checkedFile), note)
}

// Checked reads the note. Without a good one, the result vouches for nothing.
func (f Files) Checked() Checked {
	note, err := storage.Read(f.fs, f.fs.PathJoin(f.dir, checkedFile))
	r := wire.NewReader(note)
	if err != nil || r.U8() != notesFormat {
		return Checked{}
	}
	c := Checked{readRange(r), r.U64(), map[uint64]int64{}}
	for i, noted := range wire.ReadList(r, 8, (*wire.Reader).U64) {
		first := (c.Whole.First/segmentBlocks + uint64(i)) * segmentBlocks
		if size, err := f.blocks.size(first); err == nil && uint64(size) == noted {
			c.sizes[first] = size
		}
	}
	return c
}
