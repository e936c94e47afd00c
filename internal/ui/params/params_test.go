package params

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

var assumed = Economy{SlotCost: 0.01, SafetyRatio: 10, HourlyOutflow: 100e6, Interest: 0.1, Escrow: 1e9, AbsenceChance: 1e-4}

var reference = Hardware{Replicas: 5, LinkMbit: 1000, Cores: 8, HashNs: 40, StepNs: 5}

func TestTheReferenceConstantsKeepThePromiseInSeconds(t *testing.T) {
	p, err := Derive(chain.Reference(), assumed, reference)
	if err != nil || p.DisputeBound > 350 || p.WaitBoundS > 1300 || p.WaitBoundS < float64(2*p.LongestWait) || !p.RecoveryFits {
		t.Errorf("%+v, %v", p, err)
	}
}

// By hand: three replicas each give a 200th of 100 MB a second. The state has 137.4 MB and the inbox 67.1.
// 2^32 steps take 42.9 s at twice 5 ns, and 343.6 s to hash at twice 40 ns.
func TestTheWorstRecoveryCountsEveryStage(t *testing.T) {
	for _, row := range []struct {
		change  func(*Hardware)
		seconds float64
		verdict string
	}{
		{func(*Hardware) {}, 205, "which fits"},
		{func(h *Hardware) { h.Cores = 64 }, 199, "which fits"},
		{func(h *Hardware) { h.Cores = 1 }, 543, "DOES NOT FIT"},
		{func(h *Hardware) { h.Replicas = 3 }, 283, "DOES NOT FIT"},
		{func(h *Hardware) { h.LinkMbit = 10_000 }, 64, "which fits"},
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
