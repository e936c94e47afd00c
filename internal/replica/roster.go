package replica

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The roster is stored with the log, which no backup has, so a restore would bring back every key that has been replaced.
// A replica that knows of such a key therefore keeps a copy of its roster in a file, and backups carry that.
// The file needs no trust, since a certificate counts only if the authority has signed it.
const (
	rosterFile   = "roster"
	rosterFormat = 1
	// rosterPause is how often the copy is compared with the roster.
	rosterPause = time.Second
)

// readRoster returns an empty roster if the directory has no copy. It checks no signature.
func readRoster(disk vfs.FS, dir string) (place.Roster, error) {
	path := filepath.Join(dir, rosterFile)
	data, err := storage.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return place.Roster{}, nil
	}
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	if err := wire.CheckVersion(path, r.U8(), rosterFormat); err != nil {
		return nil, err
	}
	roster := place.ReadRoster(r)
	return roster, r.Done()
}

func writeRoster(disk vfs.FS, dir string, roster place.Roster) error {
	w := wire.Writer{rosterFormat}
	roster.Write(&w)
	return storage.Write(disk, filepath.Join(dir, rosterFile), w)
}

// recallRoster comes before the member runs, so that it never deals with a key that the copy refuses.
func (r *Replica) recallRoster(disk vfs.FS, dataDir string) {
	roster, err := readRoster(disk, dataDir)
	if err != nil {
		r.log.Warn("cannot read the copy of the roster; after a restore, check kestrel generations", "error", err)
	}
	for _, c := range roster {
		r.member.Learn(c)
	}
}

// keepRosterCopied writes the copy whenever it is out of date, missing or damaged.
func (r *Replica) keepRosterCopied(ctx context.Context, disk vfs.FS, dataDir string) error {
	failing := false
	for wait.For(ctx, rosterPause) {
		roster := r.member.Status().Roster
		if !slices.ContainsFunc(roster, func(c place.Certificate) bool { return c.Generation > 1 }) {
			continue
		}
		copied, err := readRoster(disk, dataDir)
		// The copy may have been unreadable at the start, and know more.
		roster, _ = roster.With(r.authority, copied...)
		if storage.IsDamage(err) || err == nil && !slices.Equal(copied, roster) {
			err = writeRoster(disk, dataDir, roster)
		}
		if err != nil && !failing {
			r.log.Warn("cannot copy the roster, so backups may not know of a replaced key", "error", err)
		}
		failing = err != nil
	}
	return nil
}

// draftRoster adds what the replica knows to what the backup does, so a replica that is behind takes nothing away.
func (c BackupConfig) draftRoster(disk vfs.FS, authority chain.Key, draft string) error {
	var roster place.Roster
	for _, dir := range []string{c.To, c.DataDir} {
		copied, err := readRoster(disk, dir)
		if err != nil && !storage.IsDamage(err) {
			return err
		}
		roster, _ = roster.With(authority, copied...)
	}
	if len(roster) == 0 {
		return nil
	}
	return writeRoster(disk, draft, roster)
}
