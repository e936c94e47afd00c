package ledger_test

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The seats' accounts.
const honestSeat, liarSeat chain.Account = 3, 4

// early is small with early confirmation.
func early() chain.Constants {
	c := small()
	c.EpochBlocks, c.BlockSteps = 40, 1<<17
	c.DormantTicks, c.CloseBlocks, c.CarrySteps = c.Window+2, 2, 1<<18
	return c
}

func secretOf(name byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{name}, ed25519.SeedSize))
}

// playing is the key with which a seat starts on a continuous chain.
func playing(seat chain.Account) chain.Key { return chain.KeyOf(secretOf(byte(seat))) }

func (w *world) roll(absent ...chain.Account) chain.Entry {
	return chain.Entry{Move: chain.Roll{Height: w.Height() + 1, Absent: absent}}
}

func signed(e chain.Endorsement, seats ...chain.Account) chain.Entry {
	m := chain.Agreement{Epoch: e.Epoch, Span: e.Span}
	for _, seat := range seats {
		m.Signers = append(m.Signers, chain.Signer{Seat: seat, Signature: e.Sign(secretOf(byte(seat)))})
	}
	return chain.Entry{Move: m}
}

func (s story) span() chain.Span { return s.history().Span(0, s.bits) }

// agree has some seats sign a story of the oldest pending epoch. Under votes, the next block then ends with the settlement that is due.
func (w *world) agree(s story, seats ...chain.Account) chain.Entry {
	if w.settling = w.Played().Voting(); w.settling {
		return w.tally(w.ballot(w.ConfirmedEpoch()+1, s), seats...)
	}
	return signed(w.Endorsement(s.span()), seats...)
}

// last makes a block, in which all entries but the last must be taken.
func (w *world) last(want chain.Reason, entries ...chain.Entry) *chain.Block {
	w.t.Helper()
	b, got := w.try(entries...)
	if wanted := append(make([]chain.Reason, len(entries)-1), want); !slices.Equal(got, wanted) {
		w.t.Fatalf("block %d answers %q, and not %q", b.Height, got, wanted)
	}
	return b
}

// miss makes blocks that list a seat as absent.
func (w *world) miss(seat chain.Account, blocks uint64) {
	w.t.Helper()
	for range blocks {
		w.last(chain.OK, w.roll(seat))
	}
}

func (w *world) seat(key chain.Key) (s struct{ silent, unbonded uint64 }) {
	seat, _ := w.Seat(key)
	s.silent, s.unbonded = seat.Silent, seat.Unbonded
	return s
}

func TestAClaimThatEverySeatSignsIsConfirmedAtOnceAndItsRivalLoses(t *testing.T) {
	w := disputing(t, early(), 1)
	if w.Height() != 2 {
		t.Fatalf("the epoch closed in block %d", w.Height())
	}
	truth, page := outbox(1, accepted(1, 1))
	w.last(chain.UnknownNode, w.agree(truth, honestSeat, liarSeat))
	w.noTicks = true
	b := w.last(chain.OK, w.entry(liar, anyStory('x').claim(1)), w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
	if c := b.Outcome.Confirmed; c == nil || c.End != truth.end || c.Claimant != honest || b.Outcome.Burnt != bond {
		t.Fatalf("it confirmed %+v, and burnt %d", c, b.Outcome.Burnt)
	}
	if w.expect(chain.OK, honest, page); w.balance(bob) != funds+1 {
		t.Fatalf("bob has %d", w.balance(bob))
	}
}

func TestAnAgreementNeedsEveryAwakeSeatsSignatureOfTheLedgersOwnInputs(t *testing.T) {
	w, truth := disputing(t, early(), 1), anyStory('t')
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.entry(liar, anyStory('x').claim(1)))
	w.last(chain.Malformed, w.agree(truth))
	w.last(chain.Early, w.agree(truth, liarSeat))
	w.last(chain.Early, w.roll(honestSeat), w.agree(truth, liarSeat))
	w.last(chain.Malformed, w.agree(truth, liarSeat, honestSeat))
	w.last(chain.Malformed, w.agree(truth, honestSeat, liarSeat, liarSeat))
	w.last(chain.BadSignature, w.agree(truth, 0, honestSeat, liarSeat))
	for _, change := range []func(*chain.Endorsement){
		func(e *chain.Endorsement) { e.Chain[0]++ },
		func(e *chain.Endorsement) { e.Epoch++ },
		func(e *chain.Endorsement) { e.Terms[0]++ },
		func(e *chain.Endorsement) { e.Start[0]++ },
		func(e *chain.Endorsement) { e.Inbox[0]++ },
		func(e *chain.Endorsement) { e.Span = anyStory('x').span() },
	} {
		other := w.Endorsement(truth.span())
		change(&other)
		m := w.agree(truth, honestSeat, liarSeat).Move.(chain.Agreement)
		m.Signers[0].Signature = other.Sign(secretOf(byte(honestSeat)))
		w.last(chain.BadSignature, chain.Entry{Move: m})
	}
	e, _ := w.Epoch(1)
	statement := chain.Endorsement{Chain: w.ID(), Epoch: 1, Terms: chain.Hash(w.ID()), Start: w.genesis.Start, Inbox: e.Inbox, Span: truth.span()}
	w.last(chain.OK, signed(statement, honestSeat, liarSeat))
	w.last(chain.Late, signed(statement, honestSeat, liarSeat))
	statement.Epoch++
	w.last(chain.Early, signed(statement, honestSeat, liarSeat))
}

