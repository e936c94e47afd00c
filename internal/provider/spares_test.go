package provider

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// Each restore undoes the newer spare, which then took the place of the only good one (bug 2463).
func TestASpareThatARestoreUndidIsTheNextToGo(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1}, {1, 2}, {1, 5, 6}, {1, 7, 8, 9}} {
			if trusted := followRestored(t, dir, amounts); trusted > 0 {
				t.Errorf("after the transfers %v it takes epoch %d on trust", amounts, trusted)
			}
		}
	})
}

// collectingDisk frees all garbage whenever a file is opened, and writes over what was as long as its name.
type collectingDisk struct {
	vfs.FS
	filler []string
}

func (d *collectingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	runtime.GC()
	for range 10_000 {
		d.filler = append(d.filler, strings.Repeat("\x00", len(name)))
	}
	return d.FS.Open(name, options...)
}

// Bug 2465.
func TestADamagedSpareIsReplacedThoughTheCollectorRunsMeanwhile(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		followRestored(t, dir, []uint64{1})
		w := newWorld(t)
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		stop()
		spares := p.checkpoint.spares()
		w.must(os.WriteFile(spares[1].path, nil, 0o600))
		w.must(os.Chtimes(spares[1].path, time.Time{}, time.Now().AddDate(0, -6, 0)))
		now, err := p.readSpare(spares[0])
		w.must(err)
		p.env.FS = &collectingDisk{FS: vfs.Default}
		if err := p.renewSpare(t.Context(), p.ledger, now); err != nil || !p.isPassed(spares[1]) {
			t.Errorf("it is not replaced: %q", err)
		}
	})
}

func TestAProviderGoesOnAfterARestoreFromBeforeBothItsSpares(t *testing.T) {
	bug, dir := known.Bug(t, 2253), t.TempDir()
	var trusted uint64
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1}, {1, 2}, {1, 2, 3}, {1, 7, 8, 9}} {
			trusted = followRestored(t, dir, amounts)
		}
	})
	if trusted > 0 {
		bug.Errorf("it takes epoch %d on trust", trusted)
	}
}

func TestAWatcherThatWasAwayForTheRetentionKeepsItsVerdicts(t *testing.T) {
	bug, dir := known.Bug(t, 2257), t.TempDir()
	var failures []error
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1, 2}, {1, 2, 3, 4}} {
			w := newWorld(t)
			state := w.recordTransfers(amounts...)
			if len(amounts) > 2 {
				w.floor = w.ledger.Height()
			}
			p, stop := w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
			w.followFrom(p, state)
			stop()
			_, err := newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: 1})
			failures = append(failures, err)
		}
	})
	if failures[0] != nil {
		t.Fatal(failures[0])
	} else if failures[1] != nil {
		bug.Errorf("it answers %v", failures[1])
	}
}

// followRestored runs a provider on a chain with an epoch for each amount, and returns the epoch that it takes on trust.
// A chain of three or more has pruned the first. A spare is due at each start.
func followRestored(t *testing.T, dir string, amounts []uint64) uint64 {
	w := newWorld(t)
	state := w.recordTransfers(amounts...)
	if second, _ := w.ledger.Epoch(2); len(amounts) >= 3 {
		w.floor = second.OpenedAt
	}
	p, stop := w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
	trusted := w.followFrom(p, state)
	stop()
	for _, spare := range p.checkpoint.spares() {
		if info, err := os.Stat(spare.path); err == nil && info.ModTime().After(time.Now()) { // The disk has the real clock.
			w.must(os.Chtimes(spare.path, time.Time{}, time.Now().AddDate(-1, 0, 0)))
		}
	}
	return trusted
}
