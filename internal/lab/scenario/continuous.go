package scenario

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// Preset names the constants that [chain] starts from.
type Preset uint8

// A continuous chain's epochs are too short to plan by. So its load, lies and faults go by
// the clock, and each trigger fires once in the whole run, as if that were epoch 1.
const (
	Hourly Preset = iota
	Continuous
)

// UnmarshalText reads a preset's name.
func (p *Preset) UnmarshalText(text []byte) error {
	return setting.ParseWord(p, []string{"hourly", "continuous"}, text)
}

// These keys mean something on one kind of chain alone. Those of a list of tables stand for each of its items.
var (
	hourlyKeys = []string{
		"epochs", "trace_steps", "load.withdrawals", "load.small_calls", "load.per_s", "load.burst_share", "load.burst_s", "load.background",
		"attack.epoch", "censor.epoch", "fault.epoch", "flood.epoch",
	}
	continuousKeys = []string{"chain.close_blocks", "seats", "load.phase", "attack.at_s", "attack.epochs", "censor.at_s", "expect.wait", "load.assets", "listing"}
)

// checkPreset refuses what the scenario's kind of chain cannot play.
func (s *Scenario) checkPreset(d *document) error {
	foreign, why := continuousKeys, `needs preset = "continuous"`
	if s.Preset == Continuous {
		foreign, why = hourlyKeys, "is for an hourly chain; a continuous one goes by at_s and [[load.phase]]"
	}
	for _, key := range foreign {
		if path, found := d.findInAnyItem(key); found {
			return d.errorf(path, "%s", why)
		}
	}
	for i, g := range s.Attacks {
		for _, tactic := range []attack.Tactic{attack.Endorse, attack.VoteOnly} {
			if s.Preset != Continuous && slices.Contains(g.Tactics, tactic) {
				return d.errorf(member(item("attack", i), "tactics"), "%s is not played with this preset", tactic)
			}
		}
	}
	if s.Preset == Continuous {
		return s.checkContinuous(d)
	}
	return nil
}

func (s *Scenario) checkContinuous(d *document) error {
	switch {
	case s.Chain.CloseBlocks == 0:
		return d.errorf("chain.close_blocks", "must be 1 or more")
	case len(s.Load.Phases) == 0:
		return d.errorf("load.phase", "is missing, and an epoch with no message never closes")
	}
	for i, phase := range s.Load.Phases {
		const mostSteps = 1 << 42 // which keeps the script within a million calls
		if phase.For <= 0 || phase.StepsPerS*time.Duration(phase.For).Seconds() > mostSteps {
			return d.errorf(member(item("load.phase", i), "for_s"), "must be more than 0, and hold at most 2^42 steps")
		}
	}
	return nil
}

// setClocks gives the trigger Clock to each censor, fault and flood that has a time. On a continuous chain it is the default.
func (s *Scenario) setClocks(d *document) (err error) {
	set := func(table string, on *Trigger, at chain.Duration) {
		timed, triggered := d.has(member(table, "at_s")), d.has(member(table, "on"))
		switch {
		case at < 0 || timed && triggered && *on != Clock:
			err = d.errorf(member(table, "at_s"), "must be 0 or more, and takes the place of on")
		case timed || s.Preset == Continuous && !triggered:
			*on = Clock
		}
	}
	for i := range s.Censors {
		set(item("censor", i), &s.Censors[i].On, s.Censors[i].At)
	}
	for i := range s.Faults {
		set(item("fault", i), &s.Faults[i].On, s.Faults[i].At)
	}
	for i := range s.Floods {
		set(item("flood", i), &s.Floods[i].On, s.Floods[i].Begins)
	}
	return err
}

// fitContinuous keeps the constants of continuous settlement in proportion to a shrunken window and trace.
func fitContinuous(c *chain.Constants, derive func(key string, constant *uint64, value uint64, why string)) {
	if !c.Continuous() {
		return
	}
	derive("dormant_ticks", &c.DormantTicks, c.Window, "the window")
	derive("pipeline_ticks", &c.PipelineTicks, max((c.Window+9)/10, 2*c.TicksPerMove), "a tenth of the window")
	derive("block_steps", &c.BlockSteps, min(c.BlockSteps, c.EpochSteps()/4), "to fit the trace")
	derive("carry_steps", &c.CarrySteps, 2*c.BlockSteps, "twice block_steps")
	derive("record_epochs", &c.RecordEpochs, max(c.RecordEpochs, c.Window/c.CloseBlocks+chain.MaxUnpaid), "to outlast the window")
}

// readApps takes the images that were given, or else those that the file names.
func (s *Scenario) readApps(d *document, dir string, images [][]byte) (err error) {
	if s.Images = images; images == nil {
		s.Images, err = load.ReadApps(s.Load.Apps, dir)
	}
	switch {
	case err != nil:
		return d.errorf("load.apps", "%v", err)
	case len(s.Images) > 0 && s.Preset != Continuous:
		return d.errorf("preset", `must be "continuous", since applications need the kernel`)
	}
	return nil
}

// fitKernel gives a scenario the kernel's constants.
func fitKernel(c *chain.Constants, derive func(key string, constant *uint64, value uint64, why string)) {
	derive("block_steps", &c.BlockSteps, c.WithKernel().BlockSteps, "for the kernel")
	derive("carry_steps", &c.CarrySteps, c.WithKernel().CarrySteps, "for the kernel")
	derive("block_fuel", &c.BlockFuel, c.WithKernel().BlockFuel, "for the kernel")
}
