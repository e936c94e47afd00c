package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// The games form a tree. Its root decides the oldest pending epoch, from the confirmed state. Each claim
// that has not lost has a game of the next epoch, from that claim's end, once that epoch has closed.
// Only a pipelined chain closes an epoch while one is pending, so on any other the root is all there is.
//
// Every game's timers run at every tick, so the delays of different epochs overlap and do not add up. A game
// with a winner is frozen, and that winner is confirmed once its parent is. The tree changes only between blocks.

// dispute is a game, and what the ledger adds to it. The game knows its id as its epoch.
type dispute struct {
	*game.Game
	claims []claimed // in the order of the game's
	parent claimAt   // It is zero for the root.
}

// claimed is what the ledger adds to each of a game's claims.
type claimed struct {
	by     chain.Account
	end    chain.StateRoot
	serial uint32 // See chain.GameID.
	bond   uint64 // what by has locked on it, or 0 once that has moved on, or is freed or burnt
}

// claimAt names a claim by the id of its game, which is never 0, and its place there.
type claimAt struct {
	game  uint64
	index int
}

func (l *Ledger) claim(at claimAt) *claimed { return &l.gameByID[at.game].claims[at.index] }

// next is the id of the game that builds on one of the claims.
func (g *dispute) next(index int) uint64 {
	return chain.GameID(chain.EpochOf(g.Epoch())+1, g.claims[index].serial)
}

// regrow follows a block. It drops the games that are confirmed or build on a loser, and starts those that are missing.
func (l *Ledger) regrow() {
	old := l.gameByID
	l.games, l.gameByID = nil, map[uint64]*dispute{}
	add := func(id uint64, start chain.StateRoot, parent claimAt) {
		if chain.EpochOf(id) >= l.OpenEpoch() || l.gameByID[id] != nil {
			return
		}
		g := old[id]
		if g == nil {
			g = &dispute{Game: game.New(id, start, l.Played().TraceBits, l.Played().Window)}
		}
		g.Streamed = l.enactedFor(chain.EpochOf(id)).terms.Constants.Streamed()
		g.parent, l.games, l.gameByID[id] = parent, append(l.games, g), g
	}
	add(l.rootID(), l.state, claimAt{})
	for i := 0; i < len(l.games); i++ {
		g := l.games[i]
		winner, frozen := g.Winner()
		for index, c := range g.claims {
			if !frozen || index == winner {
				add(g.next(index), c.end, claimAt{g.Epoch(), index})
			}
		}
	}
}

// rootID names the game that starts from the confirmed state.
func (l *Ledger) rootID() uint64 { return chain.GameID(l.ConfirmedEpoch()+1, uint32(l.serial)) }

// endGames ends a block in every game, parents first. A claim loses if a rival has won, or if its parent has lost.
func (d *Draft) endGames(tick bool) {
	l, lost := d.l, map[claimAt]bool{}
	for i, g := range l.games {
		if changes := g.EndBlock(tick); i == 0 {
			d.outcome.Game = changes
		} else if !changes.Empty() {
			d.outcome.LaterGames = append(d.outcome.LaterGames, chain.LaterGame{ID: g.Epoch(), GameChanges: changes})
		}
		winner, decided := g.Winner()
		if i == 0 && !decided && d.used.agreed != nil {
			winner, decided = *d.used.agreed, true
		}
		for index := range g.claims {
			if at := (claimAt{g.Epoch(), index}); lost[g.parent] || decided && index != winner {
				lost[at] = true
				d.burnBond(at)
			}
		}
		if decided && g.Epoch() == l.rootID() {
			d.confirm(g, winner)
		}
	}
}

// Dispute is one of the games, for reading only.
type Dispute struct {
	Game   *game.Game // Its Epoch is its id. See chain.GameID.
	Inputs trace.EpochInputs
	Parent chain.Node      // the claim on which it builds, or zero if that is confirmed
	Claims []Claimed       // in the order of the game's
	Movers []chain.Account // These seats can claim in it by moving a bond.
}

// Claimed is what the ledger knows of a claim beyond what its game does.
type Claimed struct {
	By   chain.Account
	End  chain.StateRoot
	Bond uint64 // It is 0 if the bond has moved on, or is burnt.
	Next uint64 // the id of the game that builds on it
}

// Disputes lists the games by their epochs, so parents come first.
func (l *Ledger) Disputes() (all []Dispute) {
	roots := map[claimAt]chain.Node{}
	for _, g := range l.games {
		d := Dispute{Game: g.Game, Inputs: l.inputsOf(g.Epoch()), Parent: roots[g.parent]}
		for i, c := range g.Claims() {
			roots[claimAt{g.Epoch(), i}] = g.Root(c.Span)
		}
		_, d.Claims = l.GameByID(g.Epoch())
		for at := range l.movableBonds(g.Epoch()) {
			d.Movers = append(d.Movers, l.claim(at).by)
		}
		all = append(all, d)
	}
	return all
}

// GameByID returns a game and its claims, or nil if there is none with that id.
func (l *Ledger) GameByID(id uint64) (_ *game.Game, claims []Claimed) {
	g := l.gameByID[id]
	if g == nil {
		return nil, nil
	}
	for i, c := range g.claims {
		claims = append(claims, Claimed{c.by, c.end, c.bond, g.next(i)})
	}
	return g.Game, claims
}

func (l *Ledger) inputsOf(id uint64) trace.EpochInputs {
	epoch := chain.EpochOf(id)
	e := l.enactedFor(epoch)
	inputs := trace.EpochInputs{Program: e.terms.Program, Start: l.gameByID[id].Start(), Inbox: l.epoch(epoch).Inbox, Bits: e.terms.Constants.TraceBits}
	inputs.Streamed = e.terms.Constants.Streamed()
	if e.Since == epoch {
		inputs.Install, inputs.Clears = e.install, e.terms.Clears()
	}
	return inputs
}

// Game is the game of the oldest pending epoch, or nil. It is for reading only.
func (l *Ledger) Game() *game.Game {
	if len(l.games) == 0 {
		return nil
	}
	return l.games[0].Game
}
