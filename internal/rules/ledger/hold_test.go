package ledger_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func (w *world) hold(action chain.HoldAction) chain.Entry {
	return chain.Entry{Move: chain.Hold{Height: w.Height() + 1, Action: action}}
}

func (w *world) restart() {
	w.t.Helper()
	if err := w.Restore(w.Snapshot()); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func TestNoBlockWithAHoldCountsOrEnacts(t *testing.T) {
	for _, c := range []chain.Constants{small(), early()} {
		w := newWorld(t, c)
		left := func(want uint64) {
			t.Helper()
			if got := w.Amended(); got.NoticeLeft != want || got.InForce.Since != 0 {
				t.Fatalf("amendments stand at %+v, and not at %d blocks", got, want)
			}
		}
		w.last(chain.Malformed, w.hold(chain.PauseNotice))
		w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants.MoveFee++ }), authority))
		w.last(chain.Malformed, w.hold(chain.UpgradeTerms))
		w.last(chain.Malformed, w.hold(chain.PauseNotice), w.hold(chain.RestartNotice))
		left(4)
		if reason := w.Screen(w.entry(alice, w.hold(chain.PauseNotice).Move)); reason != chain.Malformed {
			t.Fatalf("a user's hold is answered %s", reason)
		}
		w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
		if w.last(chain.OK, w.entry(alice, chain.Transfer{To: bob, Amount: 1}), w.hold(chain.PauseNotice)); w.OpenEpoch() != 2 {
			t.Fatal("the hold kept the epoch open")
		}
		left(1)
		w.last(chain.OK, w.hold(chain.RestartNotice))
		left(5)
	}
}

// Bug 2011.
func TestAMoveNeverPaysAFeeThatRoseAfterItsSignerLooked(t *testing.T) {
	c := small()
	c.MoveLifetime = 30
	w := newWorld(t, c)
	seeing := func(height uint64, m chain.Move) chain.Entry {
		e := w.entry(bob, m)
		e.Expiry, e.Conditions = height+1+c.MoveLifetime, chain.Conditions{SeenHeight: height, SeenHash: chain.Hash{1}}
		return e
	}
	w.enact(func(t *chain.Terms) { t.Constants.MoveFee = 100 })
	raised, pay := w.Height(), chain.Pay{To: alice, Amount: 1}
	w.last(chain.OK, seeing(raised-1, chain.Withdraw{To: bob, Amount: 1}))
	w.last(chain.FeeRaised, seeing(raised-1, chain.Withdraw{To: bob, Amount: 1}))
	w.last(chain.OK, seeing(raised, pay))
	for height, want := range map[uint64]chain.Reason{raised - 1: chain.FeeRaised, raised: chain.OK} {
		q := w.quote(alice, 490, 500)
		q.Height = height
		q.Block, _ = w.RecentHash(height)
		if _, got := w.Estimate(w.entry(pauper, selling(500, q))); got != want {
			t.Errorf("a sale that was quoted at block %d is answered %s", height, got)
		}
	}
	for w.Height() < raised+c.MoveLifetime {
		w.restart()
		w.last(chain.FeeRaised, seeing(raised-1, pay))
	}
	if w.last(chain.Expired, seeing(raised-1, pay)); w.balance(bob) != funds-101 {
		t.Errorf("bob has paid %d", funds-w.balance(bob))
	}
}

func TestARiseOfTheFeeIsKnownThoughAnEarlierReleaseWroteTheSnapshot(t *testing.T) { // bug 2649
	c := small()
	c.MoveLifetime = 30
	for _, fee := range []uint64{100, 0} {
		w := newWorld(t, c)
		w.enact(func(t *chain.Terms) { t.Constants.MoveFee = fee })
		section := binary.LittleEndian.AppendUint64([]byte{8, 0, 0, 0}, w.Height()) // It follows a byte that names it.
		for age := range c.MoveLifetime + 3 {
			whole := w.Snapshot()
			older, found := bytes.CutSuffix(whole, section)
			if found != (fee == 100 && age <= c.MoveLifetime) {
				t.Fatalf("%d blocks after the fee became %d, that the snapshot names a rise is %t", age, fee, found)
			} else if found {
				older = older[:len(older)-1]
			}
			if loaded, err := w.Load(older); err != nil || !bytes.Equal(loaded.Snapshot(), whole) {
				t.Fatalf("%d blocks after the fee became %d, it loads as another ledger: %v", age, fee, err)
			}
			w.last(chain.OK, w.entry(bob, chain.Pay{To: alice, Amount: 1}))
		}
	}
}

