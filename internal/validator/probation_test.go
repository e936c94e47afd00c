package validator

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// pace is a validator on a chain that confirms an epoch in every block, and records one in every 120.
type pace struct {
	probation
	constants chain.Constants
	height    uint64
	progress  float64
}

// play has it execute so many epochs in each block, up to a lag. It jumps to the newest record when it is over a window behind
// that. The result is the heights at which its probation ended.
func (p *pace) play(blocks uint64, speed float64, lag uint64) (passed []uint64) {
	c := &p.constants
	for range blocks {
		p.hear(c, p.height, p.height+1)
		p.height++
		p.progress = max(p.progress, min(p.progress+speed, float64(p.height)-float64(lag)))
		p.reach(uint64(p.progress))
		if recorded := p.height / 120 * 120; p.executed+c.Window < recorded {
			p.jump(c, p.height, recorded, p.height, true)
			p.progress = float64(recorded)
		}
		held := p.holds()
		if p.review(c, p.height, p.height); held && !p.holds() {
			passed = append(passed, p.height)
		}
	}
	return passed
}

// fallenBehind has just begun its first probation.
func fallenBehind() *pace {
	p := &pace{constants: chain.ReferenceContinuous()}
	p.constants.Rules, p.constants.VoteTicks = chain.KnownRules, 30
	for !p.holds() {
		p.play(1, 0.5, 0)
	}
	return p
}

// Bug 5200.
func TestAProbationEndsOnlyForAValidatorThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		speed       float64
		lag, within uint64 // It never passes if the second is 0.
	}{
		"stuck":           {0, 0, 0},
		"half as fast":    {0.5, 0, 0},
		"nearly as fast":  {0.95, 0, 0},
		"faster":          {2, 0, 1},
		"steadily behind": {2, 52, 600},
	} {
		p := fallenBehind()
		began, passed := p.height, p.play(20_000, c.speed, c.lag)
		if c.within == 0 && len(passed) > 0 || c.within > 0 && (len(passed) != 1 || passed[0] > began+c.within) {
			t.Errorf("%s: its probation began at %d, and ended at %v", name, began, passed)
		}
	}
}

// A late seat holds the confirmed epoch still, so that any validator can reach it.
func TestOneEpochInHalfAWindowEndsNoProbation(t *testing.T) {
	bug, p := known.Bug(t, 5541), fallenBehind()
	confirmed := p.executed + 1
	p.reach(confirmed)
	if p.review(&p.constants, p.height+p.constants.Window/2, confirmed); !p.holds() {
		bug.Errorf("it is taken to keep up")
	}
}

// It loses too little ground for one window to show that.
func TestAValidatorThatIsBarelyTooSlowSoonPassesNoMore(t *testing.T) {
	if passed := fallenBehind().play(1_000_000, 0.99, 0); len(passed) == 0 || slices.Max(passed) > 100_000 {
		t.Errorf("its probation ended at %v", passed)
	}
}

// Bug 5001 would be back if a validator's return had to wait.
func TestAJumpAfterAnOutageOrBeforeAnyReplayBeginsNoProbation(t *testing.T) {
	c := &fallenBehind().constants
	var cutOff, downloading probation
	cutOff.hear(c, 1000, 1400)
	cutOff.jump(c, 1400, 1320, 1400, true)
	downloading.jump(c, 1400, 1320, 1400, false)
	if cutOff.holds() || downloading.holds() {
		t.Errorf("they are %+v and %+v", cutOff, downloading)
	}
}
