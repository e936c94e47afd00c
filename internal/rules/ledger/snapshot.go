package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// snapshotVersion is a snapshot's first byte. It also covers the game's graph inside.
const snapshotVersion = 2

// CheckSnapshotVersion returns wire.ErrVersion for a snapshot from a release with another format.
func CheckSnapshotVersion(snapshot []byte) error {
	return wire.CheckFirstByte("the ledger's snapshot", snapshot, snapshotVersion)
}

// Snapshot encodes all that does not follow from the genesis. Equal states
// have equal snapshots.
func (l *Ledger) Snapshot() []byte {
	w := make(wire.Writer, 0, 12*l.Accounts()+40*len(l.applied.heights)+4096)
	w.U8(snapshotVersion)
	w.B32(l.id)
	writeCounters(&w, &l.counters)
	wire.WriteList(&w, l.accounts.keys[l.accounts.founders:], func(k chain.Key, w *wire.Writer) { w.B32(k) })
	wire.WriteList(&w, l.accounts.balances, func(b uint64, w *wire.Writer) { w.U64(b) })
	wire.WriteList(&w, l.Seats(), Seat.write)
	wire.WriteList(&w, l.epochs, Epoch.write)
	wire.WriteList(&w, l.claims, func(c claimed, w *wire.Writer) { w.U32(uint32(c.by)); w.B32(c.end) })
	wire.WriteList(&w, l.accounts.lastFree, func(epoch uint32, w *wire.Writer) { w.U32(epoch) })
	l.market.write(&w)
	l.applied.write(&w)
	var graph []byte
	if l.game != nil {
		graph, _ = l.game.AppendBinary(nil) // it cannot fail
	}
	w.Bytes(graph)
	return w
}

// SnapshotHead is the header of the block after which a snapshot was taken.
func SnapshotHead(snapshot []byte) chain.Header {
	r := wire.NewReader(snapshot)
	r.U8()  // the version
	r.B32() // the chain's id
	return readCounters(r).head
}

// Restore replaces the state with a snapshot of the same chain. After an
// error the ledger is unchanged.
func (l *Ledger) Restore(snapshot []byte) error {
	if err := CheckSnapshotVersion(snapshot); err != nil {
		return err
	}
	r := wire.NewReader(snapshot)
	if r.U8(); r.B32() != l.id {
		return errors.New("the snapshot is of another chain")
	}
	next := *l
	next.counters = readCounters(r)
	opened := wire.ReadList(r, 32, func(r *wire.Reader) chain.Key { return r.B32() })
	balances := wire.ReadList(r, 8, (*wire.Reader).U64)
	next.seats = map[chain.Account]Seat{}
	for _, seat := range wire.ReadList(r, 52, readSeat) {
		next.seats[seat.Account] = seat
	}
	next.epochs = wire.ReadList(r, 200, readEpoch)
	next.claims = wire.ReadList(r, 36, func(r *wire.Reader) claimed { return claimed{chain.Account(r.U32()), r.B32()} })
	lastFree := wire.ReadList(r, 4, (*wire.Reader).U32)
	next.market = readMarket(r)
	next.applied = readAppliedMoves(r)
	graph := r.Bytes()
	if len(balances) != l.accounts.founders+len(opened) || len(lastFree) != len(balances) || len(next.epochs) == 0 {
		r.Fail()
	}
	err := r.Done()
	if next.game = nil; err == nil && len(graph) > 0 {
		next.game = new(game.Game)
		err = next.game.UnmarshalBinary(graph)
	}
	if err != nil {
		return fmt.Errorf("reading a ledger snapshot: %w", err)
	}
	*l = next
	l.accounts.truncate(l.accounts.founders)
	for _, key := range opened {
		l.accounts.open(key, 0, 0)
	}
	l.accounts.balances, l.accounts.lastFree = balances, lastFree
	return nil
}

func writeCounters(w *wire.Writer, c *counters) {
	w.U64(c.head.Height)
	w.U64(uint64(c.head.Time))
	w.U64(c.head.Recorded)
	w.Bool(c.head.Tick)
	for _, h := range [][32]byte{c.head.Parent, c.head.Body, c.head.Results, c.state} {
		w.B32(h)
	}
	for _, n := range []uint64{c.totals.Escrow, c.totals.Fees, c.totals.Burnt, c.inbox.steps, c.inbox.tree.Len} {
		w.U64(n)
	}
	for _, h := range slices.Concat(c.inbox.tree.Peaks[:], c.recent[:]) {
		w.B32(h)
	}
}

