// Package backup copies a replica's data directory, while the replica runs.
//
// A backup is a data directory without a log or an index. It holds the genesis, a snapshot of its last
// block, the states that the ledger kept at that block, all the blocks that it has ever been given, and the records of outages and of replaced payments.
// Once a key has been replaced, it also holds the roster.
// Nothing else is read from the replica, so no key or other secret of an operator can end up in it.
//
// A run writes all that is new to a draft (draft.go), and commits the draft in one step once that
// is known to restore. So wherever the run ends, the directory is the last backup or the new one.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/lineage"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/replaced"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// backupTries is how often a run starts afresh, because the replica has moved on or is mending itself.
	backupTries = 5
	backupPause = 500 * time.Millisecond
)

var (
	errOtherHistory = errors.New("the replica has another history than the backup, as it would after a restore: keep this backup, and give the new history a new directory")
	errUnjoined     = errors.New("the replica has not rejoined the ledger since it last started, so its blocks may be ones that a restore has lost: run this again once it is ready, or on another")
	errInside       = errors.New("that is within the replica's own directory, so it is not a backup: name a directory on another disk")
	errSourceLacks  = errors.New("the replica lacks what the backup needs")
	errRot          = errors.New("a block of the backup has been damaged since it was last read")
	errLeftOut      = errors.New("the backup was written, and restores, but leaves out some of the replica's blocks")
	errBackupLost   = errors.New("the backup was written, and restores, but has lost old blocks that this replica cannot supply")
)

