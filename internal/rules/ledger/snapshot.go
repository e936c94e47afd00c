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
const snapshotVersion = 5

// The tags of a snapshot's sections.
const (
	referencesSection   = 1
	depositsSection     = 2
	paceSection         = 3
	gamesSection        = 4
	amendmentsSection   = 5
	absencesSection     = 6
	feeRiseSection      = 8
	unbondingSection    = 9
	ownersSection       = 10
	unrefundableSection = 11
	applicationsSection = 12
)

// CheckSnapshotVersion returns wire.ErrVersion for a snapshot from a release with another format.
func CheckSnapshotVersion(snapshot []byte) error {
	return wire.CheckFirstByte("the ledger's snapshot", snapshot, snapshotVersion)
}

// Frozen is a ledger as it stood after some block. The blocks that follow do not
// change it, so it can be encoded at leisure, by another goroutine.
type Frozen struct {
	ledger  Ledger
	settled []Epoch // those before the ledger's own
}

// Freeze is called between two blocks. It shares with the ledger all that will never
// change, and the chunks of the accounts, which the ledger copies before it changes them.
func (l *Ledger) Freeze() Frozen {
	// An epoch never changes once it is recorded.
	settled := len(l.epochs) - len(l.after(l.RecordedEpoch()))
	c := *l
	c.stamps, c.applications = maps.Clone(l.stamps), l.applications.freeze()
	c.accounts, c.applied, c.references = l.accounts.freeze(), l.applied.freeze(), l.references.freeze()
	c.epochs, c.seats, c.unbonding = slices.Clone(l.epochs[settled:]), maps.Clone(l.seats), maps.Clone(l.unbonding)
	c.games, c.gameByID = nil, nil
	for _, g := range l.games {
		c.games = append(c.games, &dispute{Game: g.Freeze(), claims: slices.Clone(g.claims)})
	}
	return Frozen{ledger: c, settled: l.epochs[:settled]}
}

// Snapshot encodes the ledger as it stood.
func (f Frozen) Snapshot() []byte {
	f.ledger.epochs = slices.Concat(f.settled, f.ledger.epochs)
	return f.ledger.Snapshot()
}

// Snapshot encodes all that does not follow from the genesis. Equal states
// have equal snapshots.
func (l *Ledger) Snapshot() []byte {
	var graph []byte
	var claims []claimed
	if len(l.games) > 0 {
		graph, claims = l.games[0].graph(), l.games[0].claims
	}
	// The small lists come first, and then room is made for all the rest. Moving a large
	// buffer cannot be interrupted, and so would stall the whole program at a collection.
	var w wire.Writer
	w.U8(snapshotVersion)
	w.B32(l.id)
	writeCounters(&w, &l.counters)
	wire.WriteList(&w, l.Seats(), Seat.write)
	wire.WriteList(&w, slices.Sorted(maps.Keys(l.unbonding)), func(a chain.Account, w *wire.Writer) {
		w.U32(uint32(a))
		w.U64(l.unbonding[a][0].Amount)
		w.U64(l.unbonding[a][0].Due)
	})
	wire.WriteList(&w, l.epochs, Epoch.write)
	wire.WriteList(&w, claims, claimed.write)
	var tail wire.Writer
	if l.constants.Continuous() {
		tail.Section(paceSection, l.writePace)
	}
	if l.constants.Continuous() || len(l.enacted) > 1 {
		tail.Section(gamesSection, l.writeGames)
	}
	tail.Section(amendmentsSection, l.writeAmendments)
	tail.Section(absencesSection, l.writeAbsences)
	tail.Section(epochHeadersSection, l.writeEpochHeaders)
	tail.Section(feeRiseSection, l.writeFeeRise)
	tail.Section(unbondingSection, l.writeLaterUnbonding)
	tail.Section(ownersSection, l.writeOwners)
	tail.Section(unrefundableSection, l.writeUnrefundable)
	tail.Section(applicationsSection, l.writeApplications)
	tail.Section(votesSection, l.writeVotes)
	tail.Section(formerFeesSection, l.writeFormerFees)
	tail.Section(debtsSection, l.writeDebts)
	tail.Section(witnessesSection, l.writeWitnessing)
	tail.Section(rollingSection, l.writeRolling)
	tail.Section(assetsSection, l.writeAssets)
	sales, references, deposits := 0, 0, l.depositsSize()
	if len(l.references.blocks) > 0 {
		references = 1 + 4 + l.references.size(referenceSize)
	}
	for _, e := range l.epochs {
		sales += 4 + chain.SaleSize*len(e.sales)
	}
	w = append(make(wire.Writer, 0, len(w)+sales+l.accounts.size()+l.applied.size(idSize)+4+len(graph)+references+deposits+len(tail)), w...)
	for _, e := range l.epochs {
		wire.WriteList(&w, e.sales, chain.WriteSale)
	}
	l.accounts.write(&w)
	l.applied.write(&w, writeID)
	w.Bytes(graph)
	if references > 0 { // Even a section that is left out takes room while it is written.
		w.Section(referencesSection, l.writeReferences)
	}
	if deposits > 0 {
		w.Section(depositsSection, l.writeDeposits)
	}
	return append(w, tail...)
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
	next, err := l.Load(snapshot)
	if err == nil {
		*l = *next
	}
	return err
}

