package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// authority names the secret of the first council.
const authority = 'A'

// proposal is the terms in force, with a change.
func (w *world) proposal(change func(*chain.Terms)) *chain.Terms {
	t := *w.Terms()
	t.Follows, t.Image = w.Amended().InForce, nil
	change(&t)
	return &t
}

func (w *world) amendment(t *chain.Terms, signers ...byte) chain.Amend {
	m := chain.Amend{Serial: w.Amended().Serial + 1}
	if t != nil {
		m.Terms = t.Encode()
	}
	return w.approved(m, signers...)
}

func (w *world) approved(m chain.Amend, signers ...byte) chain.Amend {
	for _, name := range signers {
		secret := secretOf(name)
		m.Approvals = append(m.Approvals, chain.Approval{Key: chain.KeyOf(secret), Signature: chain.Signature(ed25519.Sign(secret, m.ToSign(w.ID())))})
	}
	return m
}

// enact announces a change, and closes the open epoch after its notice.
func (w *world) enact(change func(*chain.Terms)) {
	w.t.Helper()
	w.expect(chain.OK, stranger, w.amendment(w.proposal(change), authority))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	if w.closeOne(); w.Amended().InForce.Since != w.OpenEpoch() {
		w.t.Fatalf("epoch %d has opened, and amendments stand at %+v", w.OpenEpoch(), w.Amended())
	}
}

func (w *world) closeOne() {
	w.t.Helper()
	if b := w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1}); !closed(&b.Outcome) {
		w.until(closed)
	}
}

// win has the honest seat win the oldest game by waiting.
func (w *world) win() {
	w.t.Helper()
	w.expect(chain.OK, honest, anyStory('t').claim(w.Game().Epoch()))
	w.until(confirmed)
}

func withImage(t *chain.Terms, pieces ...[]byte) {
	t.Program = trace.Program{Entry: 0x10000, DataStart: 0x20000}
	for i, data := range pieces {
		t.Image = append(t.Image, chain.PieceAt{Address: uint64(i) * chain.PieceSize, Hash: sha256.Sum256(data)})
	}
	t.Guest = chain.GuestHash(t.Program, t.Image)
}

func TestUnsafeTermsAreRefusedWithTheirReason(t *testing.T) {
	c := early()
	c.RecordEpochs, c.PipelineTicks, c.Rules = 64, 4, 1
	w := newWorld(t, c)
	misplaced := func(address uint64) func(*chain.Terms) {
		return func(t *chain.Terms) {
			withImage(t, []byte{1}, []byte{2})
			t.Image[1].Address = address
			t.Guest = chain.GuestHash(t.Program, t.Image)
		}
	}
	for want, change := range map[string]func(*chain.Terms){
		"block_time cannot":     func(t *chain.Terms) { t.Constants.BlockTime++ },
		"block_moves cannot":    func(t *chain.Terms) { t.Constants.BlockMoves++ },
		"lane_moves cannot":     func(t *chain.Terms) { t.Constants.LaneMoves++ },
		"lane_bytes cannot":     func(t *chain.Terms) { t.Constants.LaneBytes-- },
		"trace_bits cannot":     func(t *chain.Terms) { t.Constants.TraceBits++ },
		"split_levels cannot":   func(t *chain.Terms) { t.Constants.SplitLevels-- },
		"move_lifetime cannot":  func(t *chain.Terms) { t.Constants.MoveLifetime-- },
		"unbond_blocks cannot":  func(t *chain.Terms) { t.Constants.UnbondBlocks-- },
		"rules cannot":          func(t *chain.Terms) { t.Constants.Rules = 0 },
		"close_blocks cannot":   func(t *chain.Terms) { t.Constants.CloseBlocks = 0 },
		"record_epochs cannot":  func(t *chain.Terms) { t.Constants.RecordEpochs = 0 },
		"pipeline_ticks cannot": func(t *chain.Terms) { t.Constants.PipelineTicks = 0 },
		"move_fee is 101":       func(t *chain.Terms) { t.Constants.MoveFee = 101 },
		"less than window":      func(t *chain.Terms) { t.Constants.Window = 5 },
		"lapse_ticks is 30":     func(t *chain.Terms) { t.Constants.LapseTicks = 30 },
		"seats is 2":            func(t *chain.Terms) { t.Constants.Seats-- },
		"at least 4":            func(t *chain.Terms) { t.Defenders = []chain.Key{alice} },
		"the stipend is":        func(t *chain.Terms) { t.Stipend = chain.MaxStipend + 1 },
		"the quorum is 0":       func(t *chain.Terms) { t.Quorum = 0 },
		"the quorum is 2":       func(t *chain.Terms) { t.Quorum = 2 },
		"named twice":           func(t *chain.Terms) { t.Council, t.Quorum = []chain.Key{alice, alice}, 2 },
		"anyone can sign":       func(t *chain.Terms) { t.Council = []chain.Key{{}} },
		"at most 16 keys":       func(t *chain.Terms) { t.Council = make([]chain.Key, 17) },
		"needs an image":        func(t *chain.Terms) { t.Program.Entry += 4 },
		"not that of its image": func(t *chain.Terms) { withImage(t, []byte{1}); t.Guest = w.Terms().Guest },
		"has 33 pieces":         func(t *chain.Terms) { withImage(t, make([][]byte, 33)...) },
		"rising order":          misplaced(0),
		"below the balances":    misplaced(abi.Balances),
		"at multiples":          misplaced(chain.PieceSize + 32),
	} {
		terms := w.proposal(change)
		if err := terms.MayFollow(w.Terms()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the refusal should say %q, and is %v", want, err)
		}
		w.expect(chain.BadTerms, stranger, w.amendment(terms, authority))
	}
	w.expect(chain.BadTerms, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Follows.Since++ }), authority))
	w.expect(chain.Malformed, stranger, w.approved(chain.Amend{Serial: 1, Terms: append(w.Terms().Encode(), ' ')}, authority))
}

