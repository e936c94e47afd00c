package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// Lane is the game lane of the next block, which the leader fills as the seats'
// moves arrive. A Draft cannot serve, since nobody may read the ledger while one
// is open. So a Lane plays on a copy of the game, which it keeps from block to
// block, and moves no money. Of the ledger itself it only reads the accounts.
//
// Pages go first in the block, whenever they arrive. So a page is wanted even if
// the dispute has filled the lane, and then the last of the dispute's moves will
// not fit. The lane is full either way.
type Lane struct {
	copy   Ledger
	draft  *Draft
	unpaid int // pages of confirmed epochs that are not yet in the lane

	pages, disputes []chain.Entry
	pageBytes       uint64
	bytes           uint64 // of both
}

// NewLane starts the lane of the block after the ledger's last.
func NewLane(l *Ledger) (*Lane, error) {
	n := new(Lane)
	return n, n.start(l, nil)
}

// Advance starts the next lane, once l has applied the block b.
func (n *Lane) Advance(l *Ledger, b *chain.Block) error {
	n.draft.rollBack()
	g := n.copy.game
	if g == nil || b.Outcome.Confirmed != nil || b.Height != n.draft.height {
		return n.start(l, nil)
	}
	for _, e := range b.Entries {
		if reason := g.Play(e.Move); reason != chain.OK {
			return fmt.Errorf("the leader's copy of the game refuses a %s in block %d: %w", e.Move.Kind(), b.Height, reason)
		}
	}
	g.EndBlock(b.Outcome.Tick)
	return n.start(l, g)
}

// start copies what a game move can change. If g is nil, it copies the game too.
func (n *Lane) start(l *Ledger, g *game.Game) error {
	if g == nil && l.game != nil {
		g = new(game.Game)
		snapshot, _ := l.game.AppendBinary(nil) // it cannot fail
		if err := g.UnmarshalBinary(snapshot); err != nil {
			return fmt.Errorf("copying the game: %w", err)
		}
	}
	*n = Lane{copy: *l}
	c := &n.copy
	c.game, c.seats, c.claims, c.epochs = g, maps.Clone(l.seats), slices.Clone(l.claims), slices.Clone(l.epochs)
	c.market = newMarket() // a page closes its offers, and here it does not matter who is paid
	for i := range c.epochs {
		n.unpaid += len(c.UnpaidPages(c.epochs[i].Number))
	}
	n.draft = c.Draft()
	n.draft.keepsBalances = true
	return nil
}

// Due says whether the lane would take a valid move of this name from a sender.
// If not, the reason is one for which the move itself would be refused.
func (n *Lane) Due(sender chain.Key, name chain.Name) chain.Reason {
	reason := n.copy.due(sender, name)
	if reason == chain.OK && !n.fits(name.Kind) {
		return chain.Busy
	}
	return reason
}

// Try adds a game move to the lane, or says why not.
func (n *Lane) Try(e chain.Entry) chain.Reason {
	kind := e.Move.Kind()
	switch reason := n.copy.Screen(e); {
	case reason != chain.OK:
		return reason
	case !kind.Game():
		return chain.Malformed
	case !n.fits(kind):
		return chain.Busy
	}
	apply, reason := checkGameMove(&n.copy, e)
	if reason != chain.OK {
		return reason
	}
	apply(n.draft)
	size := uint64(chain.Size(e.Move))
	if n.bytes += size; kind == chain.KindPayPage {
		n.pages, n.pageBytes, n.unpaid = append(n.pages, e), n.pageBytes+size, n.unpaid-1
	} else {
		n.disputes = append(n.disputes, e)
	}
	return chain.OK
}

func (n *Lane) fits(kind chain.Kind) bool {
	if kind == chain.KindPayPage {
		return !n.copy.constants.LaneFull(uint64(len(n.pages)), n.pageBytes)
	}
	return !n.copy.constants.LaneFull(uint64(n.Len()), n.bytes)
}

// Len is how many moves the lane has taken.
func (n *Lane) Len() int { return len(n.pages) + len(n.disputes) }

// Room is the most moves that the lane may still take. Once it is 0, the block
// will not be a tick.
func (n *Lane) Room() int {
	slots, room := int(n.copy.constants.LaneMoves), 0
	if n.fits(chain.KindPayPage) {
		room = min(n.unpaid, slots-len(n.pages))
	}
	if n.fits(chain.KindClaim) {
		room = max(room, slots-n.Len())
	}
	return room
}

// Entries are the moves that the lane has taken, each kind in the order in which they came.
func (n *Lane) Entries() (pages, disputes []chain.Entry) { return n.pages, n.disputes }

// due makes those checks of a game move that need only its name.
func (l *Ledger) due(sender chain.Key, name chain.Name) chain.Reason {
	if name.Kind == chain.KindPayPage {
		return canPay(l, name.Node.Epoch, name.Page)
	}
	if reason := inPlay(l, name.Node.Epoch); reason != chain.OK {
		return reason
	}
	switch name.Kind {
	case chain.KindClaim:
		seat, _ := l.Seat(sender)
		return canClaim(l, seat, name.Node.Span)
	case chain.KindSplit:
		return l.game.CanSplit(name.Node)
	case chain.KindProve:
		return l.game.CanProve(name.Node)
	}
	return chain.Malformed
}
