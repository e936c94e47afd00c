package params

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

var assumed = Economy{SlotCost: 0.01, SafetyRatio: 10, HourlyOutflow: 100e6, Interest: 0.1, Escrow: 1e9, AbsenceChance: 1e-4}

var reference = UsualHardware()

func TestTheReferenceConstantsKeepThePromiseInSeconds(t *testing.T) {
	p, err := Derive(chain.Reference(), assumed, reference)
	if err != nil || p.DisputeBound > 350 || p.WaitBoundS > 1300 || p.WaitBoundS < float64(2*p.LongestWait) || !p.RecoveryFits {
		t.Errorf("%+v, %v", p, err)
	}
}

// By hand: 2.75 replicas each give a 200th of 87.5 MB a second, less 7%. The state has 132.1 MB and the inbox 44.8.
// 2^32 steps take 42.9 s at twice 5 ns, and 343.6 s to hash at twice 40 ns.
func TestTheWorstRecoveryCountsEveryStage(t *testing.T) {
	for _, row := range []struct {
		change  func(*Hardware)
		seconds float64
		verdict string
	}{
		{func(*Hardware) {}, 207, "which fits"},
		{func(h *Hardware) { h.Cores = 64 }, 202, "which fits"},
		{func(h *Hardware) { h.Cores = 1 }, 545, "DOES NOT FIT"},
		{func(h *Hardware) { h.Replicas = 3 }, 297, "DOES NOT FIT"},
		{func(h *Hardware) { h.LinkMbit = 10_000 }, 65, "which fits"},
	} {
		h := reference
		row.change(&h)
		p, err := Derive(chain.Reference(), assumed, h)
		var text strings.Builder
		if err := errors.Join(err, p.Explain(&text)); err != nil || p.WorstRecoveryS != row.seconds || !strings.Contains(text.String(), row.verdict) {
			t.Errorf("%+v: want %g s, got %v and\n%s", h, row.seconds, err, &text)
		}
	}
}

// By hand: 125.8 MB of state and 50.6 of inboxes take 157.7 s, 3,355 million steps 37.7 s, and the epochs 5.9 s.
// In edition 5, 132.1 MB of state and 105.9 of weight take 212.8 s, the largest call 0.8 s, and the epochs 7.1 s.
// The kernel's state has 9.5 MB more: the heap and the accounts' assets, less scratch and three quarters of the deposits' records.
func TestANewChainsRecoveryAndExodus(t *testing.T) {
	voting := chain.ReferenceContinuousOf(chain.KernelRules)
	type figures struct{ recoveryS, steadyPerS, mixPerS, atOnce float64 }
	for c, want := range map[chain.Constants]figures{
		chain.ReferenceContinuousOf(chain.ProgressRules): {202, 2586, 0, 3 << 20},
		voting: {221, 18_260, 12_091, 0}, voting.WithKernel(): {229, 18_260, 12_091, 0},
	} {
		p, err := Derive(c, assumed, reference)
		if err != nil || (figures{p.WorstRecoveryS, p.SteadyPerS, p.MixPerS, float64(p.AtOnce)}) != want || p.BurstPerS != 19_848 {
			t.Errorf("%+v, %v", p, err)
		}
	}
}

// An account's 720 free withdrawals cost $1, where paid ones cost $7.20.
func TestFillingADiskIsPricedByTheCheapestMoves(t *testing.T) {
	const month = 720 * 1800
	for _, row := range []struct {
		c      chain.Constants
		blocks uint64
		want   float64
	}{
		{chain.Reference(), month, 2048 * 1800},
		{chain.Reference(), 1800, 2048 * 18},
		{chain.ReferenceContinuous(), month, 1<<23 + (49_152*month-720<<23)/100.0},
	} {
		if got := DiskOf(row.c, row.blocks, 1e12).FillPrice; got != row.want {
			t.Errorf("%d blocks of %d cost $%.2f, want $%.2f", row.blocks, row.c.BlockMoves, got, row.want)
		}
	}
}

func TestTheReferenceBond(t *testing.T) {
	p, err := Derive(chain.Reference(), assumed, reference)
	if err != nil {
		t.Fatal(err)
	}
	got := [...]float64{math.Round(p.BondForCost), math.Round(p.BondForDelay), p.BondForGamble, p.Bond}
	if want := [...]float64{1, 216, 100_000, 100_000}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestThePrintedPartsOfTheWorstDelayAddUp(t *testing.T) {
	p, err := Derive(chain.ReferenceContinuous(), assumed, reference)
	var text strings.Builder
	if err := errors.Join(err, p.Explain(&text)); err != nil {
		t.Fatal(err)
	}
	parts, sum := regexp.MustCompile(`worst_delay +\d+(.*)`).FindStringSubmatch(text.String())[1], uint64(0)
	for word := range strings.FieldsSeq(parts) {
		if n, err := strconv.ParseUint(word, 10, 64); err == nil {
			sum += n
		}
	}
	if sum != p.WorstDelay {
		t.Errorf("%q adds up to %d, and not to %d", parts, sum, p.WorstDelay)
	}
}

func TestABondThatIsTooLittleIsCalledOut(t *testing.T) {
	richer := assumed
	richer.Escrow *= 2
	for economy, want := range map[Economy]string{assumed: "is enough", richer: "is TOO LITTLE"} {
		p, err := Derive(chain.Reference(), economy, reference)
		var text strings.Builder
		if err := errors.Join(err, p.Explain(&text)); err != nil || !strings.Contains(text.String(), want) {
			t.Errorf("want %q, got %v and\n%s", want, err, &text)
		}
	}
}

func TestBadInputs(t *testing.T) {
	for _, e := range []Economy{{AbsenceChance: 2}, {Escrow: -1}, {Interest: math.NaN()}} {
		if _, err := Derive(chain.Reference(), e, reference); err == nil {
			t.Errorf("%+v was taken", e)
		}
	}
	if _, err := Derive(chain.Reference(), assumed, Hardware{}); err == nil {
		t.Error("no hardware was taken")
	}
	c := chain.Reference()
	c.Window = 222
	if _, err := Derive(c, assumed, reference); !errors.Is(err, chain.ErrUnsafe) {
		t.Errorf("a window of 222 gave %v", err)
	}
}
