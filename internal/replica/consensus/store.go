package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// store keeps a memLog in Pebble: one summary, the roster, and each entry's term and data
// under its index. One goroutine writes, and any other may call check.
//
// A damaged log is moved aside. If that happens at a boot, the store starts
// empty. If it happens later, the log is written again from memory.
type store struct {
	fs     vfs.FS
	dir    string
	logger *slog.Logger
	failed func(error)

	db      *pebble.DB
	note    vfs.File
	log     memLog // as written
	summary summary
	// unflushed counts the bytes written since the store last asked Pebble to flush.
	unflushed int

	synced  atomic.Uint64 // the Serial of the last summary that is durable
	damaged chan error    // holds news of damage until the writer calls rewrite
	moves   atomic.Uint64 // how many logs it has begun to move aside
	damage  atomic.Uint64 // how many of those moves would outlast a power cut
}

const storeFormat = 4

type summary struct {
	Format  uint8
	Serial  uint64 // counts the writes
	Term    uint64
	Vote    ID
	Vouched bool
	Base    Position
	Last    uint64
	// Terms is a checksum of the entries' terms. When Pebble loses a table, an
	// entry that had been overwritten can come back under a newer summary.
	Terms uint32
	// Roster is a checksum of the roster, for the same reason.
	Roster uint32
}

func summaryOf(log *memLog, serial uint64) summary {
	terms := make([]byte, 0, 8*len(log.entries))
	for _, e := range log.entries {
		terms = binary.BigEndian.AppendUint64(terms, e.GetTerm())
	}
	return summary{
		storeFormat, serial, log.term, log.vote, log.vouched, log.base, log.last().Index,
		crc32.ChecksumIEEE(terms), crc32.ChecksumIEEE(encodeRoster(log.roster)),
	}
}

var summaryKey, rosterKey = []byte("header"), []byte("roster")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("entry"), index) }

// openStore reads the log in dir, which is empty if there is none or it is
// damaged. Failures in the background that are not damage, such as a full disk, go to failed.
func openStore(disk vfs.FS, dir string, logger *slog.Logger, failed func(error)) (*store, memLog, error) {
	s := &store{fs: disk, dir: dir, logger: logger, failed: failed, damaged: make(chan error, 1)}
	// It is read before it is opened for writing, since that deletes whatever a damaged manifest does not list.
	var err error
	s.summary, s.log, err = s.readUpTo(notedSerial(disk, dir))
	if err == nil {
		err = s.open()
	}
	if storage.IsDamage(err) {
		s.summary, s.log = summary{}, memLog{}
		err = s.replace(err)
	}
	s.synced.Store(s.summary.Serial)
	log := s.log
	log.entries = slices.Clone(log.entries)
	return s, log, err
}

func (s *store) options(failed func(error)) *pebble.Options {
	options := storage.PebbleOptions(s.fs, s.logger, failed)
	// By default a write waits while one full memtable is being turned into tables, of 2 MB and one flush each.
	options.MemTableSize, options.MemTableStopWritesThreshold = 2*MaxEntry, 4
	options.TargetFileSizes[0] = 2 * MaxEntry
	return options
}

func (s *store) open() (err error) {
	options := s.options(func(err error) {
		if storage.IsDamage(err) {
			s.report(err)
		} else {
			s.failed(err)
		}
	})
	storage.FlushOnce(s.dir, options)
	s.db, err = storage.OpenGuarded(s.dir, options, func(err error) {
		s.failed(err)
		select {} // Pebble would go on to delete the only copy of some entries. To the log this is a crash.
	})
	if err != nil {
		return err
	}
	s.note, err = s.fs.OpenReadWrite(s.fs.PathJoin(s.dir, serialFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(err, s.close())
	}
	return nil
}

func (s *store) report(damage error) {
	select {
	case s.damaged <- damage:
	default:
	}
}

// readUpTo is read for a log of which a write is known to have been synced.
func (s *store) readUpTo(synced uint64) (summary, memLog, error) {
	h, log, err := s.read()
	if err == nil && h.Serial < synced {
		err = fmt.Errorf("it ends at write %d, but write %d was synced", h.Serial, synced)
	}
	return h, log, err
}

// read reads the log as a boot would find it, and changes no file.
func (s *store) read() (h summary, log memLog, err error) {
	if names, err := s.files(); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return h, log, nil
	}
	defer storage.Catch(&err)
	db, err := storage.OpenPebble(s.dir, storage.ReadOnly(s.options(func(error) {}))) // load meets any damage that matters
	if err != nil {
		return h, log, err
	}
	h, log, err = load(db)
	return h, log, errors.Join(err, db.Close())
}

