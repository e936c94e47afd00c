package pool_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

const accounts = 40

func key(i int) chain.Key { return chain.Key{2, byte(i)} }

// bench is a ledger and its pool. Accounts 0 to 2 hold seats; a ticket is a label.
type bench struct {
	*testing.T
	ledger *ledger.Ledger
	pool   *instant.Pool[string]
	salt   uint64
}

func newBench(t *testing.T, blockMoves, laneMoves uint64) *bench {
	c := chain.Reference()
	c.BlockMoves, c.LaneMoves, c.TraceBits, c.EpochBlocks, c.Bond = blockMoves, laneMoves, 20, 5, 1
	g := &genesis.Genesis{Constants: c, Seats: []genesis.Seat{{Account: 0, Stake: 99}, {Account: 1, Stake: 99}, {Account: 2}}}
	g.Seats[2].Stake = 1
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(i), Ledger: 1e6})
	}
	l, err := ledger.New(g, func(trace.EpochInputs, uint64, chain.Base, chain.Span, []byte) error { return errors.New("no") })
	if err != nil {
		t.Fatal(err)
	}
	return &bench{T: t, ledger: l, pool: instant.New[string]()}
}

func (b *bench) offer(label string, sender int, m chain.Move) chain.Reason {
	b.salt++
	return b.pool.Add(b.ledger, chain.Entry{Sender: key(sender), Expiry: b.ledger.Height() + 100, Salt: b.salt, Move: m}, label)
}

func (b *bench) add(label string, sender int, m chain.Move) {
	b.Helper()
	if reason := b.offer(label, sender, m); reason != chain.OK {
		b.Fatalf("%s: %v", label, reason)
	}
}

// block commits a block and returns its answers: a label, and a reason unless it is OK.
func (b *bench) block() []string {
	b.Helper()
	block, answers := b.pool.Build(b.ledger, 0)
	if err := b.ledger.Apply(block); err != nil {
		b.Fatal(err)
	}
	var got []string
	for _, a := range answers {
		if a.Receipt.Reason != chain.OK {
			a.Ticket += " " + a.Receipt.Reason.String()
		} else if a.Receipt.Height != block.Height {
			b.Fatalf("receipt %+v in block %d", a.Receipt, block.Height)
		}
		got = append(got, a.Ticket)
	}
	return got
}

func (b *bench) expect(want ...string) {
	b.Helper()
	if got := b.block(); !slices.Equal(got, want) {
		b.Fatalf("block %d answers %q, want %q", b.ledger.Height(), got, want)
	}
}

func (b *bench) closeEpoch() {
	b.add("message", 9, chain.Deposit{To: key(9), Amount: 1})
	for epoch := b.ledger.OpenEpoch(); b.ledger.OpenEpoch() == epoch; {
		b.block()
	}
}

func claim(name byte) chain.Claim {
	return overlay.BlankClaim(chain.Constants{TraceBits: 20, SplitLevels: chain.MaxSplitLevels}, 1, chain.StateRoot{name})
}

var (
	payment    = chain.Pay{To: key(0), Amount: 1}
	withdrawal = chain.Withdraw{To: key(0), Amount: 1}
)

func TestSendersTakeTurnsAcrossBlocks(t *testing.T) {
	b := newBench(t, 2, 1)
	for range 3 {
		b.add("a", 3, payment)
	}
	b.add("b", 4, payment)
	b.add("c", 5, payment)
	b.expect("a", "b")
	b.expect("c", "a")
	b.expect("a")
}

func TestFirstWithdrawalGoesAheadAndTheSecondDoesNot(t *testing.T) {
	b := newBench(t, 2, 1)
	b.add("stuffing", 3, payment)
	b.add("stuffing", 4, payment)
	b.add("first", 5, withdrawal)
	b.add("second", 5, withdrawal)
	b.expect("first", "stuffing")
	b.expect("stuffing", "second")
}

func TestASecondWithdrawalInALaterBlockWaitsItsTurn(t *testing.T) {
	b := newBench(t, 2, 1)
	b.add("first", 5, withdrawal)
	b.block()
	b.add("payment", 3, payment)
	b.add("payment", 4, payment)
	b.add("second", 5, withdrawal)
	b.expect("payment", "payment")
}

func TestWaitingWithdrawalGoesAheadInANewEpoch(t *testing.T) {
	b := newBench(t, 2, 1)
	b.add("first", 5, withdrawal)
	for i := 10; i < accounts; i++ {
		b.add("stuffing", i, payment)
	}
	b.add("second", 5, withdrawal)
	for b.ledger.OpenEpoch() == 1 {
		b.block()
	}
	b.expect("second", "stuffing")
}

func TestABankRunDoesNotKeepOutAGameMove(t *testing.T) {
	b := newBench(t, 2, 1)
	b.closeEpoch()
	b.add("first", 3, withdrawal)
	b.add("first", 4, withdrawal)
	b.add("honest", 0, claim('t'))
	b.expect("honest", "first")
}

func TestThePoolTakesNoMoveOfTheDispute(t *testing.T) {
	b := newBench(t, 8, 6)
	b.closeEpoch()
	for sender, want := range map[int]chain.Reason{0: chain.WrongPort, 9: chain.Unbonded} {
		e := chain.Entry{Sender: key(sender), Expiry: b.ledger.Height() + 1, Move: claim('t')}
		if got := b.pool.Pool.Add(b.ledger, e, ""); got != want {
			t.Errorf("account %d got %v, want %v", sender, got, want)
		}
	}
}

// confirm has an epoch with one withdrawal confirmed, and returns its page.
func (b *bench) confirm() chain.PayPage {
	page := chain.PayPage{Epoch: 1, Page: new(chain.Page)}
	b.add("withdrawal", 9, withdrawal)
	b.closeEpoch()
	b.add("claim", 0, overlay.BlankClaim(b.ledger.Constants(), 1, trace.SealWithPage(0, page.Page, &page.Path)))
	for b.ledger.ConfirmedEpoch() == 0 {
		b.block()
	}
	return page
}

func TestOnlyATruePageWaitsAndOnlyOnce(t *testing.T) {
	b := newBench(t, 8, 6)
	page := b.confirm()
	forged := page
	forged.Path[0][0]++
	if got := b.offer("forged", 5, forged); got != chain.BadProof {
		t.Fatalf("a false page is answered %v", got)
	}
	b.add("first", accounts, page) // from a key with no account
	for range 255 {
		b.add("copy", 6, page)
	}
	if got := b.offer("one too many", 7, page); got != chain.Busy || b.pool.Pool.Len() != 1 {
		t.Fatalf("the last copy is answered %v, and %d moves wait", got, b.pool.Pool.Len())
	}
	b.expect(append([]string{"first"}, slices.Repeat([]string{"copy duplicate"}, 255)...)...)
	if got := b.offer("paid", 5, page); got != chain.Duplicate {
		t.Fatalf("a page that is paid is answered %v", got)
	}
}

func TestAPageThatIsDrainedIsForgotten(t *testing.T) {
	b := newBench(t, 8, 6)
	page := b.confirm()
	b.add("drained", 5, page)
	if got := b.pool.Pool.Drain(); !slices.Equal(got, []string{"drained"}) {
		t.Fatalf("drained %q", got)
	}
	b.add("again", 5, page)
	b.expect("again")
}
