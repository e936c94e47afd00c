package backup

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const (
	backupDir    = "/backup"
	authority    = -1 // This is the number of no account's key.
	firstBlocks  = "/archive/blocks/000000000000.blocks"
	secondBlocks = "/archive/blocks/000000001024.blocks"
)

// backupRig is one disk, with the data directories of some replicas and a backup on it.
type backupRig struct {
	t          *testing.T
	disk       *vfs.MemFS
	genesis    *genesis.Genesis
	genesisDir string
}

func newBackupRig(t *testing.T) *backupRig {
	t.Parallel()
	constants := replicatest.QuickEpochs()
	constants.EpochBlocks, constants.MoveLifetime, constants.TraceBits = 40, 20, 18
	r := &backupRig{t, vfs.NewCrashableMem(), replicatest.Genesis(t, constants), t.TempDir()}
	must(t, genesisdir.Write(r.genesisDir, r.genesis))
	return r
}

// on is the rig with another disk.
func (r *backupRig) on(disk *vfs.MemFS) *backupRig {
	return &backupRig{r.t, disk, r.genesis, r.genesisDir}
}

func (r *backupRig) clone() *backupRig {
	return r.on(r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
}

// stores is what a replica has open in its data directory.
type stores struct {
	*applied.Chain
	t      *testing.T
	states *partstore.Store
	close  func()
	// fork is added to each new block's time, which makes another history.
	fork int64
}

// open reads a data directory as a starting replica does.
func (r *backupRig) open(dir string) *stores {
	log := slog.New(slog.DiscardHandler)
	must(r.t, Finish(r.disk, dir))
	l, err := ledger.New(r.genesis, judge.Check)
	must(r.t, err)
	a, err := archive.Open(r.disk, dir+"/archive", r.genesis.ID(), log)
	must(r.t, err)
	s := &stores{t: r.t, close: sync.OnceFunc(func() { must(r.t, a.Close()) })}
	r.t.Cleanup(s.close)
	s.Chain, err = applied.Open(r.t.Context(), l, a, applied.Forever, log)
	must(r.t, err)
	s.states, err = partstore.Open(r.disk, dir+"/states", log)
	must(r.t, err)
	s.states.Keep(s.StatesToKeep())
	return s
}

func stateAfter(epoch uint64) *machine.State { return partstoretest.Noise(byte(epoch), 1) }

// rootsAfter has the root of each such state. A chain claims many more states than it stores.
var rootsAfter = func() (roots [256]func() chain.StateRoot) {
	for epoch := range roots {
		roots[epoch] = sync.OnceValue(func() chain.StateRoot { return stateAfter(uint64(epoch)).Root() })
	}
	return roots
}()

// grow makes blocks up to a height. Each epoch ends in a state of its own, which is deleted at the next record.
func (s *stores) grow(until uint64) {
	l := s.Ledger
	for height := l.Height() + 1; height <= until; height++ {
		d := l.Draft(int64(height) + s.fork)
		d.Record(l.ConfirmedEpoch())
		entries := []chain.Entry{{Sender: replicatest.Account(1), Move: chain.Transfer{To: replicatest.Account(2), Amount: 1}}}
		if game := l.Game(); game != nil && len(game.Claims()) == 0 {
			claim := overlay.BlankClaim(l.Constants(), game.Epoch(), rootsAfter[byte(game.Epoch())]())
			entries = append([]chain.Entry{{Sender: replicatest.Account(replicatest.Seated), Move: claim}}, entries...)
		}
		for _, e := range entries {
			e.Expiry = height
			if reason := d.Try(e); reason != chain.OK {
				s.t.Fatalf("block %d: %v", height, reason)
			}
		}
		must(s.t, s.Apply(consensus.Position{Term: 1, Index: height}, applied.Proposal(d.BuildAndUndo())))
		if height%256 == 0 {
			replicatest.SaveSnapshot(s.t, s.Chain, s.Chain)
		}
	}
	s.states.Keep(s.StatesToKeep())
	for _, state := range s.StatesToKeep() {
		partstoretest.Fill(s.t, s.states, stateAfter(state.Epoch))
	}
	_, err := s.states.Prune(s.t.Context())
	must(s.t, errors.Join(err, s.Archive.Sync()))
}

// backUp backs up a directory, and calls meddle before each call to the disk.
func (r *backupRig) backUp(dir string, meddle func(errorfs.Op) error) (Report, error) {
	var disk vfs.FS = r.disk
	if meddle != nil {
		disk = errorfs.Wrap(disk, errorfs.InjectorFunc(meddle))
	}
	return RunOn(r.t.Context(), disk, Config{DataDir: dir, To: backupDir, Genesis: r.genesisDir})
}

func (r *backupRig) mustBackUp(dir string) Report {
	r.t.Helper()
	report, err := r.backUp(dir, nil)
	must(r.t, err)
	return report
}

// restores starts on a copy of the backup, and returns its height. It must hold the recorded state, every block from first on, and none beyond its last.
func (r *backupRig) restores(first uint64) uint64 {
	r.t.Helper()
	s := r.clone().open(backupDir)
	defer s.close()
	height := s.Height()
	if !s.states.Whole() {
		r.t.Fatalf("at block %d the backup lacks the state of epoch %d", height, s.Ledger.RecordedEpoch())
	}
	for h := first; h <= height+2; h++ {
		if _, err := s.Archive.Read(h); (err == nil) != (h <= height) {
			r.t.Fatalf("the backup ends at block %d, and reading block %d gives %v", height, h, err)
		}
	}
	return height
}

func (r *backupRig) wantRestores(first, last uint64) {
	r.t.Helper()
	if height := r.restores(first); height != last {
		r.t.Fatalf("the backup restores to block %d, and not %d", height, last)
	}
}

func (r *backupRig) contents(dir string) map[string]string {
	all := map[string]string{}
	for _, path := range storagetest.Files(r.disk, dir) {
		if strings.HasPrefix(path, backupDir+"/draft/") {
			continue // A clone of the disk brings back a draft whose deletion was not synced.
		}
		f, err := r.disk.Open(path)
		must(r.t, err)
		data, err := io.ReadAll(f)
		must(r.t, errors.Join(err, f.Close()))
		all[path] = string(data)
	}
	return all
}

// wantRefused checks that backing up a directory fails, and changes nothing.
func (r *backupRig) wantRefused(dir string, want error) {
	r.t.Helper()
	before := r.contents(backupDir)
	_, err := r.backUp(dir, nil)
	if err == nil || want != nil && !errors.Is(err, want) {
		r.t.Fatalf("backing up %s gave %v, and not %v", dir, err, want)
	}
	if !maps.Equal(before, r.contents(backupDir)) {
		r.t.Fatalf("backing up %s failed, and changed the backup", dir)
	}
}

// refill gives a new directory the chain of a replica, as an emptied replica gets it: a snapshot, and only the blocks from a floor on.
func (r *backupRig) refill(dir string, from *stores, floor uint64) {
	s := r.open(dir)
	replicatest.FetchFrom(r.t, s.Chain, replicatest.PeerOf(from.Chain))
	must(r.t, s.Import(from.Export()))
	must(r.t, s.Fetch(archive.Range{First: floor, Last: from.Height()}))
	r.noteFloor(dir, floor)
	s.fork = from.fork
	s.grow(0)
}

func TestABackupRestoresFromEveryMomentOfAnEpoch(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	for height := uint64(1); s.Ledger.RecordedEpoch() < 2; height++ {
		s.grow(height)
		r.mustBackUp("/data")
		r.wantRestores(1, height)
	}
	if got, want := len(r.contents(backupDir+"/states")), len(r.contents("/data/states")); got != want {
		t.Errorf("the backup has %d parts of states, and the replica %d", got, want)
	}
}

// The replica records two epochs, and so deletes the state that the backup has just found named (bug 12).
func TestABackupThatOverlapsARecordHoldsTheRecordedState(t *testing.T) {
	for _, moment := range []string{"/data/archive/snapshot-", "/data/archive/blocks/", "/data/states/index-", "/data/states/part-", "/backup/draft/archive/"} {
		t.Run(moment, func(t *testing.T) {
			r := newBackupRig(t)
			s := r.open("/data")
			s.grow(300)
			_, err := r.backUp("/data", func(op errorfs.Op) error {
				if strings.HasPrefix(op.Path, moment) {
					s.grow(400)
				}
				return nil
			})
			must(t, err)
			if height := r.restores(1); height < 300 || s.Height() != 400 {
				t.Errorf("the backup is at block %d, and the replica at %d", height, s.Height())
			}
		})
	}
}

func TestABackupKeepsTheBlocksThatARefilledReplicaLacks(t *testing.T) { // bug 13
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(900)
	r.mustBackUp("/data")
	s.grow(1100)
	r.refill("/refilled", s, 800)
	r.mustBackUp("/refilled")
	r.wantRestores(1, 1100)
}

func TestAReplicaThatIsBehindAddsItsOlderBlocksAndTakesNoneAway(t *testing.T) {
	r := newBackupRig(t)
	behind, s := r.open("/behind"), r.open("/data")
	behind.grow(250)
	s.grow(400)
	r.refill("/refilled", s, 200)
	r.mustBackUp("/refilled")
	r.wantRestores(200, 400)
	if report := r.mustBackUp("/behind"); report.First != 1 || report.Added != 199 || report.Lacking != 0 {
		t.Errorf("the report is %+v", report)
	}
	r.wantRestores(1, 400)
}

func changesTheDisk(op errorfs.Op) bool {
	return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose
}

func TestABackupThatIsCutShortAtAnyPointIsTheOldOneOrTheNew(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	const old, next = 990, 1060 // The run ends one file of blocks, and begins another.
	s.grow(old)
	r.mustBackUp("/data")
	s.grow(next)
	s.close()
	var crashes []*vfs.MemFS
	random, blocks := rand.New(rand.NewPCG(1, 1)), 0
	_, err := r.backUp("/data", func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".blocks") && (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpCreate) {
			blocks++
			if blocks%16 != 0 {
				return nil // One block is much like another.
			}
		}
		if changesTheDisk(op) {
			for _, survives := range []int{0, 50, 100} { // A kill loses nothing that was written.
				crashes = append(crashes, r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: random}))
			}
		}
		return nil
	})
	must(t, err)
	r.on(replicatest.Crash(r.disk)).wantRestores(1, next)
	seen := map[uint64]int{}
	for i, disk := range crashes {
		after := r.on(disk)
		seen[after.restores(1)]++
		if i%4 == 0 {
			after.mustBackUp("/data")
			after.on(replicatest.Crash(disk)).wantRestores(1, next)
		}
	}
	if len(seen) != 2 || seen[old] == 0 || seen[next] == 0 {
		t.Errorf("the backups restored to these heights, so many times each: %v", seen)
	}
}

