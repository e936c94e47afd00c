// Package ledger is the settlement ledger's rules: accounts, seats and bonds,
// the inbox, epochs and payouts. The dispute itself is in package game.
//
// The ledger is a pure state machine. It changes in one way only: a Draft
// tries moves one by one, ends, and is then either kept or undone (see Ended).
// The leader drafts a block to learn which waiting moves are valid, and the other
// replicas draft it again from the moves that it took. They all reach one state,
// since a refusal leaves no trace, and check.go says how the types see to that.
//
// A Ledger is not safe for concurrent use, and drafting and freezing count as writing.
package ledger

import (
	"cmp"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Judge returns nil if leaf is the true leaf at a position, given its base.
type Judge func(inputs trace.EpochInputs, at uint64, base chain.Base, leaf chain.Span, witness []byte) error

// Ledger is the state after some block.
type Ledger struct {
	id    chain.ID
	judge Judge
	first *chain.Terms // those of the genesis
	file  []byte       // of its guest

	authority chain.Key
	founded   assets // as the genesis has them

	counters
	accounts  *accounts
	seats     map[chain.Account]Seat
	unbonding map[chain.Account][]Unbonding // by their dates; no list ever changes
	epochs    []Epoch                       // all that are not pruned; the last is open
	retired   []Epoch                       // See Recall.
	games     []*dispute                    // by their epochs
	gameByID  map[uint64]*dispute
	applied   appliedMoves

	applications applications

	references usedReferences
	stamps     map[uint32][]uint32 // those on each page of the outbox when it was last paid; no list ever changes

	passedOver []chain.Key // No rule reads it, and no snapshot has it. See PassedOver.
}

// counters is the part of the state that a draft saves by copying.
type counters struct {
	head   chain.Header
	recent recentBlocks
	totals Totals
	state  chain.StateRoot // the last confirmed end state
	inbox  inbox
	assets assets
	pace
	voteClock
	witnessing
	amendments
	kernelCounters
	constants chain.Constants // those of the open epoch
	backlog   load            // of the closed epochs that are not recorded

	heldPlaces uint64 // See holdPlaces.
}

// Totals is the cents that belongs to no account.
type Totals struct{ Escrow, Fees, Burnt uint64 }

// New returns the ledger before its first block.
func New(g *genesis.Genesis, judge Judge) (*Ledger, error) {
	if err := g.Constants.Validate(); err != nil {
		return nil, fmt.Errorf("reading the genesis: %w", err)
	}
	l := &Ledger{
		id: g.ID(), judge: judge, first: g.Terms(), file: g.Guest, authority: g.Authority,
		counters:  counters{state: g.Start, constants: g.Constants, amendments: amendments{enacted: []enacted{{terms: g.Terms()}}}},
		accounts:  &accounts{founders: make([]chain.Key, len(g.Accounts))},
		seats:     map[chain.Account]Seat{},
		unbonding: map[chain.Account][]Unbonding{},
		epochs:    []Epoch{{Number: 1, OpenedAt: 1, Contract: g.Program.Contract}},
		applied:   newWindow[chain.MoveID](),

		references: newWindow[reference](),
		stamps:     map[uint32][]uint32{},
	}
	l.pace, l.founded = l.hourlyPace(), foundAssets(g)
	l.assets = l.founded
	for i, a := range g.Accounts {
		l.accounts.founders[i] = a.Key
		l.accounts.balances.push(a.Ledger)
		l.accounts.lastFree.push(0)
		if l.accounts.setAsset(chain.Account(i), a.Asset); a.Asset == 0 {
			l.totals.Escrow += a.Kestrel
		}
	}
	if err := cmp.Or(l.accounts.index(), l.accounts.checkOwners()); err != nil {
		return nil, fmt.Errorf("reading the genesis: %w", err)
	}
	for _, s := range g.Seats {
		owner := l.accounts.key(s.Account)
		l.seats[s.Account] = Seat{Account: s.Account, Key: owner, Playing: cmp.Or(s.Playing, owner), Free: s.Stake}
	}
	return l, nil
}

// Apply advances the ledger by a block. It works out the block's results
// afresh, and on any difference returns an error and changes nothing.
func (l *Ledger) Apply(b *chain.Block) error {
	_, err := l.Execute(b.Header, b.Entries)
	return err
}

// Execute is Apply for a block that came without its outcome. It returns the whole block.
func (l *Ledger) Execute(h chain.Header, entries []chain.Entry) (*chain.Block, error) {
	ended, err := l.Rehearse(h, entries)
	if err != nil {
		return nil, err
	}
	ended.Keep()
	return ended.Block, nil
}

// redraft begins a draft with the entries of a block that has been built. After an error the ledger is as it was.
func (l *Ledger) redraft(h chain.Header, entries []chain.Entry) (*Draft, error) {
	d := l.Draft(h.Time)
	d.Record(h.Recorded)
	d.noTick = !h.Tick
	d.Grow(len(entries))
	for i, e := range l.preparing(entries) {
		if reason := d.replay(e); reason != chain.OK {
			d.rollBack()
			return nil, fmt.Errorf("block %d, entry %d: %w", h.Height, i, explain(e.Move, reason))
		}
	}
	return d, nil
}

// explain says which release a replica needs, if it is too old for a committed amendment.
func explain(move chain.Move, reason chain.Reason) error {
	if m, ok := move.(chain.Amend); ok && reason == chain.UnknownRules {
		_, err := chain.ParseTerms(m.Terms)
		return fmt.Errorf("amendment %d: %w", m.Serial, err)
	}
	return reason
}

// replay adds an entry of a committed block.
func (d *Draft) replay(e *Prepared) chain.Reason {
	if e.Move.Kind().Leaders() {
		return d.Lead(e.Move)
	}
	return d.TryPrepared(e)
}

// ID is the chain's id.
func (l *Ledger) ID() chain.ID { return l.id }

// Constants are those of the open epoch. Fees and admission go by them, and games by Played.
func (l *Ledger) Constants() chain.Constants { return l.constants }

// Head is the last block's header, which is zero before the first.
func (l *Ledger) Head() chain.Header { return l.head }

// Height is the last block's height.
func (l *Ledger) Height() uint64 { return l.head.Height }

// Totals are the escrow, the fees and the burnt bonds.
func (l *Ledger) Totals() Totals { return l.totals }
