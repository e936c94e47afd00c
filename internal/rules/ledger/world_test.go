package ledger_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// The cast. A key's first byte is its name.
var (
	alice    = chain.Key{'a'}
	bob      = chain.Key{'b'}
	pauper   = chain.Key{'p'} // has money in Kestrel only
	honest   = chain.Key{'h'} // a seat with one bond
	liar     = chain.Key{'l'} // a seat with three
	stranger = chain.Key{'s'} // has no account
)

const (
	bond   = 1000
	funds  = 10_000
	supply = 3*funds + 2*funds + 4*bond
)

func small() chain.Constants {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.Seats, c.ClaimQuota, c.Bond = 20, 4, 3, 2, bond
	c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget, c.Window = 1, 1, 1, 25
	c.ReservedWithdrawals, c.UnbondBlocks = 2, 5
	return c
}

type testingT interface {
	Helper()
	Fatalf(format string, args ...any)
}

// world drives a ledger, and checks after every move and block what must always hold.
type world struct {
	t testingT
	*ledger.Ledger
	genesis *genesis.Genesis
	judge   ledger.Judge
	salt    uint64

	// What the blocks so far have told.
	head   chain.Header
	epochs []toldEpoch
	minted map[chain.AssetID]uint64 // less what was burnt
	books  map[chain.AssetNumber]chain.Books

	frozen []frozenAs // before each of the last few blocks

	noRecords bool // otherwise each state is recorded as soon as it may be
	noTicks   bool
	onBlock   func(*chain.Block) // It may be nil.
	settling  bool               // See agree.
}

type frozenAs struct {
	ledger.Frozen
	snapshot []byte
}

func newWorld(t testingT, c chain.Constants) *world {
	g := &genesis.Genesis{
		Constants: c, Program: trace.Program{Entry: 4, DataStart: 8}, Start: chain.StateRoot{'g'}, Authority: chain.KeyOf(secretOf(authority)),
		Accounts: []genesis.Account{
			{Key: alice, Ledger: funds, Kestrel: funds}, {Key: bob, Ledger: funds, Kestrel: funds},
			{Key: pauper, Kestrel: funds}, {Key: honest}, {Key: liar},
		},
		Seats: []genesis.Seat{{Account: 3, Stake: bond}, {Account: 4, Stake: 3 * bond}},
	}
	if c.Kernel() {
		g.Program.Contract = abi.KernelContract
	}
	for i, seat := range g.Seats {
		if c.Continuous() {
			g.Seats[i].Playing = playing(seat.Account)
		}
	}
	if err := g.Finalize(); err != nil {
		t.Fatalf("%v", err)
	}
	w := &world{t: t, genesis: g, judge: toyJudge, minted: map[chain.AssetID]uint64{}, books: map[chain.AssetNumber]chain.Books{}}
	w.Ledger = w.fresh()
	return w
}

// toyJudge takes the witness to be the true leaf.
func toyJudge(_ trace.EpochInputs, _ uint64, _ chain.Base, leaf chain.Span, witness []byte) error {
	if !bytes.Equal(leaf[:], witness) {
		return errors.New("wrong leaf")
	}
	return nil
}

func (w *world) fresh() *ledger.Ledger {
	l, err := ledger.New(w.genesis, w.judge)
	if err != nil {
		w.t.Fatalf("%v", err)
	}
	return l
}

func (w *world) entry(sender chain.Key, m chain.Move) chain.Entry {
	w.salt++
	return chain.Entry{Sender: sender, Expiry: w.Height() + 10, Salt: w.salt, Move: m}
}

// try commits a block of those entries that are valid.
func (w *world) try(entries ...chain.Entry) (*chain.Block, []chain.Reason) {
	w.t.Helper()
	before, frozen := w.Snapshot(), w.Freeze()
	var reasons []chain.Reason
	d := w.Draft(0)
	if !w.noRecords {
		d.Record(w.TargetEpoch())
	}
	if w.noTicks {
		d.WithholdTick()
	}
	for _, e := range entries {
		if !e.Move.Kind().Leaders() {
			reasons = append(reasons, d.Try(e))
		} else {
			reasons = append(reasons, d.Lead(e.Move))
		}
	}
	if m, due := w.Settlement(); due && w.settling {
		_ = d.Lead(m) // The test sees whether the epoch is confirmed.
	}
	w.settling = false
	room := d.Room()
	b := d.BuildAndUndo()
	slots := 0
	for _, e := range b.Entries {
		if !e.Move.Kind().Leaders() && !e.Move.Kind().Amending() {
			slots += int(chain.Slots(e.Move))
		}
	}
	if room+slots != int(w.Constants().BlockMoves) {
		w.t.Fatalf("with %d moves, block %d had room for %d more", len(b.Entries), b.Height, room)
	}
	w.compareList(entries)
	if err := w.CheckInvariants(); err != nil {
		w.t.Fatalf("once the draft of block %d is undone: %v", b.Height, err)
	}
	if !bytes.Equal(before, w.Snapshot()) {
		w.t.Fatalf("drafting block %d changed the ledger", b.Height)
	}
	// Apply never sees the refused moves, so it would diverge if one had left a trace.
	if err := w.Apply(b); err != nil {
		w.t.Fatalf("%v", err)
	}
	w.frozen = append(w.frozen[max(len(w.frozen)-2, 0):], frozenAs{frozen, before})
	for _, f := range w.frozen {
		snapshot := f.Snapshot()
		if !bytes.Equal(snapshot, f.snapshot) {
			w.t.Fatalf("block %d changed a ledger that was frozen before it", b.Height)
		}
		if len(snapshot) != cap(snapshot) {
			w.t.Fatalf("a snapshot of %d bytes was not given exactly its room in advance", len(snapshot))
		}
	}
	if w.checkBooks(b); w.money() != supply+w.minted[chain.AssetID{}] {
		w.t.Fatalf("after block %d there is %d in all, not %d", b.Height, w.money(), supply+w.minted[chain.AssetID{}])
	}
	if w.checkEpochs(b); w.onBlock != nil {
		w.onBlock(b)
	}
	return b, reasons
}

