package consensus

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestALogWhoseManifestCannotBeWrittenSaysSoAndKeepsWhatItHad(t *testing.T) {
	disk, logger, failures := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler), make(chan error, 1)
	var failing atomic.Bool
	s, log, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "/MANIFEST") && failing.Load() {
			return syscall.EIO
		}
		return nil
	})), "/log", logger, func(err error) { failures <- err })
	must(t, err)
	w := log.unchanged()
	w.term = 7
	must(t, s.write([]write{w}))
	failing.Store(true)
	_, err = s.db.AsyncFlush()
	must(t, err)
	select {
	case err := <-failures:
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("it reports %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("it reports nothing")
	}

	again, log, err := openStore(disk.CrashClone(vfs.CrashCloneCfg{}), "/log", logger, func(error) {})
	must(t, err)
	must(t, again.close())
	if log.term != 7 {
		t.Errorf("after a restart its term is %d", log.term)
	}
}
