package provider

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 2064.
func TestTheAlarmsFilesStopGrowing(t *testing.T) {
	path := filepath.Join(t.TempDir(), alarmFile)
	p := &provider{alarmPath: path, log: slog.New(slog.DiscardHandler)}
	p.mishandled.queued = true // The test writes the files itself.
	for number := range uint64(5000) {
		p.noteMishandled(epoch{number: number + 1, mishandled: []mishandling{{deposit{0, 1}, "was lost"}}})
	}
	p.writeDepositAlarms()
	next := &provider{alarmPath: path}
	next.readDepositAlarms()
	a := &next.mishandled
	if len(a.standing) > 100 || len(a.known) > 4096 || len(p.mishandled.logged) > 4096 {
		t.Errorf("its files have %d and %d lines, and it remembers %d epochs", len(a.standing), len(a.known), len(p.mishandled.logged))
	}
	if before, after := p.mishandled.alarm().Error(), a.alarm().Error(); after != before || !strings.Contains(after, "epoch 1:") {
		t.Errorf("it said %q, and after a restart says %q", before, after)
	}
}