func TestABackupWhoseDiskFillsIsTheOldOneOrTheNew(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(95)
	r.mustBackUp("/data")
	s.grow(100)
	s.close()
	for room, done := 0, false; !done; room++ {
		full, left := r.clone(), room
		_, err := full.backUp("/data", func(op errorfs.Op) error {
			if changesTheDisk(op) {
				left--
				if left == -1 {
					return syscall.ENOSPC
				}
			}
			return nil
		})
		done = left >= 0
		if height := full.restores(1); height != 100 && (height != 95 || err == nil) {
			t.Fatalf("with a failure at call %d the backup gave %v, and restores to block %d", room, err, height)
		}
	}
}

func TestASecondBackupAtTheSameTimeIsRefused(t *testing.T) {
	r := newBackupRig(t)
	r.open("/data").grow(100)
	var second error
	_, err := r.backUp("/data", func(op errorfs.Op) error {
		if second == nil && strings.HasSuffix(op.Path, "snapshot-b.new") {
			_, second = r.backUp("/data", nil)
		}
		return nil
	})
	must(t, err)
	if !strings.Contains(fmt.Sprint(second), "another backup") {
		t.Errorf("the second run gave %v", second)
	}
	r.wantRestores(1, 100)
}

func TestAnotherHistoryNeverEntersABackup(t *testing.T) {
	r := newBackupRig(t)
	r.open("/data").grow(300)
	r.mustBackUp("/data")
	restored := r.open("/restored")
	restored.grow(280)
	restored.fork = 1
	for _, height := range []uint64{281, 300, 301, 600} {
		restored.grow(height)
		r.wantRefused("/restored", errOtherHistory)
	}
	r.refill("/pruned", restored, 301)
	r.wantRefused("/pruned", errOtherHistory)
	r.refill("/pruned-further", restored, 400)
	r.wantRefused("/pruned-further", errSourceLacks)

	// The backup's snapshots and its blocks can each tell without the others.
	for _, lost := range [][]string{{firstBlocks}, {"/archive/snapshot-a", "/archive/snapshot-b"}} {
		damaged := r.clone()
		for _, path := range lost {
			must(t, damaged.disk.Remove(backupDir+path))
		}
		damaged.wantRefused("/restored", errOtherHistory)
	}
}

