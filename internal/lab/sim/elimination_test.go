package sim

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// With -v this prints the table of journal/elimination.md.
func TestEliminationSparesOnlyThoseWhoseLiarsPlayOn(t *testing.T) {
	c := chain.Reference()
	c.EpochBlocks = 1
	liars := func(n int, timing Timing) Group { return Group{Tactic: Lie, Lies: n, Place: Uniform, Timing: timing} }
	quitter := func(floor int) Group { return Group{Tactic: Lie, Lies: 1, Timing: AtOnce, Floor: floor} }
	for _, row := range []struct {
		name    string
		groups  []Group
		outages bool
		spares  bool
	}{
		{"no lie", nil, false, false},
		{"1 lie, played out", []Group{liars(1, AtOnce)}, false, true},
		{"1 lie, a block behind", []Group{liars(1, AfterHonest)}, false, true},
		{"30 lies, played out", []Group{liars(30, AtOnce)}, false, true},
		{"30 lies, both budgets spent", []Group{liars(30, AtOnce)}, true, true},
		{"1 lie, never split", []Group{quitter(33)}, false, false},
		{"1 lie, left above its leaf", []Group{quitter(7)}, false, false},
		{"30 played out and 1 left", []Group{liars(30, AtOnce), quitter(7)}, false, false},
		{"the same, both budgets spent", []Group{liars(30, AtOnce), quitter(7)}, true, false},
		{"1 eager lie, left above its leaf", []Group{{Tactic: Lie, Lies: 1, Timing: Eager, Floor: 7}}, false, false},
		{"1 eager lie, entered late", []Group{{Tactic: Lie, Lies: 1, Timing: Eager, Start: c.Window - 2}}, false, false},
	} {
		s := Scenario{Seed: 1, Constants: c, Epochs: 1, Lag: 1, ProofSize: 1, Groups: row.groups}
		if row.outages {
			s.Censorship = Outage{Ticks: c.CensorshipBudget, From: 2, Pattern: Targeted}
			s.Absence = Outage{Ticks: c.AbsenceBudget, From: 2, Pattern: Targeted}
		}
		r := Play(s, nil)
		t.Logf("| %s | %d | %d |", row.name, r.Wait+r.Spared, r.Wait)
		if len(r.Violations) > 0 || row.spares != (r.Spared > 1) {
			t.Errorf("%s: %+v", row.name, r)
		}
	}
}