func TestAnAgreementIsJudgedByTheSeatsAndKeysAtTheEndOfItsBlock(t *testing.T) {
	w, truth := disputing(t, early(), 1), anyStory('t')
	w.expect(chain.OK, honest, truth.claim(1))
	both := w.agree(truth, honestSeat, liarSeat)
	w.last(chain.BadSignature, w.entry(honest, chain.Rekey{Key: playing(9)}), both)
	w.last(chain.Early, w.entry(alice, chain.Stake{Amount: bond}), both)

	w = disputing(t, early(), 1)
	w.last(chain.Busy, w.entry(honest, truth.claim(1)), both, w.entry(honest, chain.Rekey{Key: playing(9)}))
}

func TestASeatIsExcusedOnlyAfterMoreThanDormantTicksAndOneBlockWakesIt(t *testing.T) {
	c, truth := early(), anyStory('t')
	w := disputing(t, c, 1)
	w.miss(liarSeat, c.DormantTicks-1)
	w.last(chain.OK, w.roll(liarSeat), w.entry(honest, truth.claim(1)))
	w.last(chain.Early, w.roll(liarSeat), w.agree(truth, honestSeat))
	dormant := w.Snapshot()
	w.last(chain.Early, w.agree(truth, honestSeat))
	w.last(chain.Early, w.roll(liarSeat), w.agree(truth, honestSeat))

	l := w.fresh()
	if err := l.Restore(dormant); err != nil {
		t.Fatal(err)
	}
	d := l.Draft(0)
	if d.Lead(chain.Roll{Height: l.Height() + 1, Absent: []chain.Account{liarSeat}}) != chain.OK || len(d.Awake()) != 1 ||
		d.Lead(w.agree(truth, honestSeat).Move) != chain.OK || d.BuildAndUndo().Outcome.Confirmed == nil {
		t.Fatal("the dormant seat is waited for")
	}
}

func TestSilenceCountsOnlyTicksInWhichSomethingIsUnpaid(t *testing.T) {
	w := newWorld(t, early())
	check := func(when string, want uint64) {
		t.Helper()
		if w.miss(liarSeat, 3); w.seat(liar).silent != want {
			t.Fatalf("%s its silence is %d, and not %d", when, w.seat(liar).silent, want)
		}
	}
	check("with nothing closed", 0)
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	check("in a game", 3)
	w.noTicks = true
	check("after blocks that are no ticks", 3)
	truth, page := outbox(1, accepted(1, 1))
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
	w.noTicks = false
	check("while a page is unpaid", 3)
	w.last(chain.OK, w.roll(liarSeat), w.entry(honest, page))
	check("once all is paid", 4)
}

func TestNothingIsConfirmedEarlyForAWindowAfterARestore(t *testing.T) {
	c, lie := early(), anyStory('x')
	w := newWorld(t, c)
	w.last(chain.OK, chain.Entry{Move: chain.Roll{Height: 1, Restored: true}})
	for range 2 * c.Window { // Idle ticks give nobody a reason to look.
		w.try()
	}
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	for range c.Window - 1 {
		w.try()
	}
	w.last(chain.Early, w.entry(liar, lie.claim(1)), w.agree(lie, honestSeat, liarSeat))
	w.last(chain.Early, w.agree(lie, honestSeat, liarSeat))
	w.last(chain.OK, w.agree(lie, honestSeat, liarSeat))
}

func TestOnlyTheLeaderCallsTheRollAndOnlyAtTheStartOfABlock(t *testing.T) {
	w := disputing(t, early(), 1)
	for _, roll := range []chain.Roll{{}, {Absent: []chain.Account{0}}, {Absent: []chain.Account{4, 3}}, {Absent: []chain.Account{3, 3}}, {Restored: true, Absent: []chain.Account{3}}} {
		roll.Height = w.Height() + 1
		w.last(chain.Malformed, chain.Entry{Move: roll})
	}
	stale := w.roll(honestSeat)
	w.last(chain.Malformed, stale, stale)
	w.last(chain.Malformed, stale)
	w.last(chain.Malformed, w.entry(alice, chain.Pay{To: bob, Amount: 1}), w.roll(honestSeat))

	truth := anyStory('t')
	w.expect(chain.OK, honest, truth.claim(1))
	for _, m := range []chain.Move{w.roll(honestSeat).Move, w.agree(truth, honestSeat, liarSeat).Move} {
		d := w.Draft(0)
		tried := d.Try(w.entry(liar, m))
		d.BuildAndUndo()
		_, opened := chain.Open(chain.Envelope{Chain: w.ID(), Moves: []chain.Move{m}}.Sign(secretOf(1)).Encode(), w.ID())
		if tried != chain.Malformed || opened != chain.Malformed || w.Screen(w.entry(liar, m)) != chain.Malformed {
			t.Errorf("a %s that someone sends is answered %v and %v", m.Kind(), tried, opened)
		}
	}
	b := w.last(chain.OK, w.roll(honestSeat), w.agree(truth, honestSeat, liarSeat))
	if read, err := chain.DecodeBlock(b.Encode()); err != nil || !reflect.DeepEqual(read.Entries, b.Entries) {
		t.Errorf("the block comes back as %+v: %v", read, err)
	}
}

