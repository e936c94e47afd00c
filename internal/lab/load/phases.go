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
	MovesPerS float64        `toml:"moves_per_s"` // more moves, of the plan's Mix
	// RunShare of those are a run on the asset with the number RunOn.
	RunShare float64 `toml:"run_share"`
	RunOn    int     `toml:"run_on"`
}

func (p Phase) count(perS float64) int {
	return int(math.Round(min(perS*time.Duration(p.For).Seconds(), math.MaxInt32)))
}

func (p Phase) moves() int { return p.count(p.MovesPerS) }

func (p Phase) calls() int { return p.count(p.CallsPerS) }

// length is how long the phases last in all.
func (c Config) length() (sum time.Duration) {
	for _, phase := range c.Phases {
		sum += time.Duration(phase.For)
	}
	return sum
}

// InPhases gives a plan that has phases the counts that follow from them.
func (p Plan) InPhases() Plan {
	if len(p.Phases) == 0 {
		return p
	}
	p.Epochs, p.Withdrawals, p.TraceSteps = len(p.Phases), nil, nil
	for _, phase := range p.Phases {
		seconds := time.Duration(phase.For).Seconds()
		p.Withdrawals = append(p.Withdrawals, phase.count(phase.PerS))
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
// It also returns those of the mix that are shed.
func (d *director) byTheClock(elapsed time.Duration) (batch []dispatch, shed []*request) {
	limits := d.author.limits
	ahead := time.Duration(limits.BlockTime) * time.Duration(limits.MoveLifetime) / 4
	if d.author.fast() {
		ahead = min(ahead, signedAhead)
	}
	release := func(r *request) {
		batch = append(batch, d.dispatch(r))
		batch[len(batch)-1].after = r.due - elapsed
	}
	for horizon := elapsed + ahead; ; {
		scripted, mixed := d.nextScripted(), d.mixer.next
		switch {
		case scripted != nil && scripted.due <= horizon && (mixed == nil || scripted.due <= mixed.due):
			release(scripted)
			d.script[0].requests[0], d.script[0].requests = nil, d.script[0].requests[1:]
		case mixed == nil || mixed.due > horizon:
			return batch, shed
		case d.inFlight >= d.mixer.backlog():
			shed = append(shed, d.mixer.take())
		default:
			release(d.mixer.take())
		}
	}
}

// nextScripted is the first of the phases' requests that is still unsent, or nil.
func (d *director) nextScripted() *request {
	for ; len(d.author.Phases) > 0 && len(d.script) > 0; d.script = d.script[1:] {
		if unsent := d.script[0].requests; len(unsent) > 0 {
			return unsent[0]
		}
	}
	return nil
}
