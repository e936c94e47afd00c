package watcher

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// endLog is a file with the ends of confirmed epochs, which the ledger forgets when it prunes. It is a row of records:
//
//	epoch (8) | end (32) | height (8) | hash (32) | digest (8)
//
// Neither epochs nor heights ever fall, and each record's block descends from those of the earlier records. So if the ledger
// has one record's block, all the ends up to there are of its history. A record that is torn or damaged is passed over.
// One goroutine may change the file while others read it.
type endLog struct{ files verdictFiles }

// endRecord says that an epoch had been confirmed with some end by the block of some height and hash.
type endRecord struct {
	epoch  uint64
	end    chain.StateRoot
	height uint64
	hash   chain.Hash
}

const (
	endLogName    = "ends.v1"
	endRecordSize = 88
)

func (l endLog) path() string { return filepath.Join(l.files.dir, endLogName) }

func (p *process) endLog() endLog {
	files := p.verdicts
	files.dir = filepath.Dir(files.dir)
	return endLog{files}
}

func (l endLog) cursorPath() string { return l.path() + ".since" }

// setCursor names the log's history. Each record up to the cursor's height must be of that history.
func (l endLog) setCursor(cursor string) error {
	return storage.Write(l.files.env.Disk(), l.cursorPath(), []byte(cursor))
}

// cursor returns what setCursor was given, or nothing if that cannot be read.
func (l endLog) cursor() string {
	cursor, err := storage.Read(l.files.env.Disk(), l.cursorPath())
	if err != nil {
		return ""
	}
	return string(cursor)
}

func (l endLog) encode(r endRecord) []byte {
	var w wire.Writer
	w.B32(l.files.chain)
	w.U64(r.epoch)
	w.B32(r.end)
	w.U64(r.height)
	w.B32(r.hash)
	digest := sha256.Sum256(w)
	return append(w[len(l.files.chain):], digest[:]...)[:endRecordSize]
}

// add returns nil only once the records would survive a power cut.
func (l endLog) add(records []endRecord) error {
	var data []byte
	for _, r := range records {
		data = append(data, l.encode(r)...)
	}
	return l.files.change(l.files.env.Disk(), l.path(), func(file vfs.File) error {
		info, err := file.Stat()
		if err == nil {
			_, err = file.WriteAt(data, info.Size()/endRecordSize*endRecordSize)
		}
		return err
	})
}

// lastBefore returns the last sound record that is not beyond, and the number of places up to it.
// Both are zero if there is none. Once beyond is true of a record, it must be true of all later ones.
func (l endLog) lastBefore(beyond func(endRecord) bool) (last endRecord, places int, _ error) {
	file, err := l.files.env.Disk().Open(l.path())
	if errors.Is(err, fs.ErrNotExist) {
		return last, 0, nil
	} else if err != nil {
		return last, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return last, 0, err
	}
	count, data := int(info.Size()/endRecordSize), make([]byte, endRecordSize)
	places = sort.Search(count, func(i int) bool {
		for ; i < count && err == nil; i++ {
			err = readAt(file, data, int64(i)*endRecordSize)
			in := wire.NewReader(data)
			r := endRecord{in.U64(), in.B32(), in.U64(), in.B32()}
			if !bytes.Equal(data, l.encode(r)) {
				continue
			}
			if beyond(r) {
				break
			}
			last = r
			return false
		}
		return true
	})
	return last, places, err
}

// endOf fails with fs.ErrNotExist if the log lacks the epoch.
func (l endLog) endOf(epoch uint64) (chain.StateRoot, error) {
	r, places, err := l.lastBefore(func(r endRecord) bool { return r.epoch > epoch })
	if err != nil || places == 0 || r.epoch != epoch {
		return chain.StateRoot{}, cmp.Or(err, fs.ErrNotExist)
	}
	return r.end, nil
}

// cut drops all but so many places. A crash leaves the old file or the new.
func (l endLog) cut(places int) error {
	disk := l.files.env.Disk()
	old, err := disk.Open(l.path())
	if err != nil {
		return err
	}
	defer old.Close()
	next, err := disk.Create(l.path()+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(next, old, int64(places)*endRecordSize)
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := disk.Rename(l.path()+".new", l.path()); err != nil {
		return err
	}
	return storage.SyncDir(disk, l.files.dir)
}