func load(db *pebble.DB) (h summary, log memLog, err error) {
	value, err := storage.Get(db, summaryKey)
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return h, log, nil
	case err != nil:
		return h, log, err
	}
	if err := wire.CheckFirstByte("the log", value, storeFormat); err != nil {
		return h, log, err
	}
	h, err = stream.ParseFixed[summary](value)
	if err != nil {
		return h, log, fmt.Errorf("summary: %w", err)
	}
	log = memLog{term: h.Term, vote: h.Vote, vouched: h.Vouched, base: h.Base}
	value, err = storage.Get(db, rosterKey)
	if err == nil {
		log.roster, err = decodeRoster(value)
	}
	if err != nil {
		return h, log, fmt.Errorf("roster: %w", err)
	}
	for index := log.base.Index + 1; index <= h.Last; index++ {
		value, err := storage.Get(db, entryKey(index))
		if err != nil {
			return h, log, fmt.Errorf("entry %d: %w", index, err)
		}
		if len(value) < 8 {
			return h, log, fmt.Errorf("entry %d has no term", index)
		}
		log.entries = append(log.entries, &pb.Entry{Index: new(index), Term: new(binary.BigEndian.Uint64(value)), Data: value[8:]})
	}
	if summaryOf(&log, h.Serial) != h {
		return h, log, errors.New("the entries are not those that the summary describes")
	}
	return h, log, nil
}

// check reports damage if a boot would not now find every write that has been synced.
func (s *store) check() {
	moved := s.moves.Load()
	damage := storage.Confirm(s.fs, s.dir, func() error {
		_, _, err := s.readUpTo(s.synced.Load())
		return err
	})
	if damage != nil && s.moves.Load() == moved {
		s.report(damage)
	}
}

// replace moves a damaged log aside, and opens an empty store. What is moved
// aside may be the last copy of an entry, so only an operator deletes it.
func (s *store) replace(damage error) error {
	s.synced.Store(0)
	s.moves.Add(1)
	defer s.damage.Add(1)
	aside, err := s.moveAside()
	s.logger.Warn("found damage", "in", "the log", "error", damage.Error(), "moved_to", aside)
	if err != nil {
		return err
	}
	return s.open() // which syncs the directory that holds both
}

// rewrite replaces a log that was found damaged while it was open.
func (s *store) rewrite(damage error) error {
	_ = s.close() // it may repeat the damage
	whole := s.log.unchanged()
	whole.keep, whole.entries = s.log.base.Index, s.log.entries
	s.summary, s.log = summary{Serial: s.summary.Serial}, memLog{}
	if err := s.replace(damage); err != nil {
		return err
	}
	err := s.write([]write{whole})
	if len(s.damaged) > 0 {
		s.logger.Debug("the old files had more damage", "error", <-s.damaged)
	}
	return err
}

// write makes the writes durable, all or none. After an error the store must
// not be written to again.
func (s *store) write(writes []write) (err error) {
	defer storage.Catch(&err)
	batch, base := s.db.NewBatch(), s.log.base
	for _, w := range writes {
		if err := s.stage(batch, w); err != nil {
			return err
		}
	}
	if batch.Empty() && summaryOf(&s.log, s.summary.Serial) == s.summary {
		return batch.Close()
	}
	s.summary = summaryOf(&s.log, s.summary.Serial+1)
	value, err := binary.Append(nil, binary.BigEndian, s.summary)
	if err := errors.Join(err, batch.Set(summaryKey, value, nil), batch.Set(rosterKey, encodeRoster(s.log.roster), nil)); err != nil {
		return err
	}
	s.unflushed += batch.Len()
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.synced.Store(s.summary.Serial)
	if s.log.base != base && s.unflushed >= flushBytes {
		s.unflushed = 0
		_, err = s.db.AsyncFlush()
	}
	return errors.Join(err, noteSerial(s.note, s.summary.Serial), batch.Close())
}

// flushBytes is the least that is worth a flush when entries are dropped. Until a flush they
// stay in Pebble's write-ahead logs, which would otherwise each grow to the size of a memtable.
const flushBytes = 2 << 20

func (s *store) stage(batch *pebble.Batch, w write) error {
	err := errors.Join(
		deleteEntries(batch, s.log.base.Index, w.base.Index),
		deleteEntries(batch, w.keep, s.log.last().Index),
	)
	s.log.change(w)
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
	if s.db == nil {
		return nil
	}
	defer storage.Catch(&err)
	db, note := s.db, s.note
	s.db, s.note = nil, nil
	if note != nil {
		defer note.Close()
	}
	return db.Close()
}
