package attack

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// On a continuous chain the attacker works out each epoch's truth before it takes the next block. So it
// needs no tree of games: it mirrors only those that build on true claims, and has a campaign in each.

// Pending is a closed epoch of a continuous chain, up to the block that confirms it.
type Pending struct {
	Epoch     uint64
	Constants chain.Constants
	Truth     chain.Span
	End       chain.StateRoot // the true one
	Game      *game.Game      // It builds on true claims alone, and is nil until the epoch before has its own.
}

// pendingEpoch is guarded by the attacker's lock.
type pendingEpoch struct {
	Pending
	campaign *campaign // It is nil for the recorded epoch, from whose end the attacker starts.
	closing  closing
	claims   uint32 // in all its games, and so the next serial
	next     uint64 // the id of the game that builds on its true claim, once that is made
	winner   string // Only the recorded epoch has this address, since the attacker knows none of its games.
	unpiped  bool   // Its own terms have no pipeline, as may be so before a switch. Its claims then have no serials.

	afterLastClaim uint64 // the id of the game that builds on the last claim in its true game
	settledOnClaim bool   // It is the recorded epoch, and votes settled it on the end of a lone claim.
}

// startingFrom describes the recorded epoch. If votes settled it, the ledger names no span and no claimant, only its end.
func startingFrom(recorded *api.Epoch) (*pendingEpoch, error) {
	p := &pendingEpoch{Pending: Pending{Epoch: recorded.Number}, winner: recorded.Claimant}
	p.unpiped = recorded.Constants != nil && !recorded.Constants.Chain().Pipelined()
	switch {
	case recorded.Number == 0:
		p.next = 1
		return p, nil
	case recorded.Span == "":
		p.settledOnClaim = recorded.Claims > 0
		return p, p.End.UnmarshalText([]byte(recorded.End))
	}
	return p, p.Truth.UnmarshalText([]byte(recorded.Span))
}

