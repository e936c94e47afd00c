package seatport

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func TestProbesSlowDownOnlyWhereTheBoundHasRoomForTheirReturn(t *testing.T) { // bug 3781
	changed := func(change func(*chain.Constants)) chain.Constants {
		c := chain.ReferenceContinuous()
		change(&c)
		return c
	}
	for name, row := range map[string]struct {
		chain.Constants
		slows bool
	}{
		"the defaults":     {chain.ReferenceContinuous(), true},
		"edition 4":        {chain.ReferenceContinuousOf(chain.ProgressRules), true},
		"blocks of 1 s":    {changed(func(c *chain.Constants) { c.BlockTime = chain.Duration(time.Second) }), true},
		"blocks of 500 ms": {changed(func(c *chain.Constants) { c.BlockTime = chain.Duration(time.Second / 2) }), false},
		"small budgets":    {changed(func(c *chain.Constants) { c.CensorshipBudget, c.AbsenceBudget = 30, 30 }), false},
		"no pipeline":      {changed(func(c *chain.Constants) { c.PipelineTicks = 0 }), false},
		"hourly":           {chain.Reference(), false},
	} {
		t.Run(name, func(t *testing.T) {
			if MayIdle(row.Constants) != row.slows {
				t.Fatalf("MayIdle is %v", !row.slows)
			}
			r := newRig(t, 125e6, nil)
			r.term.Resign()
			r.view.Term, r.view.MayIdle = r.view.Term+1, row.slows
			r.tell()
			r.term = r.ports[0].BeginTerm(r.view.Term, r.view.Height, &worklist.List{Continuous: row.Continuous()})
			r.inLoop(func(l *loop) {
				l.sweep(l.swept.Add(l.timing.Sweep))
				l.Probes = echo.New(echo.Config{WithoutUplink: true})
				l.watchLink(l.swept, 0)
				if s := l.watchLink(l.swept.Add(time.Minute), 0); s.RollCall != row.slows {
					t.Errorf("after an idle minute, rounds need every seat: %v", s.RollCall)
				}
				l.Probes = nil
			})
		})
	}
}
