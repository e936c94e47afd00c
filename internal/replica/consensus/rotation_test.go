package consensus

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// A disk whose flushes take 450 ms stores a block in time only if each needs one. This is what is left of bug 681.
func TestALargeBlockWaitsForOneFlushOfTheLog(t *testing.T) {
	bug := known.Bug(t, 681)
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
			bug.Errorf("block %d waited for %d flushes", index, n)
		}
	}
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