func TestOnlyAQuorumOfTheCouncilInForceAmendsOrCancels(t *testing.T) {
	w := newWorld(t, small())
	replace := func(t *chain.Terms) { t.Council, t.Quorum = []chain.Key{playing('x'), playing('y'), playing('z')}, 2 }
	first := w.amendment(w.proposal(replace), authority)
	w.expect(chain.NoQuorum, stranger, w.amendment(w.proposal(replace)))
	w.expect(chain.NoQuorum, stranger, w.amendment(w.proposal(replace), 'x', 'y'))
	w.expect(chain.NoQuorum, stranger, chain.Amend{Serial: 1, Approvals: first.Approvals})
	w.expect(chain.WrongSerial, stranger, w.approved(chain.Amend{Serial: 2}, authority))
	w.last(chain.Busy, w.entry(stranger, first), w.entry(stranger, w.approved(chain.Amend{Serial: 2}, authority)))
	w.expect(chain.NoQuorum, stranger, w.amendment(nil, 'x', 'y'))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.expect(chain.OK, stranger, w.amendment(nil, authority))
	w.expect(chain.WrongSerial, stranger, first)
	first.Serial = 3
	w.expect(chain.NoQuorum, stranger, first)
	if w.closeOne(); w.Amended() != (chain.Amended{Serial: 2}) {
		t.Fatalf("after the cancellation amendments stand at %+v", w.Amended())
	}
	w.win()

	w.enact(replace)
	for _, signers := range []string{"A", "x", "xx", "xA", "xyA"} {
		w.expect(chain.NoQuorum, stranger, w.amendment(nil, []byte(signers)...))
	}
	w.expect(chain.OK, stranger, w.amendment(nil, 'z', 'x'))
}

