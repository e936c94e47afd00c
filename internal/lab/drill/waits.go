package drill

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// measureWaits takes the figures of each [[expect.wait]] table, and says which limits they miss.
func (r *Report) measureWaits(tables []scenario.Wait) (missed []string) {
	r.Waits = []check.Waits{}
	for _, table := range tables {
		waits := r.WaitsOf(func(sent time.Time) bool {
			at := chain.Duration(sent.Sub(r.began))
			return at >= table.From && (table.Until == 0 || at < table.Until)
		})
		r.Waits = append(r.Waits, waits)
		if waits.Requests == 0 {
			missed = append(missed, fmt.Sprintf("the wait from %s on has no withdrawal to measure", table.From))
		}
		for _, figure := range []struct {
			key     string
			seconds float64
			limit   chain.Duration
		}{{"p50_s", waits.P50S, table.P50}, {"p99_s", waits.P99S, table.P99}, {"max_s", waits.MaxS, table.Max}} {
			if limit := time.Duration(figure.limit).Seconds(); limit > 0 && figure.seconds > limit {
				missed = append(missed, fmt.Sprintf("the wait from %s on has a %s of %g, which should be at most %g", table.From, figure.key, figure.seconds, limit))
			}
		}
	}
	return missed
}
