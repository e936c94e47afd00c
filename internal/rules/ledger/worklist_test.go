package ledger_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// compareList holds the work list to the ledger. Once it has crossed a wire, it must take each game move just when the next
// block would take that move first. Every test of the rules is thereby a test of the list too.
func (w *world) compareList(entries []chain.Entry) {
	w.t.Helper()
	var encoded wire.Writer
	list := worklist.Of(w.Ledger)
	list.Write(&encoded)
	r := wire.NewReader(encoded)
	x := worklist.NewIndex(worklist.Read(r))
	if r.Done() != nil || !reflect.DeepEqual(x.List, list) {
		w.t.Fatalf("the list %+v is read back as %+v: %v", list, x.List, r.Done())
	}
	for _, e := range entries {
		if tally, ok := e.Move.(chain.Tally); ok && x.Votes != nil {
			w.compareVote(x.Votes, tally)
		}
		if !e.Move.Kind().Game() || e.Move.Kind().Amending() {
			continue
		}
		name := chain.NameOf(e.Move)
		_, asked := x.Find(name)
		if seat, seated := x.SeatOf(e.Sender); seated && name.Kind == chain.KindClaim {
			asked = x.CanClaim(seat, name.Node.Epoch, name.Node.Span) == chain.OK
		}
		takes := asked && worklist.Checker{Constants: w.Constants(), Judge: w.judge}.Valid(x, e.Move)

		d := w.Draft(0)
		reason := d.Try(chain.Entry{Sender: e.Sender, Expiry: w.Height() + 1, Move: e.Move})
		d.BuildAndUndo()
		if name.Kind == chain.KindPayPage && name.Node.Epoch > w.PaidEpoch()+1 && w.Played().Voting() {
			continue // It is listed, but a block takes it only after the earlier pages.
		}
		if takes != (reason == chain.OK) {
			w.t.Fatalf("the ledger says %v to a %s, and the work list %v", reason, name.Kind, takes)
		}
		if weight := worklist.Weight(w.Constants(), name); takes && (chain.Size(e.Move) > weight || name.Kind == chain.KindSplit && chain.Size(e.Move) != weight) {
			w.t.Fatalf("a %s of %d bytes weighs %d", name.Kind, chain.Size(e.Move), weight)
		}
	}
}

// Otherwise a liar could give a move first, so that the honest seat was not asked for it, and then void it by leaving.
func TestASplitOrAProofNeedsNoSeat(t *testing.T) {
	w := disputing(t, small(), 1)
	truth, lie := anyStory('t'), anyStory('x')
	w.try(w.entry(liar, lie.claim(1)), w.entry(honest, truth.claim(1)))
	ourSplits, ours := truth.path(w)
	theirSplits, _ := lie.path(w)
	for i := range ourSplits {
		if _, got := w.try(w.entry(stranger, ourSplits[i]), w.entry(alice, theirSplits[i])); !slices.Equal(got, []chain.Reason{chain.OK, chain.OK}) {
			t.Fatalf("height %d: %v", ourSplits[i].Node.Height, got)
		}
	}
	w.expect(chain.Unbonded, stranger, anyStory('y').claim(1))
	w.expect(chain.OK, stranger, chain.Prove{Node: ours, Witness: truth.end[:]})
	if c := w.until(confirmed).Outcome.Confirmed; c.End != truth.end || c.Claimant != honest {
		t.Fatalf("confirmed %+v", c)
	}
}

func TestTheLeaderMayWithholdATickButNotForceOne(t *testing.T) {
	c := small()
	w := disputing(t, c, 1)
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	d := w.Draft(0)
	d.WithholdTick()
	if b := d.BuildAndUndo(); b.Tick || w.Apply(b) != nil || w.Game().Ticks() != 0 {
		t.Fatalf("a block whose tick was withheld says %v, and the clock is at %d", b.Tick, w.Game().Ticks())
	}

	c.LaneMoves = 1
	w = disputing(t, c, 1)
	d = w.Draft(0)
	_ = d.Try(w.entry(liar, anyStory('x').claim(1))) // The block shows what came of it.
	b := d.BuildAndUndo()
	if b.Tick {
		t.Fatal("a full block is a tick")
	}
	b.Tick = true
	if w.Apply(b) == nil {
		t.Fatal("a full block that says that it is a tick was applied")
	}
}

// compareVote fails if a vote that does not fit the ledger could fill the slot of one that does (bug 3360).
func (w *world) compareVote(votes *worklist.Votes, m chain.Tally) {
	w.t.Helper()
	checked := false
	for seat := range votes.Voters {
		checked = checked || votes.Wants(worklist.Slot(seat), m.Vote) && votes.KindOf(m.Vote) != worklist.UncheckedVote
	}
	if !checked {
		return
	}
	d := w.Draft(0)
	reason := d.Lead(m)
	if d.BuildAndUndo(); reason == chain.Early || reason == chain.Late || reason == chain.BadProof {
		w.t.Fatalf("the ledger says %v to a vote that the work list has checked: %+v", reason, m.Vote)
	}
}