func TestBlocksThatAReplicaHasGivenUpAreLeftOut(t *testing.T) {
	r := newBackupRig(t)
	old, s := r.open("/old"), r.open("/data")
	old.grow(120)
	s.grow(90)
	s.fork = 1
	s.grow(100)
	stale := archiveIn(r.disk, "/data", r.genesis.ID())
	for height := uint64(101); height <= 120; height++ {
		b, err := old.Archive.Read(height)
		must(t, errors.Join(err, stale.Put(b)))
	}
	if _, err := r.backUp("/data", nil); !errors.Is(err, errLeftOut) {
		t.Errorf("the backup gave %v", err)
	}
	r.wantRestores(1, 100)
}

func TestAnotherChainAnEmptyDiskAndAReplicasOwnDirectoryAreRefused(t *testing.T) {
	r := newBackupRig(t)
	r.open("/data").grow(100)
	r.mustBackUp("/data")
	r.wantRefused("/unmounted", nil)

	other := &backupRig{t, r.disk, replicatest.Genesis(t, replicatest.QuickEpochs()), t.TempDir()}
	must(t, genesisdir.Write(other.genesisDir, other.genesis))
	other.open("/other").grow(5)
	r.wantRefused("/other", archive.ErrOtherChain)
	other.wantRefused("/other", archive.ErrOtherChain)
	must(t, storagetest.Flip.Do(r.disk, backupDir+"/archive/label"))
	other.wantRefused("/other", nil)

	must(t, storage.MakeDir(r.disk, backupDir+"/log"))
	r.wantRefused("/data", nil)
}

