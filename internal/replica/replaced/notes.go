package replaced

import (
	"encoding/binary"
	"maps"

	"github.com/kestrel-bridge/kestrel/chain"
)

// mostNotes take 2.4 MB. Whoever pays for so many replacements leaves later ones without a note.
const mostNotes = 1 << 15

type payment struct {
	Sender    chain.Key
	Reference chain.ReferenceHash
}

type replacement struct {
	Reference chain.ReferenceHash
	Height    uint64
}

// note is a row of the file, and of the answer to a peer, in little-endian order.
type note struct {
	Of payment
	By replacement
}

// notes has the newest replacement of each payment. A restore may have lost that, so a note says only where else to look.
type notes map[payment]replacement

// add reports whether it has changed anything.
func (all notes) add(n note) bool {
	if held, ok := all[n.Of]; held.Height >= n.By.Height || !ok && len(all) >= mostNotes {
		return false
	}
	for earlier, by := range all { // The replaced move may have replaced another.
		if earlier.Sender == n.Of.Sender && by.Reference == n.Of.Reference && by.Height < n.By.Height {
			all[earlier] = n.By
		}
	}
	all[n.Of] = n.By
	return true
}

// prune drops the notes of replacements below a height, and reports whether there were any.
func (all notes) prune(floor uint64) bool {
	before := len(all)
	maps.DeleteFunc(all, func(_ payment, by replacement) bool { return by.Height < floor })
	return len(all) < before
}

// encode adds one byte after the rows once every block has been searched. Release fb3032d8 never does.
func (all notes) encode(searched bool) (data []byte) {
	for of, by := range all {
		data, _ = binary.Append(data, binary.LittleEndian, note{of, by}) // Only a type with no fixed size fails.
	}
	if searched {
		data = append(data, 1)
	}
	return data
}

func decode(data []byte) (rows []note, searched bool) {
	rows = make([]note, len(data)/binary.Size(note{}))
	_, _ = binary.Decode(data, binary.LittleEndian, rows) // There are enough bytes.
	return rows, len(data)%binary.Size(note{}) == 1
}
