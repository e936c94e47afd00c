package consensus

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A disk whose flushes take 450 ms stores a block in time only if each needs one. This was bug 681.
func TestALargeBlockWaitsForOneFlushOfTheLog(t *testing.T) {
	var flushes atomic.Int64
	s, _ := quietStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			flushes.Add(1)
		}
		return nil
	})))
	defer func() { must(t, s.close()) }()
	for index := uint64(1); index <= 12; index++ {
		flushes.Store(0)
		must(t, s.write([]write{{term: 1, keep: index - 1, entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, 2_400_000)}}}}))
		if n := flushes.Load(); n > 1 {
			t.Errorf("block %d waited for %d flushes", index, n)
		}
	}
}

// This counts the directory's flush too, and goes through many logs. The power is cut after every block.
func TestEveryBlockIsDurableAfterTheTimeOfOneFlush(t *testing.T) {
	const flush = 450 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var writing atomic.Bool
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(6, 81))
		s, _ := quietStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && writing.Load() {
				time.Sleep(flush)
			}
			return nil
		})))
		defer func() { must(t, s.close()) }()
		for index := uint64(1); index <= 36; index++ {
			w := s.log.unchanged()
			w.entries = []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, random.IntN(2_400_000))}}
			if index%6 == 0 {
				w.base = s.log.at(index - 3)
			}
			start := time.Now()
			writing.Store(true)
			if must(t, s.write([]write{w})); time.Since(start) != flush {
				t.Errorf("block %d took %v", index, time.Since(start))
			}
			writing.Store(false)
			again, log := quietStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random}))
			if must(t, again.close()); log.last().Index != index {
				t.Fatalf("after block %d and a power cut, the log ends at %v", index, log.last())
			}
			time.Sleep(time.Minute)
		}
	})
}

// On a slow disk Pebble takes seconds to turn a memtable into tables. Here it takes for ever, while as many blocks
// come as the core keeps, and old ones are dropped. The drill of this is scenarios/dawdle.toml (bug 681).
func TestNoLargeBlockWaitsForTheLogsTables(t *testing.T) {
	const size = 2_400_000
	const retained = maxRetainedBytes / size
	synctest.Test(t, func(t *testing.T) {
		tables := make(chan struct{})
		s, _ := quietStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				<-tables
			}
			return nil
		})))
		var stored atomic.Uint64
		done := make(chan error)
		go func() {
			var err error
			for index := uint64(1); index <= retained+2 && err == nil; index++ {
				w := s.log.unchanged()
				w.entries = []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, size)}}
				if len(s.log.entries) == retained {
					w.base = s.log.at(retained / 2)
				}
				err = s.write([]write{w})
				stored.Store(index)
			}
			done <- err
		}()
		synctest.Wait()
		if n := stored.Load(); n < retained+2 {
			t.Errorf("block %d waits", n+1)
		}
		close(tables)
		must(t, <-done)
		must(t, s.close())
	})
}
