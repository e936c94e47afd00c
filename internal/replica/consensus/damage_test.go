package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// setLogAside crashes a replica, and leaves it its state but no log.
func (w *world) setLogAside(id ID) { w.swapDisk(w.at(id), simDisk{archive: w.at(id).archive}) }

func (w *world) outage() {
	for _, r := range w.replicas {
		w.crash(r, 0)
	}
	w.network = nil
}

func (w *world) bootAll() {
	for _, r := range w.replicas {
		if r.core == nil {
			w.boot(r)
		}
	}
}

// hideLosses is the gate as it would be if nobody reported a lost log.
func hideLosses(c *core) { c.lost = false }

// commitOnThree leaves an entry in the logs of 1, 2 and 3 alone, and then loses those logs.
func (w *world) commitOnThree() {
	w.propose(w.at(1), 8)
	w.settle(among(1, 2, 3))
	w.outage()
	for id := ID(1); id <= 3; id++ {
		w.setLogAside(id)
	}
	w.bootAll()
}

func (w *world) expectShut() {
	w.pass(10*electionTicks, everything)
	for _, r := range w.replicas {
		if s := r.core.status(); s.Open || !strings.Contains(s.Waiting, "[1 2 3] have lost their logs") {
			panic(broken{fmt.Errorf("with three logs lost: %+v", s)})
		}
	}
}

func TestThreeLostLogsKeepTheGateShutThroughRestarts(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		w.expectShut()
		w.outage()
		w.bootAll()
		w.expectShut()
	}))
	err := play(t, 5, 1, func(w *world) { w.found(); w.tamper = hideLosses; w.commitOnThree(); w.recover() })
	if !errors.Is(err, errForked) {
		t.Errorf("without the rule: got %v, want %v", err, errForked)
	}
}

func TestTheAuthorityAcceptsOneLoss(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.commitOnThree()
		best := w.at(4).log.last().Index
		consent := w.askedFor()
		for _, spoil := range []func(*place.Consent){
			func(c *place.Consent) { c.Index++ }, func(c *place.Consent) { c.Index-- }, func(c *place.Consent) { c.Term++ },
			func(c *place.Consent) { c.Action = place.ActionFound }, func(c *place.Consent) { c.Boots = c.Boots[:4] },
		} {
			wrong := consent
			spoil(&wrong)
			w.give(wrong)
			w.expectShut()
		}
		if why := w.at(1).core.waiting(); !strings.Contains(why, fmt.Sprint("entries after ", best, " ")) {
			t.Errorf("the operator is told: %s", why)
		}

		w.give(consent)
		w.committed, w.shown = w.committed[:best], Position{}
		w.recover()

		w.commitOnThree()
		w.force(consent)
		w.expectShut()
	}))
}

func TestTwoLostLogsAfterATotalOutageNeedNoOperator(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.propose(w.at(1), 8)
		w.settle(among(1, 2, 3))
		w.outage()
		w.setLogAside(1)
		w.setLogAside(2)
		w.recover()
	}))
}

func TestAStateOlderThanTheLogCountsAsALostLog(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.retain = 2
		w.found()
		for range 10 {
			w.propose(w.at(1), 8)
			w.settle(everything)
		}
		r := w.at(2)
		w.swapDisk(r, simDisk{r.log, blankDisk().archive})
		if w.boot(r); !r.core.status().Lost {
			t.Error("it dropped its log, and does not say so")
		}
		w.recover()
	}))
}

// At the first start every log is empty, and a power cut may leave most of them so. It may also damage two.
func TestAPowerCutAtAnyPointOfTheFirstStart(t *testing.T) {
	for steps := range 250 {
		for _, slow := range [][]ID{nil, {4, 5}, {3, 4, 5}} {
			must(t, play(t, 5, 1, func(w *world) {
				w.bootAll()
				for _, id := range slow {
					w.at(id).diskHangs = true
				}
				left := steps
				for range 3 * electionTicks {
					w.pass(1, func(packet) bool { left--; return left >= 0 })
				}
				w.outage()
				w.setLogAside(1)
				w.setLogAside(2)
				w.recover()
			}))
		}
	}
}