func TestAnHourlyChainTakesNoRollAndNoAgreement(t *testing.T) {
	w, truth := disputing(t, small(), 1), anyStory('t')
	w.last(chain.Malformed, w.roll(honestSeat))
	w.last(chain.Malformed, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
}

// Otherwise a lie would win in the block in which the last awake honest seat unstakes.
func TestALeavingSeatIsWaitedForAndMayEndorseUntilAWindowHasPassed(t *testing.T) {
	c, lie := early(), anyStory('x')
	w := disputing(t, c, 1)
	w.last(chain.Early, w.entry(liar, lie.claim(1)), w.entry(honest, chain.Unstake{Amount: bond - 5}), w.agree(lie, liarSeat))
	w.expect(chain.Unbonded, honest, anyStory('t').claim(1))
	w.last(chain.OK, w.entry(alice, chain.Withdraw{To: bob, Amount: 1}), w.agree(lie, honestSeat, liarSeat))
	for w.seat(honest).unbonded < c.Window {
		if w.try(); !w.Seated(honest) {
			t.Fatalf("it has gone after block %d", w.Height())
		}
	}
	if w.try(); w.Seated(honest) || w.Unbonding(honestSeat).Amount != 5 {
		t.Fatalf("it is still seated, or has %d unbonding", w.Unbonding(honestSeat).Amount)
	}
}

func TestALeavingSeatThatStakesAgainStays(t *testing.T) {
	w := disputing(t, early(), 1)
	w.expect(chain.OK, alice, chain.Stake{Amount: bond})
	w.expect(chain.OK, alice, chain.Unstake{Amount: 10})
	w.expect(chain.OK, alice, chain.Stake{Amount: 9})
	if w.seat(alice).unbonded != 2 {
		t.Fatalf("it has been leaving for %d ticks", w.seat(alice).unbonded)
	}
	if w.expect(chain.OK, alice, chain.Stake{Amount: 1}); w.seat(alice).unbonded != 0 {
		t.Fatal("it is still leaving")
	}
}

// agreeOnOldest has both seats agree on the oldest pending epoch, which must have no pages.
func (w *world) agreeOnOldest() {
	w.t.Helper()
	truth := anyStory('t')
	w.last(chain.OK, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
}

func TestFreeMovesComeOnceAPeriodHoweverManyEpochsClose(t *testing.T) {
	c := early()
	w := newWorld(t, c)
	var withdrawals, rekeys []uint64
	for w.Height() < 2*c.EpochBlocks+2 {
		entries := []chain.Entry{w.entry(pauper, chain.Withdraw{To: bob, Amount: 1}), w.entry(honest, chain.Rekey{Key: playing(honestSeat)}), w.entry(alice, chain.Transfer{To: bob, Amount: 1})}
		truth, page := outbox(w.PaidEpoch() + 1)
		entries = append(entries, w.entry(honest, page))
		if w.Game() != nil {
			entries = append(entries, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
		}
		_, reasons := w.try(entries...)
		if reasons[0] == chain.OK {
			withdrawals = append(withdrawals, w.Height())
		}
		if reasons[1] == chain.OK {
			rekeys = append(rekeys, w.Height())
		}
	}
	if want := []uint64{1, c.EpochBlocks + 1, 2*c.EpochBlocks + 1}; !slices.Equal(withdrawals, want) || !slices.Equal(rekeys, want) || w.OpenEpoch() < 20 {
		t.Fatalf("in %d epochs there were free withdrawals at %v, and free rekeys at %v", w.OpenEpoch(), withdrawals, rekeys)
	}
}

func TestCallsDrawOnABucketThatACloseDoesNotRefill(t *testing.T) {
	c := early()
	w, largest := newWorld(t, c), chain.Call{Allowance: uint32(c.BlockSteps)}
	w.expect(chain.OK, alice, largest)
	if w.expect(chain.OK, alice, largest).Outcome.Closed == nil {
		t.Fatal("the epoch is still open")
	}
	w.agreeOnOldest()
	for w.Height()*c.StepRate() < c.BlockSteps {
		w.expect(chain.Busy, alice, largest)
	}
	w.expect(chain.OK, alice, largest)

	for range 2 * c.CarrySteps / c.StepRate() {
		w.try()
	}
	if _, steps := w.Room(); steps != c.CarrySteps {
		t.Fatalf("a bucket of %d holds %d", c.CarrySteps, steps)
	}
}
