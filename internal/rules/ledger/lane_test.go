package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// compareLane offers a Lane the game moves among some entries, and holds it to a Draft. The draft must take
// all that the lane takes, and must refuse all that the lane refuses, unless it builds on a move of the
// same block. Every test of the rules is thereby a test of the lane too.
func (w *world) compareLane(entries []chain.Entry) {
	w.t.Helper()
	var lane ledger.Lane
	var refused []chain.Entry
	taken, pages := map[chain.Name]bool{}, false
	for _, e := range entries {
		name := chain.NameOf(e.Move)
		if !name.Kind.Game() || taken[name] {
			continue
		}
		seat, _ := w.Seat(e.Sender)
		switch reason := lane.Add(w.Ledger, e.Sender, e.Move); {
		case reason == chain.OK:
			taken[name], pages = true, pages || name.Kind == chain.KindPayPage
		case reason == chain.UnknownNode, reason == chain.Unrivaled:
		case pages && seat.Lost > 0 && reason == chain.OverQuota: // The page may give back lost places.
		default:
			refused = append(refused, chain.Entry{Sender: e.Sender, Expiry: w.Height() + 1, Move: e.Move})
		}
	}
	d := w.Draft()
	defer d.BuildAndUndo(0)
	for _, e := range lane.Entries {
		if reason := d.Try(e); reason != chain.OK && reason != chain.Busy {
			w.t.Fatalf("the draft says %v to a %s that the lane took", reason, e.Move.Kind())
		}
	}
	if i := slices.IndexFunc(refused, func(e chain.Entry) bool { return d.Try(e) == chain.OK }); i >= 0 {
		w.t.Fatalf("the draft takes a %s that the lane refused", refused[i].Move.Kind())
	}
}

// Otherwise a liar with one bond could make the true claim second, and the honest one would be dropped as a copy.
func TestALaneCountsTheBondsAndTheQuotaOfItsOwnClaims(t *testing.T) {
	for want, spoil := range map[chain.Reason]func(c *chain.Constants, stake uint64){
		chain.Unbonded:  func(c *chain.Constants, stake uint64) { c.ClaimQuota = stake/c.Bond + 1 },
		chain.OverQuota: func(c *chain.Constants, _ uint64) { c.ClaimQuota = 1 },
	} {
		c := small()
		seat, _ := disputing(t, c, 1).Seat(liar)
		spoil(&c, seat.Free)
		w := disputing(t, c, 1)
		var lane ledger.Lane
		for name := range min(c.ClaimQuota, seat.Free/c.Bond) {
			if got := lane.Add(w.Ledger, liar, anyStory(byte(name)).claim(1)); got != chain.OK {
				t.Fatalf("claim %d got %v", name, got)
			}
		}
		if got := lane.Add(w.Ledger, liar, anyStory('z').claim(1)); got != want {
			t.Errorf("one claim too many got %v, and not %v", got, want)
		}
		if got := lane.Add(w.Ledger, honest, anyStory('z').claim(1)); got != chain.OK {
			t.Errorf("the same claim from another seat got %v", got)
		}
	}
}

func TestALaneCountsTheClaimsOfEarlierBlocksToo(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	var lane ledger.Lane
	if lane.Add(w.Ledger, liar, anyStory('y').claim(1)) != chain.OK || lane.Add(w.Ledger, liar, anyStory('z').claim(1)) != chain.OverQuota {
		t.Fatal("a seat's quota of two does not end with its second claim")
	}
}

func TestTheLeaderMayWithholdATickButNotForceOne(t *testing.T) {
	c := small()
	w := disputing(t, c, 1)
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	d := w.Draft()
	d.WithholdTick()
	if b := d.BuildAndUndo(0); b.Tick || w.Apply(b) != nil || w.Game().Ticks() != 0 {
		t.Fatalf("a block whose tick was withheld says %v, and the clock is at %d", b.Tick, w.Game().Ticks())
	}

	c.LaneMoves = 1
	w = disputing(t, c, 1)
	d = w.Draft()
	_ = d.Try(w.entry(liar, anyStory('x').claim(1))) // The block shows what came of it.
	b := d.BuildAndUndo(0)
	if b.Tick {
		t.Fatal("a full block is a tick")
	}
	b.Tick = true
	if w.Apply(b) == nil {
		t.Fatal("a full block that says that it is a tick was applied")
	}
}
