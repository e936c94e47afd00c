package ledger_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// compareLane holds a Lane to what a Draft made of the game moves that begin a
// block. Every test of the rules is thereby a test of the lane too.
func (w *world) compareLane(entries []chain.Entry, drafted []chain.Reason) {
	w.t.Helper()
	if w.lane == nil || w.laneHead != w.Head() {
		w.lane = w.newLane()
	}
	for i, e := range entries {
		if !e.Move.Kind().Game() || drafted[i] == chain.Busy {
			return
		}
		due := w.lane.Due(e.Sender, chain.NameOf(e.Move))
		if tried := w.lane.Try(e); tried != drafted[i] || tried == chain.OK && due != chain.OK {
			w.t.Fatalf("the draft says %v to a %s, but the lane says %v to its name and %v to its body", drafted[i], e.Move.Kind(), due, tried)
		}
		after := w.lane.Due(e.Sender, chain.NameOf(e.Move))
		if drafted[i] == chain.OK && after != chain.Duplicate && after != chain.OverEscrow {
			w.t.Fatalf("a %s is still due after it was made", e.Move.Kind())
		}
	}
}

func (w *world) newLane() *ledger.Lane {
	lane, err := ledger.NewLane(w.Ledger)
	if err != nil {
		w.t.Fatalf("%v", err)
	}
	return lane
}

func (w *world) advanceLane(b *chain.Block) {
	if err := w.lane.Advance(w.Ledger, b); err != nil {
		w.t.Fatalf("%v", err)
	}
	w.laneHead = b.Header
}

// Such garbage once took the leader 14 s to refuse, for one empty block.
func TestGarbageIsRefusedByItsNameOrEndsItsTurn(t *testing.T) {
	w := disputing(t, small(), 1)
	made, forged := anyStory('x').claim(1), anyStory('y').claim(1)
	w.expect(chain.OK, liar, made)
	forged.End[0]++
	for want, m := range map[chain.Reason]chain.Move{
		chain.Duplicate: made, chain.UnknownNode: chain.Prove{Node: chain.Node{Epoch: 1}}, chain.BadProof: forged,
	} {
		round := pull.NewRound(w.newLane(), w.Constants(), pull.Timing{}, rand.New(rand.NewPCG(1, 1)))
		turn, _ := round.Admit(liar, pull.Carry{})
		for range door.MaxOffers {
			_ = turn.Offer([]chain.Name{chain.NameOf(m)})
		}
		for numbers := turn.Requests(); len(numbers) > 0; numbers = turn.Requests() {
			for _, n := range numbers {
				turn.Body(door.Body{Number: n, Expiry: w.Height() + 1, Move: m})
			}
		}
		got := map[chain.Reason]int{}
		for _, reason := range turn.Receipts(1, nil).Reasons {
			got[reason]++
		}
		requests := round.Totals().Requests
		if byName := want != chain.BadProof; byName && (requests > 0 || got[want] != door.MaxOffers) || !byName && got[want] != 1 {
			t.Errorf("%v: %d requests, and receipts %v", want, requests, got)
		}
	}
}

// The lane and the draft must agree on when bytes fill it, or a tick could leave a move out.
func TestALaneIsFullOfBytesJustWhenItsBlockIsNoTick(t *testing.T) {
	c := small()
	c.LaneBytes, c.ClaimQuota, c.Bond = 2*chain.MaxProofSize, 99, 1
	w := disputing(t, c, 1)
	lane := w.newLane()
	for name := byte(0); ; name++ {
		_, taken := lane.Entries()
		d := w.Draft()
		for _, e := range taken {
			_ = d.Try(e) // the lane took it
		}
		tick, reason := d.BuildAndUndo(0).Tick, lane.Try(w.entry(liar, anyStory(name).claim(1)))
		if tick != (reason == chain.OK) || !tick && (reason != chain.Busy || lane.Room() != 0) {
			t.Fatalf("after %d claims the block is a tick: %v, but the lane says %v", name, tick, reason)
		}
		if !tick {
			return
		}
	}
}

func TestALaneThatMissedABlockCopiesTheGameAgain(t *testing.T) {
	w := disputing(t, small(), 1)
	lane, claim := w.newLane(), anyStory('x').claim(1)
	w.expect(chain.OK, liar, claim)
	b, _ := w.try()
	if err := lane.Advance(w.Ledger, b); err != nil || lane.Due(honest, chain.NameOf(claim)) != chain.Duplicate {
		t.Errorf("the lane lacks the claim: %v", err)
	}
}

// Pages go first, so the dispute's bytes are not counted against them.
func TestALaneTakesPagesUntilTheyAloneFillIt(t *testing.T) {
	const pages = 20
	c := small()
	c.LaneBytes, c.ClaimQuota, c.BlockMoves, c.MoveFee = 2*chain.MaxProofSize, 3, pages*abi.PageRecords, 0
	w := disputing(t, c, pages*abi.PageRecords)
	end := new(machine.State)
	w.expect(chain.OK, honest, story{c.TraceBits, end.Root()}.claim(1))
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	w.until(confirmed)

	lane := w.newLane()
	for name := byte(0); lane.Try(w.entry(liar, anyStory(name).claim(2))) == chain.OK; name++ {
	}
	draft := w.Draft()
	defer draft.BuildAndUndo(0)
	for number := uint32(0); ; number++ {
		page, path := end.Page(number)
		e := w.entry(honest, chain.PayPage{Epoch: 1, Number: number, Page: &page, Path: path})
		room, got, want := lane.Room(), lane.Try(e), draft.Try(e)
		if got != want || (room > 0) != (want == chain.OK) {
			t.Fatalf("the draft says %v to page %d, but the lane has room for %d and says %v", want, number, room, got)
		}
		if want == chain.Busy {
			return
		}
	}
}

func TestALaneTakesNoMoveOfAUser(t *testing.T) {
	w := disputing(t, small(), 1)
	lane, pay := w.newLane(), chain.Pay{To: bob, Amount: 1}
	if due, tried := lane.Due(alice, chain.Name{Kind: pay.Kind(), Node: chain.Node{Epoch: 1}}), lane.Try(w.entry(alice, pay)); due != chain.Malformed || tried != chain.Malformed {
		t.Errorf("the lane says %v to its name and %v to its body", due, tried)
	}
}

// Copying the largest game takes most of a second, so a lane must not do it for each block.
func TestALaneKeepsItsGameAndSaysIfABlockDoesNotFitIt(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	lane := w.newLane()
	for range 2 {
		b, _ := w.try()
		if err := lane.Advance(w.Ledger, b); err != nil {
			t.Fatal(err)
		}
	}
	b := w.expect(chain.OK, liar, anyStory('y').claim(1))
	claim := anyStory('z').claim(1)
	b.Entries[0].Move = claim // which the ledger has not seen
	if err := lane.Advance(w.Ledger, b); err != nil || lane.Due(honest, chain.NameOf(claim)) != chain.Duplicate {
		t.Fatalf("the lane did not play the block on its own game: %v", err)
	}
	if b = w.expect(chain.OK, honest, claim); !errors.Is(lane.Advance(w.Ledger, b), chain.Duplicate) {
		t.Error("the lane does not notice that its game differs")
	}
}