func TestADamagedReplicaNeverSpoilsABackup(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(200)
	r.mustBackUp("/data")
	s.grow(300)
	s.close()
	var cases sync.WaitGroup // Some of them wait for the replica to mend itself.
	for _, path := range storagetest.Files(r.disk, "/data") {
		for _, harm := range storagetest.Harms {
			if strings.Contains(path, "/index/") {
				continue
			}
			harmed := r.clone()
			cases.Go(func() {
				t.Run(path+" "+harm.Name, func(t *testing.T) {
					harmed.t = t
					must(t, harm.Do(harmed.disk, path))
					report, err := harmed.backUp("/data", nil)
					harmed.wantRestores(1, max(report.Last, 200))
					if err == nil && report.Last < 300 && !strings.HasSuffix(path, ".blocks") {
						t.Errorf("the backup stopped at block %d, and said nothing", report.Last)
					}
				})
			})
		}
	}
	cases.Wait()
}

func TestABackupSaysSoIfItLeavesBlocksOut(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(2300)
	s.close()
	must(t, r.disk.Remove("/data"+secondBlocks))
	report, err := r.backUp("/data", nil)
	if !errors.Is(err, errLeftOut) || report.First != 2048 {
		t.Errorf("the backup gave %+v, %v", report, err)
	}
	r.wantRestores(2048, 2300)
}