// followContinuous executes and takes each block after the close of the recorded epoch.
func (a *Attacker) followContinuous(ctx context.Context, c *client.Client, recorded *api.Epoch, dispatch func([]order)) error {
	first, err := startingFrom(recorded)
	if err != nil {
		return err
	}
	a.update(func() { a.line, a.decided = []*pendingEpoch{first}, recorded.Number })

	var forging sync.WaitGroup
	defer forging.Wait()
	defer a.executor.close()
	for b, err := range c.Follow(ctx, recorded.Closed+1, a.onHead()) {
		if err != nil {
			return err
		}
		t, _, err := a.executor.take(ctx, &b.Outcome, true)
		if err != nil {
			return err
		}
		var last []order
		var pending []Pending
		a.update(func() {
			if t != nil {
				closed := a.closeEpoch(b, t)
				forging.Go(func() { a.forgeLies(ctx, closed) })
			}
			pending, last, err = a.takeContinuous(b)
		})
		dispatch(last)
		if a.observe != nil {
			a.observe(b, pending)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Attacker) closeEpoch(b *chain.Block, t *truth) *campaign {
	a.sendIn(t.epoch, func(s *squad) bool {
		return slices.ContainsFunc(s.LieKind, func(k Kind) bool { return t.wrong[k] != nil })
	})
	c := newCampaign(t.terms.Constants, b, a.squadsOf(t.epoch), a.ours)
	c.truth, c.close.Start = t, t.Inputs().Start
	pending := Pending{Epoch: t.epoch, Constants: c.constants, Truth: t.span, End: t.end.Root()}
	a.line = append(a.line, &pendingEpoch{Pending: pending, campaign: c, closing: a.closingOf(t.epoch), unpiped: !c.constants.Pipelined()})
	return c
}

// takeContinuous handles a block. It returns errOver when there will be no more orders.
func (a *Attacker) takeContinuous(b *chain.Block) (pending []Pending, last []order, err error) {
	if a.height = b.Height; b.Outcome.SettlesOwn() {
		a.appended = b.Outcome.Epoch
	}
	for _, e := range b.Entries {
		switch move := e.Move.(type) {
		case chain.Claim:
			a.countClaim(e.Sender, move)
		case chain.Settlement:
			a.countSettlement(move)
		}
	}
	for i, p := range a.line[1:] {
		switch c, id := p.campaign, a.line[i].next; {
		case p.playable():
			if err := c.follow(partOf(b, p.Game.Epoch(), p.Epoch == a.decided+1 && a.confirmed == a.decided)); err != nil {
				return nil, nil, err
			}
		case p.Game == nil && id != 0:
			p.Game = game.New(id, c.close.Start, c.constants.TraceBits, c.constants.Window)
			c.game, c.closed, c.height = p.Game, b.Height, b.Height
		}
		pending = append(pending, p.Pending)
	}

	for _, won := range b.Outcome.Confirmations() {
		if a.confirmed = won.Epoch; won.Epoch <= a.decided {
			continue
		}
		a.line, a.decided = slices.Delete(a.line, 0, 1), won.Epoch
		c := a.line[0].campaign
		won.Span = a.line[0].spanOf(won)
		if last = append(last, c.stamp(c.decided(&won))...); won.Span != c.truth.span {
			return pending, last, a.standDown()
		}
		a.notePast(a.line[0])
	}
	if a.height >= a.head {
		a.sendIn(b.Outcome.Standing.Open.Epoch, func(s *squad) bool { return !s.NeedsSwitch() })
	}
	if a.observe == nil && !slices.ContainsFunc(a.squads, a.awaits) {
		return pending, last, errOver
	}
	return pending, last, nil
}

// awaits reports whether a squad's epoch has yet to come, or to be decided.
func (a *Attacker) awaits(s *squad) bool { return s.Epoch == 0 || s.Epoch > a.decided }

// sendIn gives an epoch the next squad of each group whose time has come, if the epoch suits it.
func (a *Attacker) sendIn(epoch uint64, suits func(*squad) bool) {
	served := map[int]bool{}
	for i, s := range a.squads {
		if missed := s.Epoch; (a.retry || missed == a.appended) && !a.awaits(s) && s.Claims > 0 && !s.hasLied() {
			again := s.roster
			again.Epoch = 0
			s = newSquad(again)
			s.note("it was too late for epoch %d", missed)
			a.squads[i] = s
		}
		if s.Epoch == 0 && !served[s.group] && a.clock.Elapsed() >= time.Duration(s.At) && suits(s) {
			s.Epoch, s.outcome.Epoch = epoch, epoch
		}
		served[s.group] = served[s.group] || s.Epoch == epoch
	}
}

// playable reports whether the epoch's true game has begun, and has no winner.
func (p *pendingEpoch) playable() bool {
	if p == nil || p.Game == nil {
		return false
	}
	_, won := p.Game.Winner()
	return !won
}

// pendingAt finds an epoch that is pending, or is the last decided. It is nil for any other.
func (a *Attacker) pendingAt(epoch uint64) *pendingEpoch {
	if i := epoch - a.decided; i < uint64(len(a.line)) {
		return a.line[i]
	}
	return nil
}

// countClaim gives a claim its serial, and so learns which game builds on it.
func (a *Attacker) countClaim(sender chain.Key, claim chain.Claim) {
	p := a.pendingAt(chain.EpochOf(claim.Epoch))
	if p == nil {
		return
	}
	next := chain.GameID(p.Epoch+1, p.claims)
	if !p.unpiped {
		p.claims++
	}
	inTrueGame := p.Game != nil && p.Game.Epoch() == claim.Epoch
	if inTrueGame || p.settledOnClaim && claim.End == p.End {
		p.afterLastClaim = next
	}
	member, ours := a.ours[sender]
	switch tip := a.branches[member]; {
	case claim.Span == p.Truth && p.next == 0 && (inTrueGame || p.campaign == nil && sender.String() == p.winner):
		p.next = next
	case !ours:
	case claim.Epoch == tip.game:
		tip.squad.outcome.Moves++
		a.branches[member] = branch{tip.squad, next, claim.End}
	case inTrueGame && a.constants.Pipelined() && !a.grows(tip) && chain.EpochOf(tip.game) <= p.Epoch+1:
		if l := p.campaign.bySpan[claim.Span]; l != nil && l.squad.uses(BuildOnFalse) {
			a.branches[member] = branch{l.squad, next, claim.End}
		}
	}
}

// partOf is a block as it would be if one game were the only one.
func partOf(b *chain.Block, id uint64, oldest bool) *chain.Block {
	part := &chain.Block{Header: b.Header}
	for _, e := range b.Entries {
		if kind := e.Move.Kind(); kind.Game() && !kind.Leaders() && chain.NameOf(e.Move).Node.Epoch == id {
			part.Entries = append(part.Entries, e)
		}
	}
	if oldest {
		part.Outcome.Game = b.Outcome.Game
	}
	for _, later := range b.Outcome.LaterGames {
		if later.ID == id {
			part.Outcome.Game = later.GameChanges
		}
	}
	return part
}
