package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The label holds the archive's format and the chain's id behind a digest, so that damage is not taken for a newer version.
// Every release reads it first, and stops at a format that it does not know. Upgrades go one way, so a release
// writes its own format as soon as it opens an archive, and no earlier release can then misread what it stores.
const (
	labelFile = "label"
	// labelFormat rises with each release that stores anything which the one before cannot read.
	labelFormat = 11
)

// readableFormats are the labels of this release and of all before it.
var readableFormats = []uint32{8, 10, labelFormat}

func readLabel(disk vfs.FS, dir string) (id chain.ID, version uint32, err error) {
	data, err := storage.Read(disk, disk.PathJoin(dir, labelFile))
	if err != nil {
		return id, 0, fmt.Errorf("reading the label of %s: %w", dir, err)
	}
	r := wire.NewReader(data)
	if version = r.U32(); !slices.Contains(readableFormats, version) {
		return id, 0, fmt.Errorf("%w: in %s, the archive has format %d, and this release knows only format 8, 10 or %d", wire.ErrVersion, dir, version, labelFormat)
	}
	return r.B32(), version, r.Done()
}

func writeLabel(disk vfs.FS, dir string, id chain.ID) error {
	var data wire.Writer
	data.U32(labelFormat)
	data.B32(id)
	return storage.Write(disk, disk.PathJoin(dir, labelFile), data)
}

// checkLabel refuses an archive of another chain or of an unknown format. It writes one that is missing or damaged.
func (a *Archive) checkLabel() error {
	id, _, err := readLabel(a.fs, a.dir)
	switch {
	case err == nil && id != a.chain:
		return ErrOtherChain
	case err == nil:
		return nil
	case !storage.IsDamage(err):
		return err
	case !errors.Is(err, fs.ErrNotExist) || a.Height() > 0:
		a.Found("the archive's label", err)
	}
	return writeLabel(a.fs, a.dir, a.chain)
}

// raiseLabel gives an earlier release's archive the label of this one. It comes last in opening, so that a start
// which is refused leaves the directory to the release that wrote it.
func (a *Archive) raiseLabel() error {
	_, version, err := readLabel(a.fs, a.dir)
	if err != nil || version == labelFormat {
		return err
	}
	a.log.Info("upgrading the archive; earlier releases will no longer open it", "from_format", version, "to_format", labelFormat)
	return writeLabel(a.fs, a.dir, a.chain)
}
