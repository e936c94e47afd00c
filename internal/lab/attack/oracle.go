package attack

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Truth is an epoch's true history, from which any honest move can be made.
type Truth struct {
	strategy.History
	PayPage func(number uint32) chain.PayPage
}

func (t *truth) export() Truth { return Truth{t.History, t.payPage} }

// TrueHistory is that of an attacked epoch, from when it is computed until the epoch is decided.
func (a *Attacker) TrueHistory(epoch uint64) (Truth, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.campaigns[epoch]; c != nil && c.truth != nil {
		return c.truth.export(), true
	}
	return Truth{}, false
}

// Lister is told of a move, with the way to work it out.
type Lister func(chain.Name, func() chain.Move)

// ListDue lists what the honest side owes in a game, and returns the root of the true claim.
func (t Truth) ListDue(c chain.Constants, g *game.Game, list Lister) chain.Node {
	id, span := g.Epoch(), t.Span(0, c.TraceBits)
	if strategy.Unclaimed(g, span) {
		list(chain.NameOf(chain.Claim{Epoch: id, Span: span}), func() chain.Move { return strategy.Claim(c, id, t) })
	}
	for _, due := range g.Due(g.Root(span)) {
		list(taskKey{node: due.Node}.name(), func() chain.Move { return strategy.Answer(c, due.Node, t) })
	}
	return g.Root(span)
}

// ListPending does as ListDue in each game of a continuous chain that builds on true claims alone.
func (a *Attacker) ListPending(list Lister) (roots []chain.Node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range a.line {
		if p.playable() {
			roots = append(roots, p.campaign.truth.export().ListDue(p.Constants, p.Game, list))
		}
	}
	return roots
}

// Oracle works out true histories without attacking them. It is safe for concurrent use.
type Oracle struct {
	executor executor

	mu     sync.Mutex
	truths map[uint64]Truth // the newest two
}

// NewOracle returns an oracle for a chain whose genesis holds the attackers of a seed.
func NewOracle(seed uint64, g *genesis.Genesis, cores int) (*Oracle, error) {
	x, err := newExecutor(g, chain.KeyOf(Secret(seed, thief)), cores)
	return &Oracle{executor: x, truths: map[uint64]Truth{}}, err
}

// TrueHistory is that of a wanted epoch, once it is computed.
func (o *Oracle) TrueHistory(epoch uint64) (Truth, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	t, ok := o.truths[epoch]
	return t, ok
}

// Run executes the chain at addrs until ctx ends, and then returns nil.
func (o *Oracle) Run(ctx context.Context, addrs []string, wanted func(epoch uint64) bool) error {
	if err := o.execute(ctx, addrs, wanted); ctx.Err() == nil {
		return fmt.Errorf("working out the true history: %w", err)
	}
	return nil
}

func (o *Oracle) execute(ctx context.Context, addrs []string, wanted func(epoch uint64) bool) error {
	c, err := client.Dial(addrs)
	if err != nil {
		return err
	}
	defer c.Close()
	defer o.executor.close()
	recorded, err := o.executor.join(ctx, c)
	if err != nil {
		return err
	}
	for b, err := range c.Follow(ctx, recorded.Closed+1, client.GameOnly()) {
		if err != nil {
			return err
		}
		t, known, err := o.executor.take(ctx, &b.Outcome, wanted(b.Outcome.Epoch))
		if err != nil {
			return err
		}
		if known {
			o.mu.Lock()
			o.truths[t.epoch] = t.export()
			delete(o.truths, t.epoch-2)
			o.mu.Unlock()
		}
	}
	return nil
}
