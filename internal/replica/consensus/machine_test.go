package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
)

// record is what an archive keeps of an entry: its first eight bytes, which
// the tests make unique, and a checksum of the whole.
type record struct {
	At    Position
	Value uint64
	Sum   uint32
}

func entryFor(value uint64, size int) []byte {
	data := make([]byte, max(8, size))
	binary.BigEndian.PutUint64(data, value)
	return data
}

// archive is a state machine that remembers every entry. Only its first
// durable records survive a crash.
type archive struct {
	mu        sync.Mutex
	records   []record
	durable   int
	saveEvery int
	imported  int // records
	broken    error
}

func (a *archive) Apply(at Position, data []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if last := lastOf(a.records); at.Index <= last.Index {
		return fmt.Errorf("entry %v comes after %v", at, last)
	}
	a.records = append(a.records, record{at, binary.BigEndian.Uint64(data), crc32.ChecksumIEEE(data)})
	if len(a.records)-a.durable >= a.saveEvery {
		a.durable = len(a.records)
	}
	return a.broken
}

func lastOf(records []record) Position {
	if len(records) == 0 {
		return Position{}
	}
	return records[len(records)-1].At
}

func (a *archive) Saved() Position {
	a.mu.Lock()
	defer a.mu.Unlock()
	return lastOf(a.records[:a.durable])
}

func (a *archive) all() []record {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clip(a.records)
}

func (a *archive) Export() []byte {
	state, _ := binary.Append(nil, binary.BigEndian, a.all()) // A record has a fixed size.
	return state
}

func (a *archive) Import(state []byte) error {
	all := make([]record, len(state)/binary.Size(record{}))
	if _, err := binary.Decode(state, binary.BigEndian, all); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(all) <= len(a.records) {
		return errors.New("no new records")
	}
	more := all[len(a.records):]
	a.records = append(a.records, more...)
	a.durable, a.imported = len(a.records), a.imported+len(more)
	return nil
}

func (a *archive) Replace(state []byte) error {
	replaced := new(archive)
	if err := replaced.Import(state); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.records, a.durable, a.imported = replaced.records, replaced.durable, a.imported+replaced.imported
	return nil
}

func (r record) name() (name Name) {
	binary.BigEndian.PutUint64(name[:], r.Value)
	return name
}

func (a *archive) NameOf(data []byte) Name {
	return record{Value: binary.BigEndian.Uint64(data)}.name()
}

func (a *archive) Newest() Name {
	if all := a.all(); len(all) > 0 {
		return all[len(all)-1].name()
	}
	return Name{}
}

func (a *archive) Has(at Position, name Name) Standing {
	if slices.ContainsFunc(a.all(), func(r record) bool { return r.At == at && r.name() == name }) {
		return Held
	}
	return Lacked
}

// afterCrash is the archive that a reboot would find.
func (a *archive) afterCrash() *archive {
	a.mu.Lock()
	defer a.mu.Unlock()
	return &archive{records: slices.Clone(a.records[:a.durable]), durable: a.durable, saveEvery: a.saveEvery}
}