// loseLog is fell for a storm in which any number of logs may be lost, so long
// as one log is left to show that the chain has begun. No disk is merely old.
func (s *storm) loseLog(r *replica) {
	note := slices.ContainsFunc(s.replicas, func(other *replica) bool { return other != r && other.log.last().Index > 0 })
	if note && s.chance(s.lossOfDisks/4) {
		s.swapDisk(r, pick(s, blankDisk(), simDisk{archive: r.archive}))
		s.tally["lost logs"]++
	}
}

// mostlyLost reports whether the ledger is right to wait for an operator.
func (w *world) mostlyLost() bool {
	lost, begun := 0, false
	for _, r := range w.replicas {
		if r.forgetful {
			lost++
		}
		begun = begun || r.log.last().Index > 0 || r.archive.Saved().Index > 0
	}
	return begun && 2*lost > len(w.replicas)
}

// However many logs are lost, no committed entry is, and the ledger stalls only if a majority is lost at once.
func TestSimulationOfLostMajorities(t *testing.T) {
	for _, n := range []int{3, 5} {
		tally, forks := make(map[string]int), 0
		story := func(w *world, seed uint64) { s := newStorm(w, seed); s.anyNumberLost = true; s.run() }
		for seed, end := seeds(); seed < end; seed++ {
			if err := play(t, n, seed, func(w *world) { w.tally = tally; story(w, seed) }); err != nil {
				t.Errorf("%d replicas; replay with -first %d -seeds 1: %v", n, seed, err)
			}
		}
		// Only about one storm in twenty forks a gate that lacks the rule, so this control may need more seeds than the quickest run has.
		for seed := uint64(0); seed < 300 && forks == 0 && *seedCount == 0; seed++ {
			if errors.Is(play(t, n, seed, func(w *world) { w.tamper = hideLosses; story(w, seed) }), errForked) {
				forks++
			}
		}
		if t.Log(n, "replicas:", tally); *seedCount == 0 && (forks == 0 || tally["stalls"] == 0) {
			t.Errorf("%d replicas: %d stalls, and %d forks without the rule", n, tally["stalls"], forks)
		}
	}
}

