package params

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

var assumed = Economy{SlotCost: 0.01, SafetyRatio: 10, HourlyOutflow: 100e6, Interest: 0.1, Escrow: 1e9, AbsenceChance: 1e-4}

func TestTheReferenceBond(t *testing.T) {
	p, err := Derive(chain.Reference(), assumed)
	if err != nil {
		t.Fatal(err)
	}
	got := [...]float64{math.Round(p.BondForCost), math.Round(p.BondForDelay), p.BondForGamble, p.Bond}
	if want := [...]float64{1, 184, 100_000, 100_000}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestABondThatIsTooLittleIsCalledOut(t *testing.T) {
	richer := assumed
	richer.Escrow *= 2
	for economy, want := range map[Economy]string{assumed: "is enough", richer: "is TOO LITTLE"} {
		p, err := Derive(chain.Reference(), economy)
		var text strings.Builder
		if err := errors.Join(err, p.Explain(&text)); err != nil || !strings.Contains(text.String(), want) {
			t.Errorf("want %q, got %v and\n%s", want, err, &text)
		}
	}
}

func TestBadInputs(t *testing.T) {
	for _, e := range []Economy{{AbsenceChance: 2}, {Escrow: -1}, {Interest: math.NaN()}} {
		if _, err := Derive(chain.Reference(), e); err == nil {
			t.Errorf("%+v was taken", e)
		}
	}
	c := chain.Reference()
	c.Window = 222
	if _, err := Derive(c, assumed); !errors.Is(err, chain.ErrUnsafe) {
		t.Errorf("a window of 222 gave %v", err)
	}
}
