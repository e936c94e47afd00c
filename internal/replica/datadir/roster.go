package datadir

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The roster is stored with the log, which no backup has, so a restore would bring back every key that has been replaced.
// A replica that knows of such a key therefore keeps a copy of its roster in a file, and backups carry that.
// The file needs no trust, since a certificate counts only if the authority has signed it.
const (
	rosterFormat = 1
	// rosterPause is how often the copy is compared with the roster.
	rosterPause = time.Second
)

// ReadRoster returns an empty roster if the directory has no copy. It checks no signature.
func ReadRoster(disk vfs.FS, dir string) (place.Roster, error) {
	path := filepath.Join(dir, Roster)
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

// WriteRoster replaces the copy in a directory.
func WriteRoster(disk vfs.FS, dir string, roster place.Roster) error {
	w := wire.Writer{rosterFormat}
	roster.Write(&w)
	return storage.Write(disk, filepath.Join(dir, Roster), w)
}

// RecallRoster comes before the member runs, so that it never deals with a key that the copy refuses.
func RecallRoster(member *consensus.Member, disk vfs.FS, dataDir string, log *slog.Logger) {
	roster, err := ReadRoster(disk, dataDir)
	if err != nil {
		log.Warn("cannot read the copy of the roster; after a restore, check kestrel generations", "error", err)
	}
	for _, c := range roster {
		member.Learn(c)
	}
}

// KeepRosterCopied writes the copy whenever it is out of date, missing or damaged.
func KeepRosterCopied(ctx context.Context, member *consensus.Member, disk vfs.FS, dataDir string, log *slog.Logger) error {
	failing := false
	for wait.For(ctx, rosterPause) {
		roster := member.Status().Roster
		if !slices.ContainsFunc(roster, func(c place.Certificate) bool { return c.Generation > 1 }) {
			continue
		}
		copied, err := ReadRoster(disk, dataDir)
		// The copy may have been unreadable at the start, and know more.
		roster, _ = roster.With(member.Credentials().Authority, copied...)
		if storage.IsDamage(err) || err == nil && !slices.Equal(copied, roster) {
			err = WriteRoster(disk, dataDir, roster)
		}
		if err != nil && !failing {
			log.Warn("cannot copy the roster, so backups may not know of a replaced key", "error", err)
		}
		failing = err != nil
	}
	return nil
}
