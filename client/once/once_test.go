package once

import (
	"encoding/json"
	"iter"
	"os"
	"slices"
	"testing"
)

func TestTheSharedCases(t *testing.T) {
	type example struct {
		Case     string
		Facts    Facts
		Decision Decision
	}
	var table struct {
		About            string
		Clients, Command []example
	}
	file, err := os.Open("../testdata/once.json")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&table); err != nil || len(table.Clients) == 0 || len(table.Command) == 0 {
		t.Fatalf("the table has %d and %d cases: %v", len(table.Clients), len(table.Command), err)
	}
	for _, c := range slices.Concat(table.Clients, table.Command) {
		if got := Decide(c.Facts); got != c.Decision {
			t.Errorf("%s: it decides %+v, want %+v", c.Case, got, c.Decision)
		}
	}
}

// everyCase yields all facts with at most one move saved under a name, or two without.
func everyCase() iter.Seq[Facts] {
	var moves []Saved
	for _, fate := range []Fate{NotAsked, Stands, Failed} {
		moves = append(moves, Saved{true, fate, Another}, Saved{false, fate, Another}, Saved{false, fate, ThisRun}, Saved{false, fate, EarlierRun})
	}
	lists := [][]Saved{nil}
	for _, first := range moves {
		lists = append(lists, []Saved{first})
		for _, second := range moves {
			lists = append(lists, []Saved{first, second})
		}
	}
	return func(yield func(Facts) bool) {
		for bits := range 1 << 8 * 5 * 4 {
			is := func(bit int) bool { return bits>>bit&1 == 1 }
			f := Facts{
				Named: is(0), Tried: is(1), Forgotten: is(2), OddName: is(3), LastTry: is(4), OldAmount: is(5), Anew: is(6), CanAsk: is(7),
				Kept: []Kept{NoOrder, Unchecked, Due, Orphaned, TooOld}[bits>>8%5], Goal: []Goal{NoGoal, Unmet, KeySet, SeatEmpty}[bits>>8/5],
			}
			for _, f.Saved = range lists {
				if (!f.Named || len(f.Saved) < 2) && !yield(f) {
					return
				}
			}
		}
	}
}

func TestNothingIsSentBesideAPaymentThatMayStandUnlessTheUserWantsAnother(t *testing.T) {
	for f := range everyCase() {
		d := Decide(f)
		sends := d.Action == Send || d.Action == Confirm
		meant := d.Action == Send && f.Anew || d.Action == Confirm && f.CanAsk
		mayStand := slices.ContainsFunc(f.Saved, func(s Saved) bool { return s.Fate != Failed }) || len(f.Saved) == 0 && (f.Forgotten || f.Kept == TooOld)
		var fault string
		switch {
		case sends != (d.Order != ""):
			fault = "names an order just when it sends none"
		case !sends, !f.Named && f.Goal == Unmet && len(f.Saved) > 0:
		case f.Named && mayStand:
			fault = "may pay a name twice"
		case mayStand && !meant:
			fault = "may pay twice unasked"
		case len(f.Saved) > 0 && !meant && d.Order != Again:
			fault = "orders a replacement unasked"
		}
		if fault != "" {
			t.Fatalf("with %+v it %s: %+v", f, fault, d)
		}
	}
}