func quietStore(t *testing.T, disk vfs.FS) (*store, memLog) {
	s, log, err := openStore(disk, "/log", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	return s, log
}

// filledStore has a table, a manifest of several edits and a write-ahead log.
// Each write overwrites the last entry in a later term.
func filledStore(t *testing.T, disk vfs.FS) *store {
	s, _ := quietStore(t, disk)
	for term := uint64(1); term <= 12; term++ {
		w := write{term: term, vouched: true, keep: term - 1}
		for index := term; index <= term+1; index++ {
			w.entries = append(w.entries, &pb.Entry{Term: new(term), Index: new(index), Data: entryFor(term, 2000)})
		}
		must(t, s.write([]write{w}))
		if term == 4 || term == 8 {
			must(t, s.db.Compact(t.Context(), nil, []byte("z"), false))
		}
	}
	for len(filesOf(disk, ".sst")) > 1 { // Pebble deletes the others in its own time
		time.Sleep(time.Millisecond)
	}
	return s
}

func filesOf(disk vfs.FS, kind string) []string {
	return slices.DeleteFunc(storagetest.Files(disk, "/log"), func(path string) bool { return !strings.Contains(path, kind) })
}

func eachDamage(t *testing.T, try func(t *testing.T, harm func(vfs.FS))) {
	for _, kind := range []string{".log", ".sst", "/MANIFEST", "OPTIONS", "marker.manifest", "marker.format", "LOCK", serialFile} {
		for _, harm := range storagetest.Harms {
			t.Run(kind+" "+harm.Name, func(t *testing.T) {
				try(t, func(disk vfs.FS) { must(t, harm.Do(disk, slices.Max(filesOf(disk, kind)))) })
			})
		}
	}
	t.Run("the directory deleted", func(t *testing.T) { try(t, func(disk vfs.FS) { must(t, disk.RemoveAll("/log")) }) })
}

func TestADamagedLogIsIntactOrIsMovedAsideWhole(t *testing.T) {
	eachDamage(t, func(t *testing.T, harm func(vfs.FS)) {
		disk := vfs.NewMem()
		s := filledStore(t, disk)
		must(t, s.close())
		harm(disk)
		written := s.summary
		files := len(storagetest.Files(disk, "/log"))
		s, log := quietStore(t, disk)
		defer s.close()
		if summaryOf(&log, s.summary.Serial) != written && (log.vouched || len(log.entries) > 0) {
			t.Errorf("it vouches for %+v in place of %+v", s.summary, written)
		}
		if aside := storagetest.Files(disk, "/log.damaged-1"); s.damage.Load() > 0 && (len(aside) != files || log.vouched) {
			t.Errorf("of %d files, it kept %v", files, aside)
		}
	})
}

func TestAnOverwrittenEntryThatComesBackIsDamage(t *testing.T) {
	disk := vfs.NewMem()
	s := filledStore(t, disk)
	older, err := storage.Get(s.db, entryKey(4))
	must(t, errors.Join(err, s.db.Set(entryKey(5), older, pebble.Sync), s.close()))
	s, log := quietStore(t, disk)
	defer s.close()
	if len(log.entries) > 0 || s.damage.Load() != 1 {
		t.Errorf("it read %d entries", len(log.entries))
	}
}

func TestALogThatRotsWhileOpenIsWrittenAgain(t *testing.T) {
	eachDamage(t, func(t *testing.T, harm func(vfs.FS)) {
		disk := vfs.NewCrashableMem()
		s := filledStore(t, disk)
		defer s.close()
		if s.check(); len(s.damaged) > 0 {
			t.Fatalf("a good log is said to be damaged: %v", <-s.damaged)
		}
		harm(disk)
		if s.check(); len(s.damaged) > 0 {
			must(t, s.rewrite(<-s.damaged))
		}
		again, log := quietStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		defer again.close()
		if summaryOf(&log, 0) != summaryOf(&s.log, 0) || len(log.entries) != 13 {
			t.Errorf("after a power cut it reads %+v, not %+v", again.summary, s.summary)
		}
	})
}

// Left to itself, Pebble would end the process.
func TestACompactionThatMeetsDamageStopsNothing(t *testing.T) {
	for _, harm := range []storagetest.Harm{storagetest.Flip, storagetest.Halve, storagetest.Delete} {
		disk := vfs.NewMem()
		s := filledStore(t, disk)
		must(t, s.db.Compact(t.Context(), nil, []byte("z"), false))
		must(t, s.close())
		s, log := quietStore(t, disk)
		for _, table := range filesOf(disk, ".sst") {
			must(t, harm.Do(disk, table))
		}
		must(t, s.write([]write{{term: 20, keep: 1}, {term: 20, keep: 1, entries: log.entries[1:2]}}))
		_ = s.db.Compact(t.Context(), nil, []byte("z"), false) // it fails, unless Pebble has the table in memory
		if s.check(); len(s.damaged) == 0 && harm.Name == storagetest.Flip.Name {
			t.Error("the damage went unnoticed")
		} else if len(s.damaged) > 0 {
			must(t, s.rewrite(<-s.damaged))
		}
		must(t, s.close())
		if s, log = quietStore(t, disk); log.last() != (Position{2, 2}) || s.close() != nil {
			t.Errorf("%s: the log ends at %v", harm.Name, log.last())
		}
	}
}

func TestALogOfAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	disk := vfs.NewMem()
	s := filledStore(t, disk)
	must(t, errors.Join(s.db.Set(summaryKey, []byte{storeFormat + 1}, pebble.Sync), s.close()))
	before := disk.String()
	if _, _, err := openStore(disk, "/log", slog.New(slog.DiscardHandler), func(error) {}); !errors.Is(err, wire.ErrVersion) || disk.String() != before {
		t.Errorf("opening it gave %v, and left\n%s", err, disk)
	}
}
