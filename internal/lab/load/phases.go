package load

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Phase is a [[load.phase]] table. Phases follow one another by the clock, whatever the epochs do.
// Each takes the place of one epoch in the script.
type Phase struct {
	For       chain.Duration `toml:"for_s"`
	PerS      float64        `toml:"per_s"`       // withdrawals, the invalid ones included
	StepsPerS float64        `toml:"steps_per_s"` // that calls execute
	CallsPerS float64        `toml:"calls_per_s"` // more calls, each with the plan's CallFuel
}

func (p Phase) calls() int {
	return int(math.Round(min(p.CallsPerS*time.Duration(p.For).Seconds(), math.MaxInt32)))
}

// InPhases gives a plan that has phases the counts that follow from them.
func (p Plan) InPhases() Plan {
	if len(p.Phases) == 0 {
		return p
	}
	p.Epochs, p.Withdrawals, p.TraceSteps = len(p.Phases), nil, nil
	for _, phase := range p.Phases {
		seconds := time.Duration(phase.For).Seconds()
		p.Withdrawals = append(p.Withdrawals, int(math.Round(min(phase.PerS*seconds, math.MaxInt32))))
		p.TraceSteps = append(p.TraceSteps, uint64(phase.StepsPerS*seconds))
	}
	return p
}

// timePhases draws when each request is due. They come independently, and so in clumps and gaps.
func (a *author) timePhases(script []epochScript) {
	var start time.Duration
	for i, phase := range a.Phases {
		times := make([]time.Duration, len(script[i].requests))
		for j := range times {
			times[j] = start + time.Duration(a.random.Int64N(int64(phase.For)))
		}
		slices.Sort(times)
		for j, r := range script[i].requests {
			r.due = times[j]
		}
		start += time.Duration(phase.For)
	}
}

// A fast load is released little by little, so that signing it takes a steady part of one core, and not all of them at the start.
const (
	signedAhead  = 2 * time.Second
	releaseEvery = signedAhead / 20
)

// byTheClock releases the phases' requests well before they are due, so that they leave on time even while the ledger stands still.
func (d *director) byTheClock(elapsed time.Duration) (batch []dispatch) {
	limits := d.author.limits
	ahead := time.Duration(limits.BlockTime) * time.Duration(limits.MoveLifetime) / 4
	if d.author.fast() {
		ahead = min(ahead, signedAhead)
	}
	horizon := elapsed + ahead
	for len(d.author.Phases) > 0 && len(d.script) > 0 {
		switch s := &d.script[0]; {
		case len(s.requests) == 0:
			d.script = d.script[1:]
		case s.requests[0].due > horizon:
			return batch
		default:
			next := d.dispatch(s.requests[0])
			next.after = next.due - elapsed
			s.requests[0] = nil
			batch, s.requests = append(batch, next), s.requests[1:]
		}
	}
	return batch
}