// Load returns the ledger that a snapshot of the same chain holds. Of l it reads only
// what came from the genesis, so it may run while l is in use, unless l is being replaced.
func (l *Ledger) Load(snapshot []byte) (*Ledger, error) {
	if err := CheckSnapshotVersion(snapshot); err != nil {
		return nil, err
	}
	r := wire.NewReader(snapshot)
	r.U8() // the version
	if r.B32() != l.id {
		return nil, errors.New("the snapshot is of another chain")
	}
	next := &Ledger{id: l.id, first: l.first, file: l.file, authority: l.authority, founded: l.founded, judge: l.judge, gameByID: map[uint64]*dispute{}}
	next.counters = readCounters(r)
	next.assets = l.founded
	next.assets.books = slices.Clone(l.founded.books)
	next.enacted = []enacted{{terms: l.first}}
	next.seats = map[chain.Account]Seat{}
	for _, seat := range wire.ReadList(r, 92, readSeat) {
		next.seats[seat.Account] = seat
	}
	next.unbonding = map[chain.Account][]Unbonding{}
	for range r.Len(20) {
		a := chain.Account(r.U32())
		next.unbonding[a] = []Unbonding{{r.U64(), r.U64()}}
	}
	next.epochs = wire.ReadList(r, 200, readEpoch)
	claims := wire.ReadList(r, claimedSize, l.readClaimed)
	for i := range next.epochs {
		e := &next.epochs[i]
		e.sales = wire.ReadList(r, chain.SaleSize, chain.ReadSale)
		for _, s := range e.sales {
			e.addSpending(s)
		}
	}
	next.accounts = readAccounts(r, l.accounts.founders)
	next.applied, next.references = newWindow[chain.MoveID](), newWindow[reference]()
	next.applied.read(r, idSize, readID)
	if graph := r.Bytes(); len(graph) > 0 {
		next.addGame(r, graph, claims)
	}
	next.stamps = map[uint32][]uint32{}
	if !inOrder(next.epochs) {
		r.Fail()
	}
	if len(next.epochs) > 0 {
		next.pace = next.hourlyPace()
	}
	r.Sections(wire.Sections{
		referencesSection: next.readReferences, depositsSection: next.readDeposits, paceSection: next.readPace, gamesSection: next.readGames,
		formerFeesSection: next.readFormerFees, debtsSection: next.readDebts,
		epochHeadersSection: next.readEpochHeaders,
		amendmentsSection:   next.readAmendments, absencesSection: next.readAbsences,
		feeRiseSection: next.readFeeRise, ownersSection: next.readOwners,
		unbondingSection:    next.readLaterUnbonding,
		unrefundableSection: next.readUnrefundable, applicationsSection: next.readApplications,
		votesSection: next.readVotes, witnessesSection: next.readWitnessing,
		rollingSection: next.readRolling, assetsSection: next.readAssets,
	})
	err := r.Done()
	if err == nil {
		err = next.accounts.index()
	}
	if err != nil {
		return nil, fmt.Errorf("reading a ledger snapshot: %w", err)
	}
	next.constants = next.Terms().Constants
	next.sumDeposits()
	next.recallFeeRise()
	next.sumBacklog()
	next.holdPlaces(next.Height())
	next.regrow()
	next.linkAll()
	return next, nil
}

// inOrder reports whether epochs are numbered without a gap, from the first or from a recorded one up to one that is open.
func inOrder(epochs []Epoch) bool {
	for i, e := range epochs {
		if e.Number == 0 || e.Number != epochs[0].Number+uint64(i) {
			return false
		}
	}
	if len(epochs) == 0 {
		return false
	}
	first, open := epochs[0], epochs[len(epochs)-1]
	return (first.Number == 1 || first.RecordedAt > 0 && first.PaidAt > 0) && open.ClosedAt|open.ConfirmedAt|open.PaidAt|open.RecordedAt == 0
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
	for _, h := range c.inbox.tree.Peaks {
		w.B32(h)
	}
	c.recent.write(w)
}

