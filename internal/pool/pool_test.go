package pool_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/genesis"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
	"github.com/kestrel-bridge/kestrel/internal/overlay"
	"github.com/kestrel-bridge/kestrel/internal/pool"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

const accounts = 40

func key(i int) chain.Key { return chain.Key{2, byte(i)} }

// bench is a ledger and its pool. Accounts 0 to 2 hold seats; a ticket is a label.
type bench struct {
	*testing.T
	ledger *ledger.Ledger
	pool   *pool.Pool[string]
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
	l, err := ledger.New(g, func(trace.Context, uint64, chain.Hash, chain.Hash, []byte) error { return errors.New("no") })
	if err != nil {
		t.Fatal(err)
	}
	return &bench{T: t, ledger: l, pool: pool.New[string](c)}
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
	return overlay.BlankClaim(chain.Constants{TraceBits: 20, SplitLevels: chain.MaxSplitLevels}, 1, chain.Hash{name})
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

func TestAttackersFailingCopyDoesNotCensorTheHonestOne(t *testing.T) {
	b := newBench(t, 8, 6)
	b.closeEpoch()
	b.add("decoy", 2, claim('x'))
	b.block()
	b.add("copy", 2, claim('t')) // its sender's only bond is spent
	b.add("honest", 0, claim('t'))
	b.add("another honest", 1, claim('t'))
	b.expect("copy unbonded", "honest", "another honest duplicate")
}

func TestGarbageTakesNoSlotAndAFullLaneKeepsTheRest(t *testing.T) {
	b := newBench(t, 3, 2)
	b.closeEpoch()
	b.add("garbage", 1, chain.Split{Node: chain.Node{Epoch: 1, Height: 3}})
	b.add("x", 1, claim('x'))
	b.add("y", 1, claim('y'))
	b.add("honest", 0, claim('t'))
	b.add("user", 3, payment)
	b.add("next user", 4, payment)
	b.expect("x", "honest", "user")
	b.expect("garbage unknown_node", "y", "next user")
}

func TestABankRunDoesNotKeepOutAGameMove(t *testing.T) {
	b := newBench(t, 2, 1)
	b.closeEpoch()
	b.add("first", 3, withdrawal)
	b.add("first", 4, withdrawal)
	b.add("honest", 0, claim('t'))
	b.expect("honest", "first")
}

func TestMoveThatComesTooSoonGetsOneMoreTryInTheSameBlock(t *testing.T) {
	b := newBench(t, 8, 6)
	b.closeEpoch()
	truth := claim('t')
	b.add("truth", 0, truth)
	b.block()
	// A root is bisected by the ledger, as soon as it has a rival.
	answer := chain.Split{Node: b.ledger.Game().Root(truth.Span)}
	b.add("answer", 0, answer)
	b.expect("answer unrivaled")
	b.add("answer", 0, answer)
	b.add("lie", 1, claim('x'))
	b.expect("lie", "answer duplicate")
}

func TestBadProofsUseUpOnlyTheirSendersWelcome(t *testing.T) {
	b := newBench(t, 8, 6)
	b.closeEpoch()
	bad := claim('x')
	bad.End[0]++
	for range 2000 {
		b.add("bad", 1, bad)
	}
	b.add("honest", 0, claim('t'))
	got := b.block()
	if checked := slices.Index(got, "bad busy"); checked < 1 || checked > 1000 || got[len(got)-1] != "honest" {
		t.Fatalf("checked %d bad proofs; the last answer is %q", checked, got[len(got)-1])
	}
}

func TestDuplicatesDoNotCountAsBadProofs(t *testing.T) {
	b := newBench(t, 8, 6)
	b.closeEpoch()
	for range 2000 {
		b.add("again", 0, claim('t'))
	}
	b.add("new", 0, claim('u'))
	if got := b.block(); got[len(got)-1] != "new" {
		t.Fatalf("the last answer is %q", got[len(got)-1])
	}
}

func TestBadProofsAreCountedForOneBlockEvenInAQueueThatNeverEmpties(t *testing.T) {
	b := newBench(t, 2, 1)
	b.closeEpoch()
	bad := claim('x')
	bad.End[0]++
	for round := range byte(12) {
		for range 80 { // under maxWaste in each block, and over it in two
			b.add("bad", 0, bad)
		}
		b.add("good", 0, claim(round))
		b.add("stays", 0, chain.Split{})
		if got := b.block(); !slices.Contains(got, "good") {
			t.Fatalf("round %d ends with %q", round, got[len(got)-1])
		}
	}
}

func TestKeysWithoutAccountsShareOneQueue(t *testing.T) {
	b := newBench(t, 8, 6)
	page := chain.PayPage{Epoch: 1, Page: new(chain.Page)}
	for b.offer("page", accounts, page) == chain.OK {
	}
	if b.offer("page", accounts+1, page) != chain.Busy {
		t.Fatal("a fresh key got a fresh queue")
	}
}

// A seat can change hands while its queue waits behind a full lane, and the new
// holder has a queue too. Together they must not take an honest seat's room.
func TestSeatsThatChangeHandsTakeNoRoomFromAnother(t *testing.T) {
	b := newBench(t, 8, 1)
	c := b.ledger.Constants()
	c.Seats = 3
	b.pool = pool.New[string](c)
	b.closeEpoch()
	for i := range 8 {
		b.add("stuffing", 1, claim(byte(i))) // keeps the lane full
	}
	for holder := 2; holder < 9; holder++ {
		for b.offer("garbage", holder, chain.Split{}) == chain.OK {
		}
		b.add("leave", holder, chain.Unstake{Amount: 1})
		b.add("enter", holder+1, chain.Stake{Amount: 1})
		b.add("honest", 0, claim('a'+byte(holder)))
		b.add("honest", 0, claim('A'+byte(holder)))
		b.block()
	}
}

func TestAnEarlyPageWaitsOnlyInTheBlockThatConfirmsItsEpoch(t *testing.T) {
	b := newBench(t, 8, 4)
	b.closeEpoch()
	b.add("claim", 0, claim('t'))
	b.expect("claim")
	page := func(epoch uint64) chain.PayPage { return chain.PayPage{Epoch: epoch, Page: new(chain.Page)} }
	for range b.ledger.Constants().Window - 1 {
		b.add("page", 0, page(1))
		b.expect("page early")
	}
	b.add("page", 0, page(1))
	b.add("of a later epoch", 0, page(2))
	b.expect("of a later epoch early")
	b.expect("page malformed") // the epoch has no withdrawals
}

func TestCopiesOfAProofLeaveRoomForOthers(t *testing.T) {
	b := newBench(t, 8, 6)
	proof := func(at uint64) chain.Prove {
		return chain.Prove{Node: chain.Node{Epoch: 1, Start: at}, Witness: make([]byte, 39<<10)}
	}
	for range 1000 {
		b.add("copy", 0, proof(0))
	}
	others := uint64(0)
	for b.offer("other", 0, proof(1+others)) == chain.OK {
		others++
	}
	if others != 12<<20/uint64(chain.Size(proof(0)))-1 {
		t.Errorf("there was room for %d other proofs", others)
	}
}

func TestAProofWithAnotherWitnessIsNotACopy(t *testing.T) {
	b := newBench(t, 8, 6)
	for i := 0; b.offer("proof", 0, chain.Prove{Witness: slices.Repeat([]byte{byte(i), byte(i >> 8)}, 19<<10)}) == chain.OK; i++ {
		if i == 400 {
			t.Fatal("different witnesses took no room")
		}
	}
}

func TestAQueueThatNeverEmptiesGetsItsBytesBack(t *testing.T) {
	b := newBench(t, 2, 1)
	b.closeEpoch()
	for round := range byte(12) {
		for at := range uint64(154) {
			b.add("late", 0, chain.Prove{Node: chain.Node{Start: at}, Witness: make([]byte, 39<<10)})
		}
		b.add("good", 0, claim(round))
		b.add("stays", 0, chain.Split{})
		b.block()
	}
}
