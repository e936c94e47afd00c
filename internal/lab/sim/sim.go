// Package sim plays whole disputes in memory, and looks for one that breaks a promise.
//
// The ledger, the pool, the game and the honest strategy are the real ones.
// The histories and the judge are toys, so that a game takes milliseconds. The
// constants are drawn small and tight: lanes of a few moves, and a window
// barely longer than the budgets, so that a rule that is wrong by one tick shows.
//
// A Scenario is plain data: the constants, the groups that attack, the buyers, and how
// the two budgets are spent. Draw makes one from a seed and a number, and Play gives
// the same Result for it every time. Longest changes one step by step instead, in
// search of the longest wait. PlayContinuous does as Play does for a chain with continuous settlement.
package sim

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Report sums up many games.
type Report struct {
	Games      int          `json:"games"`
	Violations int          `json:"violations"`
	ByRule     map[Rule]int `json:"by_rule"`
	Examples   []Violation  `json:"examples"` // the first of each rule
	Tally

	// How near any game came to the bound on false totals, and to the one on
	// the true claim's ticks. Much room here would mean weak attackers.
	FalseRoom int64 `json:"false_room"`
	TickRoom  int64 `json:"tick_room"`
}

// Run plays games 0 to n-1 of a seed on all cores. The report does not depend
// on how many there are.
func Run(ctx context.Context, seed uint64, n int, flaws Flaws) (*Report, error) {
	report := &Report{ByRule: map[Rule]int{}, Examples: []Violation{}, FalseRoom: math.MaxInt32, TickRoom: math.MaxInt32}
	var (
		mu      sync.Mutex
		taken   atomic.Int64
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < int64(n) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				s := Draw(seed, uint64(i), flaws)
				result := Play(s, nil)
				mu.Lock()
				report.add(s, result)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(report.Examples, func(a, b Violation) int { return cmp.Compare(a.Rule, b.Rule) })
	return report, ctx.Err()
}

func (r *Report) add(s Scenario, result Result) {
	r.Games++
	r.Tally.add(result.Tally)
	stall := s.Constants.Bounds().StallTicks
	r.FalseRoom = min(r.FalseRoom, int64(stall-result.FalseTotal))
	r.TickRoom = min(r.TickRoom, int64(s.Constants.Window+stall-result.Ticks))
	for _, v := range result.Violations {
		r.Violations++
		r.ByRule[v.Rule]++
		i := slices.IndexFunc(r.Examples, func(e Violation) bool { return e.Rule == v.Rule })
		if i < 0 {
			r.Examples = append(r.Examples, v)
		} else if v.Game < r.Examples[i].Game {
			r.Examples[i] = v
		}
	}
}
