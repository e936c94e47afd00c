package drill

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Damage is one file that a fault damaged.
type Damage struct {
	Height uint64 `json:"height"`
	Node   string `json:"node"`
	Action string `json:"action"`
	File   string `json:"file"`
	Size   int64  `json:"size"`
	At     int64  `json:"at"` // the byte in which a bit was flipped, or the new size
}

// serial matches what tells files of one kind apart: numbers and hashes.
var serial = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

// drawFile draws a kind of file, and then a file of that kind, so that a
// manifest is hit as often as all the tables together. It leaves out empty
// files, and logs that were moved aside.
func drawFile(random *rand.Rand, files map[string]fileVersion) (path string, ok bool) {
	kinds := map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if files[path].size > 0 && !strings.Contains(path, ".damaged-") {
			kind := serial.ReplaceAllString(path, "")
			kinds[kind] = append(kinds[kind], path)
		}
	}
	if len(kinds) == 0 {
		return "", false
	}
	kind := kinds[slices.Sorted(maps.Keys(kinds))[random.IntN(len(kinds))]]
	return kind[random.IntN(len(kind))], true
}

// damageFile flips a bit in one of the files under dir, or cuts it short. If
// there is none, the Damage names no file.
func damageFile(random *rand.Rand, dir string, action scenario.Action) (Damage, error) {
	for range 100 { // a running node may delete the file that was drawn
		files := fileVersions(dir)
		path, ok := drawFile(random, files)
		if !ok {
			break
		}
		d := Damage{Action: action.String(), File: path, Size: files[path].size, At: random.Int64N(files[path].size)}
		var err error
		if action == scenario.Truncate {
			err = os.Truncate(filepath.Join(dir, path), d.At)
		} else {
			err = flipBit(filepath.Join(dir, path), d.At, random.IntN(8))
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return d, err
		}
	}
	return Damage{}, nil
}

func flipBit(path string, at int64, bit int) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err := f.ReadAt(b[:], at); err != nil {
		return errors.Join(fs.ErrNotExist, f.Close()) // it has just been made shorter
	}
	b[0] ^= 1 << bit
	_, err = f.WriteAt(b[:], at)
	return errors.Join(err, f.Close())
}

// damage carries out a damaging fault on its i'th victim. The draws follow from the seed and the fault's place in the scenario.
func (in *injector) damage(fault, i int, v *victim) error {
	f := in.Faults[fault]
	done, err := damageFile(rand.New(rand.NewPCG(in.Seed, uint64(fault)<<16|uint64(i))), v.Data(), f.Action)
	in.mu.Lock()
	defer in.mu.Unlock()
	if done.File == "" {
		in.note("%s of epoch %d found no file on the disk of %s", f.Action, f.Epoch, v.Name)
	} else if err == nil {
		done.Height, done.Node = in.now.height, v.Name
		in.damaged = append(in.damaged, done)
		in.narrator.say(in.now.height, faults, "%s: %s, at byte %d of %d", v.Name, done.File, done.At, done.Size)
	}
	return err
}

// auditsArchives reports whether the run ends with a look at the replicas' disks.
func (s *supervisor) auditsArchives() bool {
	return s.Expect.AtLeast.WholeArchives != nil ||
		slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Action.Damages() && f.HitsReplica() })
}

// awaitMending gives the replicas time to find what no client has met: a whole
// pass of their scrubbers, begun after the last fault. It returns a block that they all must hold.
func (s *supervisor) awaitMending() (*api.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*patience+300*time.Duration(s.Chain.BlockTime))
	defer cancel()
	head, err := s.direct.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking for the last block: %w", err)
	}
	s.narrator.say(head.Height, ledger, "waiting for the replicas to scrub their disks")
	firsts, o := make([]*api.Disk, len(s.replicas)), s.injector.currentOutage()
	for mended := false; !mended && wait.For(ctx, pollTime); {
		mended = true
		for i, r := range s.injector.survey() {
			if firsts[i] == nil {
				firsts[i] = r.GetDisk()
			}
			done := r != nil && r.Height >= head.Height && !r.Disk.Lost && r.Disk.Scrubs >= firsts[i].Scrubs+2
			mended = mended && (done || o.destroyed(s.replicas[i].Name))
		}
	}
	return head, nil // if the time ran out, the audit says what is wrong
}

// auditArchives reads the disks of the replicas, which have stopped.
func (s *supervisor) auditArchives(head *api.StatusResponse) (failures []error) {
	// The audit covers what the retention promises, whatever the replicas say that they keep.
	newest := s.height()
	from := min(head.Height, newest-min(newest, s.Ledger.Retention.Blocks(s.Chain.BlockTime))+1)
	for _, r := range s.replicas {
		if s.injector.outage.destroyed(r.Name) {
			continue
		}
		if err := auditArchive(filepath.Join(r.Data(), "archive"), s.genesis.ID(), from, head); err != nil {
			failures = append(failures, fmt.Errorf("the archive of %s is not whole: %w", r.Name, err))
		} else {
			s.wholeArchives++
		}
	}
	return failures
}

// auditArchive checks that an archive's blocks lead by their hashes from a
// floor to a known head, that its index finds every user's move in them, and that no file is damaged.
func auditArchive(dir string, id chain.ID, floor uint64, head *api.StatusResponse) error {
	var said strings.Builder
	a, err := archive.Open(vfs.Default, dir, id, slog.New(slog.NewTextHandler(&said, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return err
	}
	defer a.Close()
	if _, err := a.Restore(func(archive.Positioned) error { return nil }); err != nil {
		return err
	}
	a.Reach(head.Height)
	a.Prune(floor)
	var parent chain.Hash // The head's hash vouches for the parent of a floor.
	if floor == 1 {
		parent = chain.Hash(id)
	}
	for height := floor; height <= head.Height; height++ {
		parent, err = auditBlock(a, id, height, parent)
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	if parent.String() != head.Head {
		return fmt.Errorf("its block %d is %s, not %s", head.Height, parent, head.Head)
	}
	a.Scrub(context.Background())
	if health := a.Health(); health.Damage > 0 || health.Lacking > 0 {
		return fmt.Errorf("it lacks %d blocks, and logs: %s", health.Lacking, &said)
	}
	return nil
}

func auditBlock(a *archive.Archive, id chain.ID, height uint64, parent chain.Hash) (chain.Hash, error) {
	b, err := a.Block(height)
	if err != nil {
		return chain.Hash{}, err
	}
	if parent != (chain.Hash{}) && b.Parent != parent || b.Verify() != nil {
		return chain.Hash{}, errors.New("it fails its hashes")
	}
	for _, e := range b.Entries {
		if e.Move.Kind().Game() {
			continue
		}
		if at, err := a.HeightOf(e.ID(id), height); err != nil || at != height {
			return chain.Hash{}, errors.Join(fmt.Errorf("the index has its move %s in block %d", e.ID(id), at), err)
		}
	}
	return b.Hash(), nil
}
