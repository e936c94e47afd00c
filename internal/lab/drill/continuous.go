package drill

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// flow is how a continuous chain stands. The run's lock guards it. The director follows the
// closes and the payouts itself. The attacker, which alone knows the truth, tells it of the games.
type flow struct {
	closes     []uint64 // the height at which each epoch closed
	paidEpoch  uint64
	paidAt     uint64 // the block that paid that epoch
	hasOpen    bool   // The open epoch holds a message.
	emptyAt    uint64 // the last block after which it held none
	payouts    int
	quick      uint   // the epochs that were paid in less than a window
	stolen     uint64 // the epoch that a lie has won, or 0
	loadIsPaid bool

	due    map[duty]bool     // what the honest side owes in the games
	shown  map[uint64]uint64 // for each epoch, the height at which a tap first had the honest claim
	games  map[uint64]*dispute
	oldest tally
	peak   int // the most honest nodes that have been under dispute at once
}

// paidEpoch is the newest epoch that is paid after a block.
func paidEpoch(o *chain.Outcome) uint64 {
	paid := o.Standing.RecordedEpoch()
	if o.Standing.Stage == chain.Recording {
		paid++
	}
	return max(paid, o.Progress.Paid)
}

func (f *flow) unpaid() int { return len(f.closes) - int(f.paidEpoch) }

// followFlow takes the next block. It is called with the lock held.
func (d *director) followFlow(b *chain.Block) {
	f, o := d.flow, &b.Outcome
	f.hasOpen, f.payouts = o.Standing.Open.Messages > 0, f.payouts+len(o.Payouts)
	if !f.hasOpen {
		f.emptyAt = b.Height
	}
	if o.Closed != nil {
		f.closes = append(f.closes, b.Height)
		d.fire(cue{1, scenario.Close})
	}
	for ; f.paidEpoch < paidEpoch(o); f.paidEpoch++ {
		f.paidAt = b.Height
		d.narrator.paidOut(b.Height, f, d.Chain.Window)
	}
	if 2*f.payouts >= d.load.Progress().Planned {
		d.fire(cue{1, scenario.PayoutHalf})
	}
}

// paidOut tells of each epoch that took a window, and of ever fewer of the quick ones.
func (n *Narrator) paidOut(height uint64, f *flow, window uint64) {
	epoch, blocks := f.paidEpoch+1, height-f.closes[f.paidEpoch]
	if blocks >= window {
		n.say(height, users, "epoch %d is paid, %s after its close", epoch, phrase.Count(blocks, "block"))
	}
	if blocks > window/4 {
		return
	}
	if f.quick++; bits.OnesCount(f.quick) == 1 {
		n.say(height, users, "epoch %d is paid %s after its close, since the seats agree on it", epoch, phrase.Count(blocks, "block"))
	}
}

// observeGames is told of each block by the attacker, whose mirrors it may read until it returns.
func (d *director) observeGames(b *chain.Block, pending []attack.Pending) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, disputed, paths := d.flow, 0, 0
	owed := maps.Clone(f.due)
	clear(f.due)
	for _, epoch := range slices.Backward(pending) {
		p := f.games[epoch.Epoch]
		if p == nil {
			p = &dispute{Close: chain.Close{Epoch: epoch.Epoch}, constants: epoch.Constants, truth: epoch.Truth, knowsTruth: true}
			f.games[epoch.Epoch] = p
		}
		p.game = epoch.Game
		d.observeGame(b, p, epoch.End)
		if p.claimed() {
			disputed += p.disputed(p.game.Root(p.truth))
		}
		paths += d.attack.Paths(epoch.Epoch, lastParting(epoch.Constants))
		f.oldest, p.game = p.told, nil
	}
	if disputed >= min(scenario.ManyGames, max(paths, 1)) || disputed < f.peak {
		d.fire(cue{1, scenario.Games500})
	}
	f.peak = max(f.peak, disputed)

	done := slices.DeleteFunc(slices.Collect(maps.Keys(owed)), func(owed duty) bool { return f.due[owed] })
	for _, r := range d.recoveries.all {
		r.follow(done, b.Tick, d.present())
	}
}

func (d *director) observeGame(b *chain.Block, p *dispute, trueEnd chain.StateRoot) {
	for _, won := range b.Outcome.Confirmations() {
		if won.Epoch == p.Epoch {
			p.confirmed, p.winner = b.Height, won.Span
			if won.Settled() && won.End == trueEnd { // Votes confirm no span.
				p.winner = p.truth
			}
			delete(d.flow.games, p.Epoch)
		}
	}
	if p.confirmed > 0 && p.winner != p.truth {
		d.flow.stolen = p.Epoch
	}
	for _, e := range b.Entries {
		if proof, ok := e.Move.(chain.Prove); ok && p.game != nil && proof.Node.Epoch == p.game.Epoch() {
			p.proofs++
		}
	}

	if now := p.tally(); now.lies > 0 {
		p.lateRival = p.lateRival || p.lastCall && now.lies > p.told.lies
		d.narrator.played(b, p, d.genesis.Program)
	} else {
		p.told = now
	}
	p.lastCall = p.claimed() && attack.LastCall(p.constants, p.game.Ticks())
	for _, trigger := range p.reached() {
		d.fire(cue{1, trigger})
	}
	if p.confirmed == b.Height {
		d.excuseProof(1, p)
	}
	for _, owed := range p.duties() {
		d.flow.due[owed] = true
	}
}

func (d *director) flowScene() string {
	f, sent, window := d.flow, d.load.Progress(), d.Chain.Window
	text := fmt.Sprintf("%s saved, %s settled, %s unpaid", phrase.Count(sent.Saved, "request"), phrase.Count(f.payouts, "withdrawal"), phrase.Count(f.unpaid(), "epoch"))
	if f.unpaid() > 1 {
		text += fmt.Sprintf("; truth %d/%d, best lie %d", min(f.oldest.trueTotal, window), window, f.oldest.falseTotal)
	}
	return text
}

// flowIsPaid reports whether the whole load has been answered and paid, or else why that cannot be expected any more.
func (s *supervisor) flowIsPaid() (bool, error) {
	f := s.flow
	switch {
	case f.loadIsPaid:
		return true, nil
	case f.stolen > 0 && !slices.Contains(s.acting, theAttackers):
		return false, fmt.Errorf("a false claim won epoch %d, so the rest was not run", f.stolen)
	case f.unpaid() > 0:
		return false, s.overdue(&dispute{Close: chain.Close{Epoch: f.paidEpoch + 1}, closed: f.closes[f.paidEpoch]})
	case f.hasOpen:
		return false, s.overdue(&dispute{Close: chain.Close{Epoch: f.paidEpoch + 1}, closed: max(f.paidAt, f.emptyAt)})
	case !s.loadIsAnswered():
		return false, nil
	case slices.ContainsFunc(s.attack.Report(), func(o attack.Outcome) bool { return o.Epoch == 0 || o.Epoch > f.paidEpoch }):
		return false, errors.New("the load ended before every attack had its epochs")
	}
	f.loadIsPaid = true
	s.settle(1)
	return true, nil
}
