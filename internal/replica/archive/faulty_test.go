package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// An archive that lacks nothing counts as a copy. See bug 2171.
func TestBlocksThatCannotBeReadBackStayLacking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory()
		var failing atomic.Bool
		a := open(t, errorfs.Wrap(h.stored(t, 300), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "000000000000.blocks") {
				return syscall.EIO
			}
			return nil
		})))
		defer a.Close()
		before, _ := a.blocks.size(0)
		failing.Store(true)
		for range 2 {
			a.Scrub(t.Context())
		}
		defer keep(t, a, h.peer(Range{}), h.peer(Range{}))()
		time.Sleep(20 * time.Second)
		synctest.Wait() // A round of mending is due at this very instant.
		after, _ := a.blocks.size(0)
		if lacking, copies := a.Health().Lacking, (after-before)/int64(len(h.record(1).Encoded)); lacking != segmentBlocks-1 || copies > 6 {
			t.Errorf("it lacks %d blocks, and the file has grown by %d", lacking, copies)
		}
		must(t, a.fs.Remove("/archive/blocks/000000000000.blocks"))
		failing.Store(false)
		time.Sleep(20 * time.Second)
		if unanswered := h.question(t, a); unanswered > 0 || a.Health().Lacking > 0 {
			t.Errorf("with a new file, %d questions go unanswered: %+v", unanswered, a.Health())
		}
	})
}

// See bug 2177.
func TestAnIndexThatStaysUnwritableEndsKeepAndLogsLittle(t *testing.T) {
	for lasts, want := range map[time.Duration]error{time.Second: nil, time.Hour: syscall.EACCES} {
		synctest.Test(t, func(t *testing.T) {
			until := time.Now().Add(lasts)
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && time.Now().Before(until) {
					time.Sleep(10 * time.Millisecond) // Otherwise the simulated clock would never move.
					return syscall.EACCES
				}
				return nil
			}))
			var log bytes.Buffer
			a, err := Open(disk, "/archive", testChain, slog.New(slog.NewTextHandler(&log, nil)))
			must(t, err)
			h := newHistory()
			must(t, a.Append(h[0], h.record(1)))
			a.flushIndex()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			err = a.Keep(ctx, nil)
			if must(t, a.Close()); !errors.Is(err, want) || log.Len() > 2000 {
				t.Errorf("after a fault of %v, Keep gave %v, and the log has %d bytes", lasts, err, log.Len())
			}
		})
	}
}