// Config names the directories of a backup.
type Config struct {
	DataDir string `arg:"" type:"path" help:"The replica's data directory, which is only read."`
	To      string `arg:"" type:"path" name:"backup-dir" help:"The backup, which is made if it is not there."`
	Genesis string `required:"" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	// Verify finds any rot at once. Turn it off only for runs that come too often to read the whole backup; see journal/further-backups.md.
	Verify bool `default:"true" negatable:"" help:"Read every block of the backup, to find and mend damage. --no-verify reads only the next 256 MiB."`

	scrubBytes int // Tests set it, in place of the constant.
}

// Report says what a backup holds.
type Report struct {
	// First and Last are its oldest block and its newest, which was made at Time.
	First uint64    `json:"first"`
	Last  uint64    `json:"last"`
	Time  time.Time `json:"time"`
	// RecordedEpoch is the epoch whose end state it holds, or 0 for the genesis.
	RecordedEpoch uint64 `json:"recorded_epoch"`
	// Added counts the blocks that this run copied.
	Added uint64 `json:"added"`
	// Lacking counts the blocks between the first and the last that it does not hold.
	Lacking uint64 `json:"lacking"`
}

// Run brings a backup up to date from the data directory of a replica, which may be running.
// It returns both a report and an error if it wrote the backup, but had to leave blocks out.
func Run(ctx context.Context, cfg Config) (Report, error) {
	if liesWithin(cfg.To, cfg.DataDir) {
		return Report{}, fmt.Errorf("%s: %w", cfg.To, errInside)
	}
	if err := readMountTables().checkMounted(cfg.To); err != nil {
		return Report{}, err
	}
	return RunOn(ctx, vfs.Default, cfg)
}

// liesWithin reports whether a path, which need not exist, is a directory or lies under it, by whatever links it is named.
func liesWithin(path, dir string) bool {
	outer, err := os.Stat(dir)
	if err != nil {
		return false // Whoever reads it says why.
	}
	for path, _ = filepath.Abs(path); ; path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, outer) {
			return true
		}
		if path == filepath.Dir(path) {
			return false
		}
	}
}

// RunOn is [Run] on any disk, without the check that it is mounted.
func RunOn(ctx context.Context, disk vfs.FS, cfg Config) (Report, error) {
	g, zipped, err := cfg.readGenesis(disk)
	if err != nil {
		return Report{}, err
	}
	if err := checkArchive(disk, cfg.DataDir, g.ID(), true); err != nil {
		return Report{}, err
	}
	if err := checkIsBackup(disk, cfg.To); err != nil {
		return Report{}, err
	}
	lock, err := lockBackup(disk, cfg.To)
	if err != nil {
		return Report{}, err
	}
	defer lock.Close()
	draft := draftOf(disk, cfg.To)
	if err := errors.Join(draft.Finish(), draft.Discard()); err != nil {
		return Report{}, fmt.Errorf("clearing up after the last run: %w", err)
	}
	if err := checkArchive(disk, cfg.To, g.ID(), false); err != nil {
		return Report{}, err
	}

	d, err := cfg.writeDraft(ctx, disk, g, zipped)
	if err == nil {
		source, drafted := filepath.Join(cfg.DataDir, datadir.Archive), filepath.Join(draft.Path(), datadir.Archive)
		err = errors.Join(lineage.BackUp(disk, filepath.Join(cfg.To, datadir.Archive), source, drafted), replaced.BackUp(disk, source, drafted))
	}
	if err != nil {
		return Report{}, errors.Join(fmt.Errorf("the backup is unchanged: %w", err), draft.Discard())
	}
	if err := draft.Commit(); err != nil {
		return Report{}, err
	}
	if err := d.held.PutChecked(d.checked); err != nil {
		return d.report, fmt.Errorf("noting what has been checked: %w", err)
	}
	if err := errors.Join(d.states.Prune(), d.oldStates.Prune()); err != nil {
		return d.report, fmt.Errorf("deleting the backup's old states: %w", err)
	}
	if d.leftOut > 0 {
		return d.report, fmt.Errorf("%w, since block %d is missing or damaged there: run this again once the replica is whole", errLeftOut, d.leftOut)
	}
	if lost := d.report.Lacking + d.report.First - d.everFirst; lost > 0 {
		return d.report, fmt.Errorf("%w, %d in all: run this on a replica that still has them, or else keep this backup and start another on a sound disk", errBackupLost, lost)
	}
	return d.report, nil
}

// writeDraft starts afresh if the replica lacks something. Most often it has just recorded an
// epoch, and deleted the state that was being copied. The parts that have been copied are kept.
func (c Config) writeDraft(ctx context.Context, disk vfs.FS, g *genesis.Genesis, zippedGenesis []byte) (*backupDraft, error) {
	dir := draftOf(disk, c.To).Path()
	if err := storage.MakeDir(disk, dir); err != nil {
		return nil, fmt.Errorf("making the draft's directory: %w", err)
	}
	held, _ := storage.Read(disk, filepath.Join(c.To, datadir.SpareGenesis)) // Unzip refuses anything but the genesis.
	if _, damage := genesisdir.Unzip(held, g.ID()); damage != nil {
		if err := storage.Write(disk, filepath.Join(dir, datadir.SpareGenesis), zippedGenesis); err != nil {
			return nil, fmt.Errorf("copying the genesis: %w", err)
		}
	}
	if err := c.draftRoster(disk, g.Authority, dir); err != nil {
		return nil, fmt.Errorf("copying the roster: %w", err)
	}
	statesIn := func(name string) *partstore.Backup {
		return partstore.NewBackup(disk, filepath.Join(c.DataDir, name), filepath.Join(c.To, name), filepath.Join(dir, name))
	}
	for try := 1; ; try++ {
		if err := disk.RemoveAll(filepath.Join(dir, datadir.Archive)); err != nil {
			return nil, fmt.Errorf("emptying the draft: %w", err)
		}
		d := &backupDraft{
			config: c, genesis: g, source: archiveIn(disk, c.DataDir, g.ID()), held: archiveIn(disk, c.To, g.ID()), draft: archiveIn(disk, dir, g.ID()),
			states: statesIn(datadir.States), oldStates: statesIn(datadir.Floor),
		}
		if consensus.LogIsUsed(disk, filepath.Join(c.DataDir, datadir.Log)) { // Another backup's record may be ahead of its blocks.
			d.reached = lineage.Reached(disk, filepath.Join(c.DataDir, datadir.Archive))
		}
		// The replica may start while it is being read.
		err := c.checkJoined(disk)
		if err == nil {
			err = cmp.Or(d.write(ctx), c.checkJoined(disk))
		}
		if errors.Is(err, errRot) { // Where there is some, there may be more.
			c.Verify = true
			continue
		}
		if passing := errors.Is(err, errSourceLacks) || errors.Is(err, errUnjoined); !passing || try >= backupTries || !wait.For(ctx, backupPause) {
			return d, err
		}
	}
}

func (c Config) checkJoined(disk vfs.FS) error {
	unjoined, err := datadir.Unjoined(disk, c.DataDir)
	if unjoined {
		return errUnjoined
	}
	return err
}

func draftOf(disk vfs.FS, dir string) storage.Draft {
	return storage.Draft{FS: disk, Dir: dir, Place: archive.Place}
}

func archiveIn(disk vfs.FS, dataDir string, id chain.ID) archive.Files {
	return archive.FilesIn(disk, filepath.Join(dataDir, datadir.Archive), id)
}

// readGenesis falls back on a spare copy if the operator's is damaged, as the replica does.
func (c Config) readGenesis(disk vfs.FS) (g *genesis.Genesis, zipped []byte, err error) {
	g, err = genesisdir.Read(c.Genesis)
	if err == nil {
		var buffer bytes.Buffer
		err = genesisdir.Zip(&buffer, c.Genesis)
		zipped = buffer.Bytes()
	}
	if err == nil {
		_, err = genesisdir.Unzip(zipped, g.ID())
	}
	if err == nil {
		return g, zipped, nil
	}
	id, _ := archiveIn(disk, c.DataDir, chain.ID{}).Chain() // Without the id, Unzip refuses every copy.
	for _, dir := range []string{c.DataDir, c.To} {
		zipped, _ = storage.Read(disk, filepath.Join(dir, datadir.SpareGenesis))
		spare, damage := genesisdir.Unzip(zipped, id)
		if damage == nil {
			return spare, zipped, nil
		}
	}
	return nil, nil, fmt.Errorf("reading the genesis: %w", err)
}

// checkArchive refuses a directory of another chain or format. If its label is damaged, the blocks must speak for it:
// those of another chain or format would all look damaged, and be written over.
func checkArchive(disk vfs.FS, dataDir string, id chain.ID, needsBlocks bool) error {
	files := archiveIn(disk, dataDir, id)
	labelled, damage := files.Chain()
	if damage == nil && labelled != id {
		return fmt.Errorf("%s: %w than the genesis", dataDir, archive.ErrOtherChain)
	}
	if damage != nil && !storage.IsDamage(damage) {
		return damage
	}
	span, listed, err := files.Span()
	if err == nil && span.Last == 0 && (needsBlocks || listed && damage != nil) {
		return fmt.Errorf("%s holds no good block of chain %s", dataDir, id)
	}
	return err
}

// checkIsBackup refuses a directory that holds anything that no backup does, such as a replica's log.
func checkIsBackup(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("listing the backup: %w", err)
	}
	known := []string{datadir.Archive, datadir.States, datadir.Floor, datadir.SpareGenesis, datadir.Roster, storage.DraftDir, storage.CommittedDir, "lost+found"}
	// A backup of fb3032d8 has a log that has never been used. It is without files only while a commit moves them in.
	log := filepath.Join(dir, datadir.Log)
	files, _ := disk.List(log) // One that cannot be listed is refused.
	if !consensus.LogIsUsed(disk, log) && (len(files) > 0 || draftOf(disk, dir).Unfinished()) {
		known = append(known, datadir.Log)
	}
	for _, name := range names {
		if !slices.Contains(known, name) && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("%s holds %q, so it is not a backup: name the data directory first, and then a directory of the backup's own", dir, name)
		}
	}
	return nil
}

// lockBackup takes the lock that a replica takes, so it keeps out both another run and a replica that is started on the backup.
func lockBackup(disk vfs.FS, dir string) (io.Closer, error) {
	lock, err := archiveIn(disk, dir, chain.ID{}).Lock()
	if err != nil {
		return nil, fmt.Errorf("locking %s, which another backup or a replica may be using: %w", dir, err)
	}
	return lock, nil
}

// Finish readies a data directory that is a copy of a backup, if that was cut short just after its commit.
func Finish(disk vfs.FS, dataDir string) error {
	draft := draftOf(disk, dataDir)
	_, err := disk.Stat(draft.Path())
	if errors.Is(err, fs.ErrNotExist) && !draft.Unfinished() {
		return nil
	}
	lock, err := lockBackup(disk, dataDir)
	if err != nil {
		return err
	}
	return errors.Join(draft.Finish(), draft.Discard(), lock.Close())
}

// draftRoster adds what the replica knows to what the backup does, so a replica that is behind takes nothing away.
func (c Config) draftRoster(disk vfs.FS, authority chain.Key, draft string) error {
	var roster place.Roster
	for _, dir := range []string{c.To, c.DataDir} {
		copied, err := datadir.ReadRoster(disk, dir)
		if err != nil && !storage.IsDamage(err) {
			return err
		}
		roster, _ = roster.With(authority, copied...)
	}
	if len(roster) == 0 {
		return nil
	}
	return datadir.WriteRoster(disk, draft, roster)
}
