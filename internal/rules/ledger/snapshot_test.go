package ledger_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// crowd is a ledger with many accounts, of which the first hold seats. It is
// driven without a world's checks, which would be slow at this size.
type crowd struct {
	*testing.T
	*ledger.Ledger
}

func member(i int) chain.Key { return chain.Key{byte(i), byte(i >> 8), 'm'} }

func newCrowd(t *testing.T, accounts, seats int) crowd {
	g := &genesis.Genesis{Constants: small()}
	g.Constants.MoveLifetime = 2
	g.Constants.Seats, g.Constants.TraceBits, g.Constants.EpochBlocks = 1000, 24, 30
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: member(i), Ledger: 1 << 20})
	}
	for i := range seats {
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: bond})
	}
	l, err := ledger.New(g, toyJudge)
	if err != nil {
		t.Fatal(err)
	}
	return crowd{t, l}
}

// block commits so many copies of a move, from each account in turn. They expire at once.
func (c crowd) block(copies int, m chain.Move) {
	d := c.Draft(0)
	for i := range copies {
		if reason := d.Try(chain.Entry{Sender: member(i % c.Accounts()), Expiry: c.Height() + 1, Salt: uint64(i), Move: m}); reason != chain.OK {
			c.Fatal(reason)
		}
	}
	if err := c.Apply(d.BuildAndUndo()); err != nil {
		c.Fatal(err)
	}
}

func (c crowd) restoresItself() {
	c.Helper()
	snapshot := c.Snapshot()
	if err := c.Restore(snapshot); err != nil || !bytes.Equal(c.Snapshot(), snapshot) {
		c.Fatalf("after block %d: %v", c.Height(), err)
	}
}

// A list is refused if the rest of the snapshot could not hold it. A wrong size
// for its items would show only when that one list is most of the snapshot.
func TestASnapshotWithOneLongListIsRestored(t *testing.T) {
	withdrawal := chain.Withdraw{To: member(0), Amount: 1}
	newCrowd(t, 1000, 1000).restoresItself()

	c := newCrowd(t, 1000, 0)
	c.restoresItself()
	c.block(1000, withdrawal)
	c.restoresItself()

	c = newCrowd(t, 1, 1)
	for c.Game() == nil {
		c.block(1500, withdrawal)
	}
	c.block(1, story{24, chain.StateRoot{'t'}}.claim(1))
	for c.Game() != nil {
		c.block(0, nil)
	}
	c.restoresItself() // with 352 unpaid pages
}

func TestASnapshotGrowsOnlyWithWhatMustBeRemembered(t *testing.T) {
	c := newCrowd(t, 3, 0)
	size := len(c.Snapshot())
	for range 5 {
		c.block(3, chain.Pay{To: member(0), Amount: 1})
	}
	for range c.Constants().MoveLifetime {
		c.block(0, nil)
	}
	if len(c.Snapshot()) != size || bytes.Contains(c.Snapshot(), new(member(2))[:]) {
		t.Fatal("it holds moves that have expired, or the keys of the genesis")
	}
}

func TestASnapshotThatNoLedgerCouldHaveIsRefused(t *testing.T) {
	c := newCrowd(t, 2, 0)
	sound := c.Snapshot()
	if sound[0] != 5 {
		t.Errorf("it starts with the version %d", sound[0])
	}
	if c.Restore(slices.Concat(sound[:len(sound)-4], []byte{1, 0, 0, 0, 9})) == nil {
		t.Error("one with a game of one byte was taken")
	}
	if w := disputing(t, small(), 1); w.Restore(append(w.Snapshot(), 0)) == nil {
		t.Error("one with a byte too many was taken")
	}
}

// A replica freezes under the lock that blocks need, and encodes while they go on.
func TestFreezingCopiesNeitherTheAccountsNorTheMoves(t *testing.T) {
	const accounts = 1 << 16
	c := newCrowd(t, accounts, 0)
	c.block(2000, chain.Pay{To: member(0), Amount: 1})
	want := c.Snapshot()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	frozen := c.Freeze()
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied > accounts/2 {
		t.Errorf("freezing %d accounts took %d bytes", accounts, copied)
	}
	encoded := make(chan []byte)
	go func() { encoded <- frozen.Snapshot() }()
	for range 3 {
		c.block(2000, chain.Withdraw{To: member(0), Amount: 1})
	}
	if !bytes.Equal(<-encoded, want) {
		t.Error("later blocks show in the snapshot")
	}
}
