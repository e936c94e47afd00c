package ledger_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The world checks conservation, undoing and snapshots along the way.
func TestRandomMovesOnAContinuousChain(t *testing.T) {
	steps := []chain.Constants{early(), batched(), pipelined(), pipelined()}
	var paid uint64
	rapid.Check(t, func(t *rapid.T) { paid = max(paid, playAtRandom(t, steps[rapid.IntRange(0, 3).Draw(t, "step")])) })
	if paid < 4 {
		t.Errorf("no run paid more than %d epochs", paid)
	}
}

func TestRandomAmendmentsLeaveTheUnrecordedEpochsWithOneSetOfTerms(t *testing.T) {
	steps := []chain.Constants{early(), batched(), pipelined()}
	twice := false
	rapid.Check(t, func(t *rapid.T) {
		step := rapid.IntRange(0, 2).Draw(t, "step")
		playAtRandom(t, steps[step], func(w *world) []chain.Entry {
			if first, last := w.RecordedEpoch()+1, w.OpenEpoch()-1; first < last && w.EnactmentOf(first) != w.EnactmentOf(last) {
				t.Fatalf("epochs %d and %d have different terms", first, last)
			}
			twice = twice || w.Terms().Follows.Since > 0
			if w.PendingTerms() != nil {
				return nil
			}
			step = rapid.IntRange(step, 2).Draw(t, "step")
			return []chain.Entry{w.entry(stranger, w.amendment(w.proposal(func(next *chain.Terms) {
				c := steps[step]
				c.Window, c.Bond, c.Seats = rapid.Uint64Range(7, 9).Draw(t, "window"), rapid.Uint64Range(bond/2, bond).Draw(t, "bond"), c.Seats+1
				c.DormantTicks = c.Window
				next.Constants, next.Defenders, next.Stipend = c, []chain.Key{honest}, 2
			}), authority))}
		})
	})
	if !twice {
		t.Error("no run had two amendments take effect")
	}
}

func playAtRandom(t *rapid.T, c chain.Constants, eachBlock ...func(*world) []chain.Entry) (paid uint64) {
	c.Window, c.DormantTicks = 8, 8
	w := newWorld(t, c)
	twin, willing := w.fresh(), rapid.IntRange(0, 4).Draw(t, "willing")
	for range 40 {
		oneIn := func(n int, what string) bool { return rapid.IntRange(1, n).Draw(t, what) == n }
		var entries []chain.Entry
		if !oneIn(20, "heard") {
			entries = append(entries, w.roll(liarSeat))
		} else if oneIn(4, "restored") {
			entries = append(entries, chain.Entry{Move: chain.Roll{Height: w.Height() + 1, Restored: true}})
		}
		_, page := randomOutbox(w.PaidEpoch() + 1)
		entries = append(entries, w.entry(alice, page), w.entry(alice, chain.Transfer{To: bob, Amount: 1}))
		for range rapid.IntRange(0, 3).Draw(t, "moves") {
			entries = append(entries, randomEntry(t, w))
		}
		for _, more := range eachBlock {
			entries = append(entries, more(w)...)
		}
		for _, d := range w.Disputes() {
			id := d.Game.Epoch()
			truth, _ := randomOutbox(chain.EpochOf(id))
			if oneIn(3, "lie") {
				entries = append(entries, w.entry(liar, rapid.SampledFrom([]story{truth, anyStory('x'), anyStory('y')}).Draw(t, "story").claim(id)))
			}
			entries = append(entries, w.entry(honest, truth.claim(id)))
		}
		if w.Game() != nil {
			truth, _ := randomOutbox(w.ConfirmedEpoch() + 1)
			if rapid.IntRange(0, 3).Draw(t, "agrees") < willing {
				entries = append(entries, w.agree(truth, honestSeat, liarSeat))
			}
		}
		if oneIn(10, "restore") {
			if err := twin.Restore(twin.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		w.noTicks = oneIn(8, "no tick")
		b, _ := w.try(entries...)
		read, err := chain.DecodeBlock(b.Encode())
		if err != nil || read.Verify() != nil || twin.Apply(read) != nil || !bytes.Equal(twin.Snapshot(), w.Snapshot()) {
			t.Fatalf("the twin differs at block %d: %v", b.Height, err)
		}
	}
	return w.PaidEpoch()
}