// Bug 2072.
func TestOnlyAnUnstakeMovesTheDateOfWhatIsUnbonding(t *testing.T) {
	c := early()
	c.Rules, c.UnbondBlocks = chain.ProgressRules, 150 // An agreement burns its bond.
	returned := func(w *world, amount, due uint64) {
		t.Helper()
		if b := w.until(func(o *chain.Outcome) bool { return len(o.Returns) > 0 }); b.Height != due || b.Outcome.Returns[0].Amount != amount {
			t.Fatalf("%d was due in block %d, and block %d returns %v", amount, due, b.Height, b.Outcome.Returns)
		}
	}
	quiet := newWorld(t, c)
	b := quiet.expect(chain.OK, honest, chain.Unstake{Amount: bond - 10})
	returned(quiet, bond-c.MoveFee, b.Height+c.UnbondBlocks)

	// This seat is left with 10 cents by a burnt bond, and those wait for their own full time.
	w := newWorld(t, c)
	b = w.expect(chain.OK, liar, chain.Unstake{Amount: 2*bond - 10})
	w.closeOne()
	truth := anyStory('t')
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.entry(liar, anyStory('x').claim(1)), w.agree(truth, honestSeat, liarSeat))
	w.closeOne()
	vacated := w.until(func(*chain.Outcome) bool { return !w.Seated(liar) })
	w.restart()
	returned(w, 2*bond-10-c.MoveFee, b.Height+c.UnbondBlocks)
	returned(w, 10, vacated.Height+c.UnbondBlocks)
}

// Bug 2010. A guest may be replaced while the escrow is short, and that must cost those who have left nothing.
func TestARepairTakesNothingFromThoseWhoWithdrewInItsNotice(t *testing.T) {
	c := early()
	c.RecordEpochs, c.PipelineTicks = 64, 4
	w := disputing(t, c, 1)
	confirm := func(s story, epoch uint64) {
		w.last(chain.OK, w.entry(honest, s.claim(w.Game().Epoch())), w.agree(s, honestSeat, liarSeat))
		if w.ConfirmedEpoch() != epoch {
			t.Fatalf("epoch %d is confirmed, and not %d", w.ConfirmedEpoch(), epoch)
		}
	}
	minted, thiefs := outbox(1, accepted(1, 3*funds+10))
	confirm(minted, 1)
	w.expect(chain.OK, honest, thiefs)
	old := w.Terms()
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { withImage(t, []byte{1}) }), authority))
	w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.expect(chain.OK, pauper, chain.Withdraw{To: pauper, Amount: 500})
	if w.Amended().InForce.Since != 3 || w.Shortfall() != 10 || w.TermsOf(2) != old {
		t.Fatalf("amendments stand at %+v, and the escrow lacks %d", w.Amended(), w.Shortfall())
	}
	left, hers := outbox(2, accepted(2, 500))
	confirm(left, 2)

	// No epoch of the new guest closes, so none can draw on the escrow, until she is paid in full.
	w.expect(chain.OK, bob, chain.Withdraw{To: bob, Amount: 1})
	w.expect(chain.OK, alice, chain.Pay{To: chain.Escrow, Amount: 510})
	w.expect(chain.OK, honest, thiefs)
	for range 3 * c.Window {
		if w.try(); w.OpenEpoch() != 3 {
			t.Fatal("an epoch of the new guest has closed")
		}
	}
	if w.expect(chain.OK, honest, hers); w.balance(pauper) != 500 {
		t.Fatalf("she was paid %d", w.balance(pauper))
	}
	w.until(closed)
}

// Bug 2214.
func TestTrafficInAShortfallLeavesACloseForTheRepair(t *testing.T) {
	if w := repairedUnderTraffic(t, chain.ClearingRules); w.Amended().InForce.Since != chain.MaxUnpaid+1 || w.OpenEpoch() != chain.MaxUnpaid+1 {
		t.Errorf("epoch %d is open, and amendments stand at %+v", w.OpenEpoch(), w.Amended())
	}
}

// Bug 2214. Edition 2 keeps no close for a repair, and traffic has taken the last.
func TestAnOlderEditionLeavesACloseForARepairThatKeepsDebts(t *testing.T) {
	w := repairedUnderTraffic(t, chain.StreamRules)
	if w.PendingTerms() == nil {
		t.Fatal("the test needs a chain that has stalled")
	}
	repair := w.proposal(func(t *chain.Terms) {
		withImage(t, []byte{1})
		t.Constants.Rules = chain.KnownRules
		t.Constants = t.Constants.WithVotes()
	})
	w.expect(chain.OK, stranger, w.amendment(repair, authority))
	w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
	_, thiefs := outbox(1, accepted(1, 3*funds+10))
	w.expect(chain.OK, honest, thiefs)
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	if w.closeOne(); w.PendingTerms() != nil || w.Lacking() != 10 {
		t.Errorf("the escrow lacks %d, and amendments stand at %+v", w.Lacking(), w.Amended())
	}
}

func repairedUnderTraffic(t *testing.T, rules uint64) *world {
	c := lastAgreeing()
	c.Rules, c.RecordEpochs = rules, 200
	w := disputing(t, c, 1)
	minted, thiefs := outbox(1, accepted(1, 3*funds+10))
	w.confirm(minted)
	w.expect(chain.OK, honest, thiefs)
	w.traffic()
	w.announceRepair()
	w.traffic()
	return w
}

func (w *world) confirm(s story) {
	w.last(chain.OK, w.entry(honest, s.claim(w.Game().Epoch())), w.agree(s, honestSeat, liarSeat))
}

// traffic closes and confirms as many epochs as the rules allow.
func (w *world) traffic() {
	for range 8 * chain.MaxUnpaid {
		if w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1}); w.Game() != nil {
			w.confirm(anyStory('t'))
		}
	}
}

func (w *world) announceRepair() {
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { withImage(t, []byte{1}) }), authority))
	w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
}