func (w *world) money() uint64 {
	totals := w.Totals()
	sum := totals.Escrow + totals.Fees + totals.Burnt
	for i := range w.Accounts() {
		if a := w.AccountAt(chain.Account(i)); a.Asset == 0 {
			sum += a.Balance + w.Unbonding(a.Index).Amount
		}
	}
	for _, seat := range w.Seats() {
		sum += seat.Free + seat.Claims*w.Played().Bond
	}
	return sum
}

// expect sends one move in a block of its own.
func (w *world) expect(want chain.Reason, sender chain.Key, m chain.Move) *chain.Block {
	w.t.Helper()
	b, reasons := w.try(w.entry(sender, m))
	if reasons[0] != want {
		w.t.Fatalf("block %d: a %s by %c is answered %s, want %s", b.Height, m.Kind(), sender[0], reasons[0].String(), want.String())
	}
	return b
}

func (w *world) until(done func(*chain.Outcome) bool) *chain.Block {
	w.t.Helper()
	for range 200 {
		if b, _ := w.try(); done(&b.Outcome) {
			return b
		}
	}
	w.t.Fatalf("still waiting at block %d", w.Height())
	return nil
}

func closed(o *chain.Outcome) bool    { return o.Closed != nil }
func confirmed(o *chain.Outcome) bool { return o.Confirmed != nil }

func (w *world) balance(key chain.Key) uint64 {
	a, _ := w.Account(key)
	return a.Balance
}

// disputing returns a world whose first epoch has just closed with this many withdrawals.
func disputing(t testing.TB, c chain.Constants, withdrawals int) *world {
	w := newWorld(t, c)
	var entries []chain.Entry
	for range withdrawals {
		entries = append(entries, w.entry(alice, chain.Withdraw{To: bob, Amount: 1}))
	}
	w.try(entries...)
	w.until(closed)
	return w
}

// story is a history of blank leaves that ends in a chosen seal.
type story struct {
	bits int
	end  chain.StateRoot
}

func (s story) history() strategy.History {
	return overlay.Leaf(overlay.Blank{}, s.bits, 1<<s.bits-1, s.end.Seal())
}

func (s story) constants() chain.Constants {
	c := small()
	c.TraceBits = s.bits
	return c
}

func (s story) claim(epoch uint64) chain.Claim {
	return overlay.BlankClaim(s.constants(), epoch, s.end)
}

// path is the splits that lead from the story's claim to its last leaf, and that leaf.
func (s story) path(w *world) (splits []chain.Split, leaf chain.Node) {
	c, h := s.constants(), s.history()
	nodes := strategy.Path(c, w.Game().Root(h.Span(0, s.bits)), h, 1<<s.bits-1)
	for _, n := range nodes[:len(nodes)-1] {
		splits = append(splits, strategy.Answer(c, n, h).(chain.Split))
	}
	return splits, nodes[len(nodes)-1]
}

// outbox makes an end state whose first page holds these records.
func outbox(epoch uint64, records ...chain.Record) (story, chain.PayPage) {
	var data []byte
	for _, r := range records {
		data = r.Append(data, epoch)
	}
	m := chain.PayPage{Epoch: epoch, Page: new(chain.Page)}
	copy(m.Page[:], data)
	return story{small().TraceBits, trace.SealWithPage(0, m.Page, &m.Path)}, m
}

func accepted(to chain.Account, amount uint64) chain.Record {
	return chain.Record{Status: abi.Accepted, To: to, Amount: amount}
}

func anyStory(name byte) story { return story{small().TraceBits, chain.StateRoot{name}} }
