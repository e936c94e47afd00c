package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// store keeps a memLog in Pebble: one header, and each entry's term and data
// under its index.
type store struct {
	db     *pebble.DB
	header header
}

type header struct {
	Term uint64
	Vote ID
	Base Position
	Last uint64
}

var headerKey = []byte("header")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("entry"), index) }

// openStore reads the log in dir, which is empty if there is none. Errors
// that Pebble meets in the background, such as a full disk, go to failed.
func openStore(fs vfs.FS, dir string, logger *slog.Logger, failed func(error)) (s *store, log memLog, err error) {
	defer catch(&err)
	options := &pebble.Options{
		FS:                 fs,
		Logger:             pebbleLogger{logger},
		EventListener:      &pebble.EventListener{BackgroundError: failed},
		FormatMajorVersion: pebble.FormatNewest, // tells a torn end of the WAL from corruption
		MemTableSize:       2 * MaxEntry,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	s = new(store)
	if s.db, err = pebble.Open(dir, options); err != nil {
		return nil, memLog{}, err
	}
	if log, err = s.load(); err != nil {
		return nil, memLog{}, errors.Join(err, s.close())
	}
	return s, log, nil
}

func (s *store) load() (memLog, error) {
	value, err := s.get(headerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return memLog{}, nil
	} else if err != nil {
		return memLog{}, err
	}
	if s.header, err = parseFixed[header](value); err != nil {
		return memLog{}, fmt.Errorf("header: %w", err)
	}
	log := memLog{term: s.header.Term, vote: s.header.Vote, base: s.header.Base}
	for index := log.base.Index + 1; index <= s.header.Last; index++ {
		value, err := s.get(entryKey(index))
		if err != nil {
			return memLog{}, fmt.Errorf("entry %d: %w", index, err)
		}
		if len(value) < 8 {
			return memLog{}, fmt.Errorf("entry %d has no term", index)
		}
		log.entries = append(log.entries, &pb.Entry{Index: new(index), Term: new(binary.BigEndian.Uint64(value)), Data: value[8:]})
	}
	return log, nil
}

func (s *store) get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// write makes the writes durable, all or none. After an error the store must
// not be written to again.
func (s *store) write(writes []write) (err error) {
	defer catch(&err)
	batch := s.db.NewBatch()
	for _, w := range writes {
		if err := s.stage(batch, w); err != nil {
			return err
		}
	}
	if !batch.Empty() {
		if err := batch.Commit(pebble.Sync); err != nil {
			return err
		}
	}
	return batch.Close()
}

func (s *store) stage(batch *pebble.Batch, w write) error {
	old := s.header
	s.header = header{Term: w.term, Vote: w.vote, Base: w.base, Last: w.keep + uint64(len(w.entries))}
	if s.header == old && len(w.entries) == 0 {
		return nil
	}
	value, err := binary.Append(nil, binary.BigEndian, s.header)
	if err != nil {
		return err
	}
	err = errors.Join(
		batch.Set(headerKey, value, nil),
		deleteEntries(batch, old.Base.Index, w.base.Index),
		deleteEntries(batch, w.keep, old.Last),
	)
	for _, e := range w.entries {
		key := entryKey(e.GetIndex())
		op := batch.SetDeferred(len(key), 8+len(e.Data))
		copy(op.Key, key)
		binary.BigEndian.PutUint64(op.Value, e.GetTerm())
		copy(op.Value[8:], e.Data)
		err = errors.Join(err, op.Finish())
	}
	return err
}

func deleteEntries(batch *pebble.Batch, after, through uint64) error {
	if after >= through {
		return nil
	}
	return batch.DeleteRange(entryKey(after+1), entryKey(through+1), nil)
}

func (s *store) close() (err error) {
	defer catch(&err)
	return s.db.Close()
}

// catch turns a panic, which is how Pebble reports a failed write, into an error.
func catch(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%v", r)
	}
}