func TestTheNoticeRunsOnlyWithTheWholeImageAndRoomToLeave(t *testing.T) {
	w, a, b := newWorld(t, small()), bytes.Repeat([]byte{1}, chain.PieceSize), []byte{2}
	left := func(pieces uint32, blocks uint64) {
		t.Helper()
		if got := w.Amended(); got.PiecesLeft != pieces || got.NoticeLeft != blocks || got.InForce.Since != 0 {
			t.Fatalf("amendments stand at %+v, and not at %d pieces and %d blocks", got, pieces, blocks)
		}
	}
	w.expect(chain.UnknownPiece, stranger, chain.Piece{Data: a})
	terms := w.proposal(func(t *chain.Terms) { withImage(t, a, b, a) })
	w.expect(chain.OK, stranger, w.amendment(terms, authority))
	w.closeOne()
	w.win()
	left(3, 5)
	w.expect(chain.Oversized, stranger, chain.Piece{Data: append(a, 1)})
	w.expect(chain.UnknownPiece, stranger, chain.Piece{Data: []byte{3}})
	w.expect(chain.OK, stranger, chain.Piece{Data: a})
	w.expect(chain.Duplicate, stranger, chain.Piece{Data: a})
	left(1, 5)
	w.expect(chain.OK, stranger, chain.Piece{Data: b})
	w.try()
	left(0, 4)
	for hash, want := range map[chain.Hash][]byte{terms.Hash(): terms.Encode(), terms.Image[1].Hash: b} {
		if got, _ := w.Preimage(hash); !bytes.Equal(got, want) {
			t.Fatalf("the ledger has %q for %s", got, hash)
		}
	}

	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(*chain.Terms) {}), authority))
	left(0, 5)
	w.Fill(0, uint32(w.Constants().EpochMessages()))
	if b := w.Draft(0).BuildAndUndo(); b.Outcome.Amended.NoticeLeft != 5 {
		t.Fatal("a block with a full inbox counted towards the notice")
	}
}

func TestAnEpochIsPlayedByTheTermsUnderWhichItOpened(t *testing.T) {
	w := newWorld(t, small())
	w.last(chain.OK, w.entry(honest, chain.Rekey{Key: playing(honestSeat)}), w.entry(liar, chain.Rekey{Key: playing(liarSeat)}))
	w.enact(func(t *chain.Terms) {
		t.Constants = early()
		t.Constants.Window, t.Constants.DormantTicks, t.Constants.MoveFee = 11, 11, 7
		t.Constants.RecordEpochs, t.Constants.PipelineTicks = 64, 2
	})
	if b := w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1}); b.Outcome.Charges[0].Fee != 7 || w.Period() != 2 {
		t.Fatalf("the fee is %d, and the period %d", b.Outcome.Charges[0].Fee, w.Period())
	}
	// The honest seat is away for longer than the new terms allow, but the old ones hold for epoch 1.
	lie := anyStory('x')
	w.expect(chain.OK, liar, lie.claim(1))
	w.miss(honestSeat, 15)
	w.last(chain.Malformed, w.roll(honestSeat), w.agree(lie, liarSeat))
	if w.ConfirmedEpoch() != 0 || w.OpenEpoch() != 2 {
		t.Fatalf("epoch %d is confirmed, and %d is open", w.ConfirmedEpoch(), w.OpenEpoch())
	}
	w.noRecords = true
	if w.miss(honestSeat, 30); w.PaidEpoch() != 1 || w.OpenEpoch() != 2 {
		t.Fatalf("with no record, epoch %d is paid and %d is open", w.PaidEpoch(), w.OpenEpoch())
	}
	w.noRecords = false
	w.miss(honestSeat, 1)

	w.last(chain.Early, w.roll(honestSeat), w.entry(liar, lie.claim(2)), w.agree(lie, liarSeat))
	if e := w.Endorsement(lie.span()); e.Terms != (chain.Enactment{Terms: w.Terms().Hash(), Since: 2}).Name(w.ID()) || w.Game().Window() != 11 {
		t.Fatalf("epoch 2 has the terms %s and a window of %d", e.Terms, w.Game().Window())
	}
	w.last(chain.OK, w.agree(lie, honestSeat, liarSeat))
}

