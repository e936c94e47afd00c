// Package params derives a chain's bounds and its bond, and shows the arithmetic.
//
// A bond has three jobs, and must be large enough for each: to prepay all that
// a lie costs the ledger and the honest validator, with a margin; to make delay
// dearer than the interest on what is delayed; and to make it a losing bet that
// nobody is defending. The number of liars enters into none of them, and the
// honest side locks one bond however many there are.
package params

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Economy is what must be assumed about the world. Money is in dollars.
type Economy struct {
	SlotCost      float64 `json:"slot_cost" default:"0.01" help:"What one move's slot in a block costs, in dollars."`
	LieCPU        float64 `json:"lie_cpu" name:"lie-cpu" default:"0.01" help:"Honest core-seconds spent on one more lie."`
	CoreHourCost  float64 `json:"core_hour_cost" default:"0.05" help:"What a core costs an hour, in dollars."`
	SafetyRatio   float64 `json:"safety_ratio" default:"10" help:"How many times its cost a lie must forfeit."`
	HourlyOutflow float64 `json:"hourly_outflow" default:"100e6" help:"Dollars withdrawn in an hour."`
	Interest      float64 `json:"interest" default:"0.1" help:"The yearly rate on money that is held up."`
	Escrow        float64 `json:"escrow" default:"1e9" help:"Dollars that a confirmed lie could take."`
	AbsenceChance float64 `json:"absence_chance" default:"1e-4" help:"The chance that no honest validator defends an epoch."`
}

// Params is what follows from some constants, an economy and some hardware.
type Params struct {
	Window           uint64 `json:"window"`
	CensorshipBudget uint64 `json:"censorship_budget"`
	AbsenceBudget    uint64 `json:"absence_budget"`
	chain.Bounds
	LongestWait uint64 `json:"longest_wait"` // in blocks, from an epoch's close to its last payout
	// WaitBoundS is the same in seconds, leaving out time in which the ledger has no leader, or that is starved or jammed.
	WaitBoundS float64 `json:"wait_bound_s"`

	// FarBlocks is how many blocks the promised wait grows by if the replicas are far apart.
	FarBlocks uint64 `json:"far_blocks"`

	Exodus
	Disk

	WorstRecoveryS float64  `json:"worst_recovery_s"`
	RecoveryFits   bool     `json:"recovery_fits"` // It is within the absence budget.
	Recovery       Recovery `json:"-"`

	// Bond is the least that does all three jobs, in dollars.
	Bond          float64 `json:"bond"`
	BondForCost   float64 `json:"bond_for_cost"`
	BondForDelay  float64 `json:"bond_for_delay"`
	BondForGamble float64 `json:"bond_for_gamble"`

	// SquatPrice is the least that it costs, in dollars, to hold every seat but one for however short a time.
	SquatPrice float64 `json:"squat_price"`

	Constants chain.Constants `json:"constants"`
	Economy   Economy         `json:"economy"`
	Hardware  Hardware        `json:"hardware"`
}

const hoursPerYear = 365 * 24

// Derive fails on inputs that are out of range, and on constants that are unsafe.
func Derive(c chain.Constants, e Economy, h Hardware) (Params, error) {
	if err := cmp.Or(c.Validate(), e.validate(), h.validate()); err != nil {
		return Params{}, err
	}
	p := Params{
		Window: c.Window, CensorshipBudget: c.CensorshipBudget, AbsenceBudget: c.AbsenceBudget,
		Constants: c, Economy: e, Hardware: h,
	}
	p.Bounds = c.BoundsOn(p.linkRate())
	p.LongestWait = c.Window + p.DisputeBound
	p.WaitBoundS = (p.time(p.LongestWait) + p.grace()).Seconds()
	p.FarBlocks = c.FarDelay(p.linkRate()) - p.WorstDelay
	if c.Pipelined() {
		p.Exodus = exodusOf(c)
	}
	p.Recovery = WorstRecovery(c, h, LargestState(c))
	p.WorstRecoveryS, p.RecoveryFits = math.Ceil(p.Recovery.Total().Seconds()), p.Recovery.Fits()
	p.BondForCost = e.SafetyRatio * (float64(p.slotsPerLie())*e.SlotCost + e.LieCPU/3600*e.CoreHourCost)
	p.BondForDelay = p.heldUp() * e.Interest * p.time(p.DisputeBound).Hours() / hoursPerYear
	p.BondForGamble = e.Escrow * e.AbsenceChance
	p.Bond = max(p.BondForCost, p.BondForDelay, p.BondForGamble)
	p.SquatPrice = p.squatted()*e.Interest*p.time(c.UnbondBlocks).Hours()/hoursPerYear + float64((c.Seats-1)*c.AccountFee)/100
	return p, nil
}

// linkRate is in bytes a second. A faster link earns no tighter bound than the one that the chain itself states.
func (p Params) linkRate() float64 { return min(p.Hardware.LinkMbit*1e6/8, chain.LinkRate) }

// commit is the longest that a block may take from its cut until it is applied, for the allowance of slow blocks.
func (p Params) commit() time.Duration {
	return time.Duration(float64(p.time(1)) * chain.CommitShare).Truncate(100 * time.Microsecond)
}

// grace is how late a block can be. That does not add up, since the next keeps its place in the schedule.
func (p Params) grace() time.Duration { return p.time(1) / 2 }

// slotsPerLie counts the lie's own path, and the honest one against it.
func (p Params) slotsPerLie() uint64 { return 2 * p.PathMoves }

// heldUp is one epoch's withdrawals, in dollars.
func (p Params) heldUp() float64 {
	return p.Economy.HourlyOutflow * p.time(p.Constants.EpochBlocks).Hours()
}

// squatted is the stake of every seat but one, in dollars.
func (p Params) squatted() float64 {
	return float64(p.Constants.Seats-1) * float64(p.Constants.Bond) / 100
}

func (p Params) time(blocks uint64) time.Duration {
	return time.Duration(p.Constants.BlockTime) * time.Duration(blocks)
}

func (e Economy) validate() error {
	const most = 1e15
	for _, r := range []struct {
		key       string
		value, up float64
	}{
		{"slot_cost", e.SlotCost, most},
		{"lie_cpu", e.LieCPU, most},
		{"core_hour_cost", e.CoreHourCost, most},
		{"safety_ratio", e.SafetyRatio, most},
		{"hourly_outflow", e.HourlyOutflow, most},
		{"interest", e.Interest, most},
		{"escrow", e.Escrow, most},
		{"absence_chance", e.AbsenceChance, 1},
	} {
		if math.IsNaN(r.value) || r.value < 0 || r.value > r.up {
			return fmt.Errorf("%s is %g; set it between 0 and %g", r.key, r.value, r.up)
		}
	}
	return nil
}
