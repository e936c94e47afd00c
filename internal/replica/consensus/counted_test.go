package consensus

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The power is cut before each call to the disk while a damaged log is replaced (bug 152).
func TestALogThatWasCountedAsDamagedIsNotCountedAgainAfterAPowerCut(t *testing.T) {
	disk, logger := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	open := func(disk vfs.FS) *store {
		s, _, err := openStore(disk, "log", logger, func(err error) { t.Error(err) })
		must(t, err)
		return s
	}
	var watched atomic.Pointer[store]
	var mu sync.Mutex
	var counted []*vfs.MemFS
	cut := func(errorfs.Op) error {
		if s := watched.Load(); s != nil && s.damage.Load() > 0 {
			mu.Lock()
			defer mu.Unlock()
			counted = append(counted, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}
	s := open(errorfs.Wrap(disk, errorfs.InjectorFunc(cut)))
	w := s.log.unchanged()
	w.term = 1
	must(t, s.write([]write{w}))
	for _, path := range storagetest.Files(disk, "log") {
		if strings.Contains(path, "MANIFEST") {
			must(t, errors.Join(disk.Remove(path), storage.SyncDir(disk, "log")))
		}
	}
	s.check()
	if len(s.damaged) == 0 {
		t.Fatal("the damage was not found")
	}
	watched.Store(s)
	must(t, errors.Join(s.rewrite(<-s.damaged), s.close()))
	if s.damage.Load() != 1 || len(counted) == 0 {
		t.Fatalf("the damage was counted %d times", s.damage.Load())
	}
	for i, after := range counted {
		again := open(after)
		must(t, again.close())
		if again.damage.Load() > 0 {
			t.Fatalf("after a power cut at call %d, it is counted again", i)
		}
	}
}