func TestAHigherBondUnseatsNobodyWhileTheOldOneIsPlayed(t *testing.T) {
	for _, c := range []chain.Constants{small(), early()} {
		w := newWorld(t, c)
		w.enact(func(t *chain.Terms) { t.Constants.Bond = 2 * bond })
		w.expect(chain.Unbonded, alice, chain.Stake{Amount: bond})
		w.expect(chain.OK, liar, anyStory('x').claim(1))
		w.until(confirmed)
		if seat, _ := w.Seat(honest); seat.Free != bond || seat.Unbonded != 0 {
			t.Fatalf("the honest seat is %+v", seat)
		}
		w.closeOne()
		w.expect(chain.Unbonded, honest, anyStory('t').claim(2))
		w.expect(chain.OK, liar, anyStory('t').claim(2))
		if got := w.Disputes()[0].Claims[0].Bond; got != 2*bond {
			t.Fatalf("the claim has a bond of %d", got)
		}
		if err := w.Restore(w.Snapshot()); err != nil {
			t.Fatal(err)
		}
		w.until(confirmed)
		if seat, _ := w.Seat(liar); seat.Free != 3*bond {
			t.Fatalf("the winner has %d", seat.Free)
		}
	}
}

func TestAReplicaThatIsTooOldStopsAtTheAnnouncementAndChangesNothing(t *testing.T) {
	w := newWorld(t, small())
	terms := w.proposal(func(t *chain.Terms) { t.Constants.Rules = chain.KnownRules + 7 }).Encode()
	m := w.approved(chain.Amend{Serial: 1, Terms: bytes.Replace(terms, []byte(`{`), []byte(`{"novelty":1,`), 1)}, authority)
	w.expect(chain.UnknownRules, stranger, m)
	before := w.Snapshot()
	_, err := w.Execute(chain.Header{Height: 2}, []chain.Entry{w.entry(alice, chain.Pay{To: bob, Amount: 1}), w.entry(stranger, m)})
	if !errors.Is(err, wire.ErrVersion) || !strings.Contains(err.Error(), "a release that knows rules") || !bytes.Equal(before, w.Snapshot()) {
		t.Fatalf("it says %v", err)
	}
}

// defended has the honest seat and bob as defenders, and an epoch that is being played by those terms.
func defended(t *testing.T) *world {
	c := early()
	c.LapseTicks = 4 * c.DormantTicks
	w := newWorld(t, c)
	w.enact(func(t *chain.Terms) { t.Defenders, t.Stipend, t.Constants.Seats = []chain.Key{bob, honest}, 3, 5 })
	w.win()
	w.closeOne()
	tipped := w.entry(alice, chain.Pay{To: pauper, Amount: 2 * bond})
	tipped.Tip = 3000
	w.last(chain.OK, tipped)
	return w
}

func TestASeatIsKeptForEachDefender(t *testing.T) {
	w := defended(t)
	w.expect(chain.OK, bob, chain.Pay{To: stranger, Amount: 2 * bond, MaxAccountFee: 100})
	w.expect(chain.OK, alice, chain.Stake{Amount: bond})
	w.expect(chain.OK, pauper, chain.Stake{Amount: bond})
	w.expect(chain.SeatsFull, stranger, chain.Stake{Amount: bond})
	if b := w.expect(chain.OK, bob, chain.Stake{Amount: bond}); len(b.Outcome.Stipends) != 2 {
		t.Fatalf("the stipends are %v", b.Outcome.Stipends)
	}
}

func TestOnlyLongAbsenceCostsAStipendOrASeat(t *testing.T) {
	w := defended(t)
	c := w.Constants()
	stake := func() uint64 { seat, _ := w.Seat(honest); return seat.Free }

	// It gets no claim and no signature into a block, and is kept out of one tick in three.
	before := stake()
	for range c.LapseTicks + 1 {
		w.miss(honestSeat, 1)
		w.try()
		w.try()
	}
	if got, want := stake()-before, 3*3*(c.LapseTicks+1); got != want {
		t.Fatalf("it earned %d, and not %d", got, want)
	}

	before = stake()
	w.miss(honestSeat, c.LapseTicks/2)
	w.try() // This is a new leader's first block.
	w.miss(honestSeat, c.LapseTicks/2)
	last := stake()
	if last != before+3*c.DormantTicks {
		t.Fatalf("its stake went from %d to %d while it was away", before, last)
	}
	if w.miss(honestSeat, 1); w.Seated(honest) || w.Unbonding(honestSeat).Amount != last {
		t.Fatalf("it is seated: %t, with %d unbonding", w.Seated(honest), w.Unbonding(honestSeat).Amount)
	}
}