func TestABackupDoesNotMissBlocksThatTheReplicaHasGivenUp(t *testing.T) { // bug 516
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(2300)
	s.close()
	must(t, r.disk.Remove("/data"+secondBlocks))
	r.noteFloor("/data", 2048)
	r.mustBackUp("/data")
	r.wantRestores(2048, 2300)
}

func TestTheNextRunMendsADamagedBackup(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(100)
	s.close()
	r.mustBackUp("/data")
	whole := r.contents(backupDir)
	for path := range whole {
		for _, harm := range []storagetest.Harm{storagetest.Flip, storagetest.Trim, storagetest.Halve, storagetest.Delete} {
			harmed := r.clone()
			must(t, harm.Do(harmed.disk, path))
			harmed.mustBackUp("/data")
			harmed.wantRestores(1, 100)
			if !strings.HasSuffix(path, ".blocks") && harmed.contents(backupDir)[path] != whole[path] {
				t.Errorf("%s was %s, and is not mended", path, harm.Name)
			}
		}
	}
}

// Such a copy lacks the recorded state if a record fell within it, and all but its snapshots if it was cut short.
func TestACopyMadeFileByFileIsTakenOver(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	for _, copied := range []string{"/data/archive/snapshot-", "/data/archive/"} {
		s.grow(s.Height() + 300)
		must(t, r.disk.RemoveAll(backupDir))
		for _, path := range storagetest.Files(r.disk, "/data") {
			if strings.HasPrefix(path, copied) && !strings.Contains(path, "/index/") {
				to := backupDir + strings.TrimPrefix(path, "/data")
				must(t, errors.Join(storage.MakeDir(r.disk, r.disk.PathDir(to)), vfs.Copy(r.disk, path, to)))
			}
		}
		s.grow(s.Height() + 100)
		r.mustBackUp("/data")
		r.wantRestores(1, s.Height())
	}
}

func TestABackupKeepsTheNoteOfWhatWasPruned(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(10)
	s.close()
	must(t, storage.Write(r.disk, "/data/archive/floor", []byte("a note")))
	r.mustBackUp("/data")
	must(t, storagetest.Flip.Do(r.disk, "/data/archive/floor"))
	r.mustBackUp("/data")
	note, err := storage.Read(r.disk, backupDir+"/archive/floor")
	if err != nil || string(note) != "a note" {
		t.Errorf("the backup's note is %q, %v", note, err)
	}
}

// A restored replica takes whatever it lacks below that note for pruned, and with it gives up every older block. See bug 474.
func TestABackupDoesNotNoteAsPrunedTheBlocksThatItHolds(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(200)
	r.mustBackUp("/data")
	s.grow(300)
	r.refill("/pruned", s, 150)
	r.mustBackUp("/pruned")
	r.wantRestores(1, 300)
	if floor := archive.FilesIn(r.disk, backupDir+"/archive", r.genesis.ID()).Pruned(); floor != 1 {
		t.Errorf("the backup holds every block, and notes that those below %d were pruned", floor)
	}
}

func TestABackupHoldsTheGenesisAndNothingOfTheReplicasOwn(t *testing.T) {
	r := newBackupRig(t)
	r.open("/data").grow(100)
	for _, dir := range []string{"/data", "/data/archive", "/data/archive/blocks", "/data/states"} {
		must(t, storage.Write(r.disk, dir+"/replica.key", []byte("secret")))
	}
	before := r.contents("/data/states")
	r.mustBackUp("/data")
	for path := range r.contents(backupDir) {
		if strings.HasSuffix(path, ".key") || strings.Contains(path, "/index/") {
			t.Errorf("the backup holds %s", path)
		}
	}
	if !maps.Equal(before, r.contents("/data/states")) {
		t.Error("the replica's states have changed")
	}
	r.genesisDir = t.TempDir() // The operator's copy is lost, and the backup's serves.
	r.mustBackUp("/data")
}