func readCounters(r *wire.Reader) (c counters) {
	c.head = chain.Header{Height: r.U64(), Time: int64(r.U64()), Recorded: r.U64(), Tick: r.Bool(), Parent: r.B32(), Body: r.B32(), Results: r.B32()}
	c.state = r.B32()
	c.totals = Totals{r.U64(), r.U64(), r.U64()}
	c.inbox.steps, c.inbox.tree.Len = r.U64(), r.U64()
	for i := range c.inbox.tree.Peaks {
		c.inbox.tree.Peaks[i] = r.B32()
	}
	for i := range c.recent {
		c.recent[i] = r.B32()
	}
	return c
}

func (s Seat) write(w *wire.Writer) {
	w.U32(uint32(s.Account))
	w.B32(s.Key)
	w.U64(s.Free)
	w.U64(s.Claims)
}

func readSeat(r *wire.Reader) Seat { return Seat{chain.Account(r.U32()), r.B32(), r.U64(), r.U64()} }

func (e Epoch) write(w *wire.Writer) {
	for _, n := range []uint64{e.Number, e.OpenedAt, e.ClosedAt, e.ConfirmedAt, e.PaidAt, e.RecordedAt, e.Unfunded} {
		w.U64(n)
	}
	for _, n := range []uint32{e.Messages, e.Withdrawals, e.Claims, e.accounts, e.PagesLeft} {
		w.U32(n)
	}
	for _, h := range [][32]byte{e.Start, e.Inbox, e.Span, e.End, e.Claimant} {
		w.B32(h)
	}
	w.Bytes([]byte(e.unpaid))
	w.Bytes([]byte(e.unfunded))
}

func readEpoch(r *wire.Reader) Epoch {
	return Epoch{
		Number: r.U64(), OpenedAt: r.U64(), ClosedAt: r.U64(), ConfirmedAt: r.U64(), PaidAt: r.U64(), RecordedAt: r.U64(), Unfunded: r.U64(),
		Messages: r.U32(), Withdrawals: r.U32(), Claims: r.U32(), accounts: r.U32(), PagesLeft: r.U32(),
		Start: r.B32(), Inbox: r.B32(), Span: r.B32(), End: r.B32(), Claimant: r.B32(),
		unpaid: pageSet(r.Bytes()), unfunded: pageSet(r.Bytes()),
	}
}

func sortedIDs[V any](m map[withdrawalID]V) []withdrawalID {
	return slices.SortedFunc(maps.Keys(m), withdrawalID.compare)
}

func (m market) write(w *wire.Writer) {
	wire.WriteList(w, sortedIDs(m.open), func(id withdrawalID, w *wire.Writer) {
		o := m.open[id]
		w.U64(id.epoch)
		w.U32(id.number)
		w.U64(o.height)
		w.U32(uint32(o.to))
		w.U64(o.amount)
		w.U64(o.price)
	})
	wire.WriteList(w, sortedIDs(m.sold), func(id withdrawalID, w *wire.Writer) { chain.WriteSale(m.sold[id], w) })
}

func readMarket(r *wire.Reader) market {
	m := newMarket()
	for range r.Len(40) {
		id := withdrawalID{r.U64(), r.U32()}
		m.open[id] = offer{r.U64(), chain.Account(r.U32()), r.U64(), r.U64()}
	}
	for _, sale := range wire.ReadList(r, chain.SaleSize, chain.ReadSale) {
		m.sold[withdrawalID{sale.Epoch, sale.Number}] = sale
	}
	return m
}

func (a appliedMoves) write(w *wire.Writer) {
	w.Len(len(a.byExpiry))
	for _, expiry := range slices.Sorted(maps.Keys(a.byExpiry)) {
		w.U64(expiry)
		wire.WriteList(w, a.byExpiry[expiry], func(id chain.MoveID, w *wire.Writer) { w.B32(id); w.U64(a.heights[id]) })
	}
}

func readAppliedMoves(r *wire.Reader) appliedMoves {
	a := newAppliedMoves()
	for range r.Len(12) {
		expiry := r.U64()
		for range r.Len(40) {
			a.add(r.B32(), r.U64(), expiry)
		}
	}
	return a
}
