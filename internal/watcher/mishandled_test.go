package watcher

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 2064.
func TestTheAlarmsFilesStopGrowing(t *testing.T) {
	path := filepath.Join(t.TempDir(), alarmFile)
	p := &process{alarmPath: path, log: slog.New(slog.DiscardHandler)}
	p.mishandled.queued = true // The test writes the files itself.
	for number := range uint64(5000) {
		p.noteMishandled(epoch{number: number + 1, mishandled: []mishandling{{amount: 1, what: "was lost"}}})
	}
	p.writeDepositAlarms()
	next := &process{alarmPath: path}
	next.readDepositAlarms()
	a := &next.mishandled
	if len(a.standing) > 100 || len(a.known) > 4096 || len(p.mishandled.logged) > 4096 {
		t.Errorf("its files have %d and %d lines, and it remembers %d epochs", len(a.standing), len(a.known), len(p.mishandled.logged))
	}
	if before, after := p.mishandled.alarm().Error(), a.alarm().Error(); after != before || !strings.Contains(after, "epoch 1:") {
		t.Errorf("it said %q, and after a restart says %q", before, after)
	}
}

// The guest moves nothing for a transfer. The operator clears each alarm (bug 2500).
func TestALossThatIsMadeAgainAfterARestoreRaisesTheAlarmAgain(t *testing.T) {
	dir, guest := t.TempDir(), transferring(t, "(void)to;").genesis.Guest
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, c := range []struct {
			when         string
			before, then int // So many empty blocks lie around the transfer.
			alarm        bool
		}{{"at first", 1, 0, true}, {"after a restart", 1, 1, false}, {"on a lower ledger", 0, 0, true}, {"on a higher one", 2, 0, true}, {"after another restart", 2, 0, false}} {
			w := newWorldOf(t, guest)
			for range c.before {
				w.block(alice)
			}
			e := w.executor(w.block(alice), w.start)
			w.must(w.feed(e, w.block(alice, chain.Transfer{To: bob, Amount: 7})))
			for range c.then {
				w.block(alice)
			}
			p, _ := providerOf(w)
			p.alarmPath = filepath.Join(dir, alarmFile)
			p.readDepositAlarms()
			p.forgetUndoneReports(t.Context(), w.ledger.Height())
			if p.noteMishandled(e.epochs()...); (p.mishandled.alarm() != nil) != c.alarm {
				t.Errorf("%s, its alarm is: %v", c.when, p.mishandled.alarm())
			}
			p.unwritten.Flush(time.Minute)
			w.must(os.RemoveAll(p.dataFile(depositFile)))
		}
	})
}