// Blocks that are lost at either end of an archive leave no gap between good ones (bug 191).
func TestABackupSaysSoIfTheReplicasArchiveIsCutShort(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(1050) // It has a snapshot of block 1,024, and has recorded no epoch since.
	s.close()
	empty := storagetest.Harm{Name: "emptied", Do: func(disk vfs.FS, path string) error {
		f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return f.Close()
	}}
	for file, harms := range map[string][]storagetest.Harm{
		secondBlocks: {storagetest.Trim, storagetest.Halve, empty, storagetest.Delete},
		firstBlocks:  {storagetest.Trim, empty},
	} {
		for _, harm := range harms {
			harmed := r.clone()
			must(t, harm.Do(harmed.disk, "/data"+file))
			report, err := harmed.backUp("/data", nil)
			if !errors.Is(err, errLeftOut) && !errors.Is(err, errSourceLacks) {
				t.Errorf("%s was %s, and the backup gave %+v, %v", file, harm.Name, report, err)
			}
			if report.Last > 0 {
				harmed.wantRestores(report.First, report.Last)
			}
		}
	}

	// Nothing is left out of a backup that has the blocks already.
	r.mustBackUp("/data")
	must(t, errors.Join(empty.Do(r.disk, "/data"+firstBlocks), storagetest.Trim.Do(r.disk, "/data"+secondBlocks)))
	r.mustBackUp("/data")
	r.wantRestores(1, 1050)
}

// A replica notes how far it has pruned before it deletes a file, so one that has gone from above the note is lost (bug 203).
func TestABackupSaysSoIfTheReplicasOldestFileIsGoneUnpruned(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(1400)
	s.close()
	for floor, want := range map[uint64]error{0: errLeftOut, 1023: errLeftOut, 1024: nil, 1100: nil} {
		pruned := r.clone()
		must(t, pruned.disk.Remove("/data"+firstBlocks))
		if floor > 0 {
			var note wire.Writer
			note.U8(1)
			note.U64(floor)
			must(t, storage.Write(pruned.disk, "/data/archive/floor", note))
		}
		report, err := pruned.backUp("/data", nil)
		if !errors.Is(err, want) {
			t.Errorf("with a floor of %d the backup gave %+v, %v", floor, report, err)
		}
		pruned.wantRestores(1024, 1400)
	}
}

func TestABackupsRosterOnlyGrowsAndTakesNoForgery(t *testing.T) {
	r := newBackupRig(t)
	cfg := Config{DataDir: "/a", To: backupDir}
	draw := func(signer int, number uint8, generation uint32) place.Certificate {
		own, err := place.Draw(replicatest.Secret(signer), 3, number, generation)
		must(t, err)
		return own.Certificate
	}
	held, news := draw(authority, 1, 3), draw(authority, 2, 2)
	must(t, errors.Join(r.disk.MkdirAll(cfg.To, 0o700), r.disk.MkdirAll(cfg.DataDir, 0o700)))
	must(t, datadir.WriteRoster(r.disk, cfg.To, place.Roster{held}))
	must(t, datadir.WriteRoster(r.disk, cfg.DataDir, place.Roster{draw(authority, 1, 2), news, draw(authority+1, 3, 9)}))
	must(t, cfg.draftRoster(r.disk, replicatest.Account(authority), cfg.To))
	if got, err := datadir.ReadRoster(r.disk, cfg.To); err != nil || !slices.Equal(got, place.Roster{held, news}) {
		t.Errorf("the backup has %v, with the error %v", got, err)
	}
	must(t, checkIsBackup(r.disk, cfg.To))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