func readCounters(r *wire.Reader) (c counters) {
	c.head = chain.Header{Height: r.U64(), Time: int64(r.U64()), Recorded: r.U64(), Tick: r.Bool(), Parent: r.B32(), Body: r.B32(), Results: r.B32()}
	c.state = r.B32()
	c.totals = Totals{r.U64(), r.U64(), r.U64()}
	c.inbox.steps, c.inbox.tree.Len = r.U64(), r.U64()
	for i := range c.inbox.tree.Peaks {
		c.inbox.tree.Peaks[i] = r.B32()
	}
	c.recent = readRecentBlocks(r)
	return c
}

func (g *dispute) graph() []byte {
	graph, _ := g.AppendBinary(nil) // it cannot fail
	return graph
}

// addGame takes a game from a snapshot. Its place in the tree is left to regrow.
func (l *Ledger) addGame(r *wire.Reader, graph []byte, claims []claimed) {
	g := &dispute{Game: new(game.Game), claims: claims}
	if g.UnmarshalBinary(graph) != nil || len(g.Claims()) != len(claims) {
		r.Fail()
		return
	}
	l.games, l.gameByID[g.Epoch()] = append(l.games, g), g
}

// writeGames writes the games after the oldest, and then what every claim has beyond an hourly one's.
func (l *Ledger) writeGames(w *wire.Writer) {
	wire.WriteList(w, l.games[min(len(l.games), 1):], func(g *dispute, w *wire.Writer) {
		w.Bytes(g.graph())
		wire.WriteList(w, g.claims, claimed.write)
	})
	for _, g := range l.games {
		for _, c := range g.claims {
			w.U32(c.serial)
			w.U64(c.bond)
		}
	}
}

func (l *Ledger) readGames(r *wire.Reader) {
	for range r.Len(4 + 4) {
		l.addGame(r, r.Bytes(), wire.ReadList(r, claimedSize, l.readClaimed))
	}
	for _, g := range l.games {
		for i := range g.claims {
			g.claims[i].serial, g.claims[i].bond = r.U32(), r.U64()
		}
	}
}

const claimedSize = 4 + 32

func (c claimed) write(w *wire.Writer) {
	c.by.Write(w)
	w.B32(c.end)
}

func (l *Ledger) readClaimed(r *wire.Reader) claimed {
	return claimed{by: chain.ReadAccount(r), end: r.B32(), bond: l.first.Constants.Bond}
}

func (s Seat) write(w *wire.Writer) {
	w.U32(uint32(s.Account))
	w.B32(s.Key)
	w.B32(s.Playing)
	w.U64(s.Rekeyed)
	w.U64(s.Free)
	w.U64(s.Claims)
}

func readSeat(r *wire.Reader) Seat {
	return Seat{Account: chain.ReadAccount(r), Key: r.B32(), Playing: r.B32(), Rekeyed: r.U64(), Free: r.U64(), Claims: r.U64()}
}

// writeOwners writes what the seats' owners have done under chain.ProgressRules, if anything.
func (l *Ledger) writeOwners(w *wire.Writer) {
	seats := l.Seats()
	if !slices.ContainsFunc(seats, func(s Seat) bool { return s.Inherited|s.Repeats != 0 || s.Resigned }) {
		return
	}
	for _, s := range seats {
		w.U64(s.Inherited)
		w.U64(s.Repeats)
		w.Bool(s.Resigned)
	}
	for _, e := range l.epochs {
		wire.WriteList(w, e.repeaters, chain.Account.Write)
	}
}

func (l *Ledger) readOwners(r *wire.Reader) {
	for _, s := range l.Seats() {
		s.Inherited, s.Repeats, s.Resigned = r.U64(), r.U64(), r.Bool()
		l.seats[s.Account] = s
	}
	for i := range l.epochs {
		l.epochs[i].repeaters = wire.ReadList(r, 4, chain.ReadAccount)
	}
}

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

// size is the length of what write writes.
func (a *accounts) size() int { return 3*4 + 32*a.opened.len + (8+4)*a.len() }

func (a *accounts) write(w *wire.Writer) {
	a.opened.write(w, func(w *wire.Writer, key chain.Key) { w.B32(key) })
	a.balances.write(w, (*wire.Writer).U64)
	a.lastFree.write(w, (*wire.Writer).U32)
}

// readAccounts leaves the index to be built.
func readAccounts(r *wire.Reader, founders []chain.Key) *accounts {
	a := &accounts{founders: founders}
	a.opened = readTable(r, 32, func(r *wire.Reader) chain.Key { return r.B32() })
	a.balances = readTable(r, 8, (*wire.Reader).U64)
	a.lastFree = readTable(r, 4, (*wire.Reader).U32)
	if a.balances.len != a.len() || a.lastFree.len != a.len() {
		r.Fail()
	}
	return a
}
