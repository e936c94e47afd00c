package attack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// executor follows the inbox, as a validator does. It hashes only the epochs
// that are attacked.
type executor struct {
	first   *chain.Terms
	terms   *terms.Cache // It can fetch only after join.
	cores   int
	thief   chain.Account
	founded []genesis.Account

	state   *machine.State // before the open epoch
	inbox   []chain.Message
	chunks  []chain.Hash
	history *history.History // of the open epoch, if it is attacked
}

func newExecutor(g *genesis.Genesis, thief chain.Key, cores int) (executor, error) {
	index := slices.IndexFunc(g.Accounts, func(a genesis.Account) bool { return a.Key == thief })
	if index < 0 {
		return executor{}, errors.New("the genesis holds no attackers with this seed; use the seed that it was made with")
	}
	x := executor{thief: chain.Account(index), founded: g.Accounts, cores: cores}
	x.first = g.Terms()
	x.terms = terms.NewCache(x.first, nil)
	var err error
	x.state, _, err = machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	return x, err
}

// join starts the executor from the newest recorded state, since the blocks before that may have
// been pruned. It returns that state's epoch, whose number and closing height are 0 for the genesis.
func (x *executor) join(ctx context.Context, c *client.Client) (*api.Epoch, error) {
	downloads, got := partclient.Over(c.Parts()), map[parts.ID][]byte{}
	x.terms = terms.NewCache(x.first, func(ctx context.Context, id parts.ID) (part []byte, err error) {
		err = downloads.Parts(ctx, []parts.ID{id}, func(_ parts.ID, data []byte) error { part = data; return nil })
		return part, err
	})
	for {
		status, err := c.Status(ctx)
		if err != nil || status.RecordedEpoch == 0 {
			return new(api.Epoch), err
		}
		answer, err := c.Epoch(ctx, status.RecordedEpoch)
		if err != nil {
			return nil, err
		}
		var root chain.StateRoot
		if err := root.UnmarshalText([]byte(answer.Epoch.GetEnd())); err != nil {
			return nil, err
		}
		// The replicas drop a state once a newer one is recorded. What has been got is kept for the next try.
		brief, cancel := context.WithTimeout(ctx, downloadPatience)
		index, err := downloads.State(brief, root, nil, got)
		cancel()
		if err == nil {
			x.state, err = machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
			return answer.Epoch, err
		}
	}
}

// downloadPatience is how long join downloads a state before it asks whether there is a newer one.
const downloadPatience = 5 * time.Second

// take handles a block. It returns the truth of an attacked epoch that the block
// closes, once that is computed.
func (x *executor) take(ctx context.Context, o *chain.Outcome, attacked bool) (t *truth, ok bool, err error) {
	own, err := x.terms.Of(ctx, o.Amended.InForce, o.Epoch)
	if err != nil {
		return nil, false, err
	}
	if attacked && x.history == nil {
		x.history, err = x.begin(own, own.Constants)
		if err != nil {
			return nil, false, err
		}
	}
	old := len(x.chunks)
	for _, m := range o.Messages {
		x.inbox, x.chunks = append(x.inbox, m), append(x.chunks, m.Chunk())
	}
	if attacked {
		x.history.Append(x.chunks[old:])
	}
	if o.Closed == nil {
		return nil, false, nil
	}
	end, err := x.finish(ctx, own)
	if err != nil {
		return nil, false, fmt.Errorf("executing epoch %d: %w", o.Epoch, err)
	}
	box, out := readOutbox(o.Epoch, end, x.inbox)
	// Every earlier epoch is paid by now, so this one's withdrawals are the only call on the escrow.
	t = &truth{History: x.history, outbox: box, terms: own, epoch: o.Epoch, bits: own.Constants.TraceBits, thief: x.thief, founded: x.founded, held: o.Escrow - out}
	if t.wrong, err = x.wrongGuests(ctx, o, own); err != nil {
		return nil, false, err
	}
	x.state, x.inbox, x.chunks, x.history = end, nil, nil, nil
	if attacked {
		t.span = t.Span(0, t.bits)
	}
	return t, attacked, nil
}

// begin starts a history of the open epoch, with the guest of some terms, in the shape that some constants give it.
func (x *executor) begin(t terms.Epoch, shape chain.Constants) (*history.History, error) {
	return history.New(x.state, t.Program, history.Options{Bits: shape.TraceBits, Image: t.Install, Streamed: shape.Streamed(), Cores: x.cores})
}

func conclude(ctx context.Context, h *history.History) error {
	defer h.Close()
	h.CloseInbox()
	return h.Wait(ctx)
}

func (x *executor) finish(ctx context.Context, t terms.Epoch) (*machine.State, error) {
	if x.history == nil {
		end, _, err := machine.Epoch{Start: x.state, Program: t.Program, Image: t.Install, Inbox: x.chunks, Bits: t.Constants.TraceBits}.Execute(ctx)
		return end, err
	}
	if err := conclude(ctx, x.history); err != nil {
		return nil, err
	}
	return x.history.End(), nil
}

func (x *executor) close() {
	if x.history != nil {
		x.history.Close()
	}
}

// execute computes the truth of each attacked epoch and forges its lies, and
// hands each to the campaign as soon as it exists.
func (a *Attacker) execute(ctx context.Context, c *client.Client, from uint64) error {
	defer a.executor.close()
	for b, err := range c.Follow(ctx, from, client.GameOnly()) {
		if err != nil {
			return err
		}
		if err := a.executeBlock(ctx, b); err != nil {
			return err
		}
		if b.Outcome.Closed != nil && b.Outcome.Epoch == a.lastEpoch {
			break
		}
	}
	return nil
}

func (a *Attacker) executeBlock(ctx context.Context, b *chain.Block) error {
	squads := a.squadsOf(b.Outcome.Epoch)
	t, ok, err := a.executor.take(ctx, &b.Outcome, len(squads) > 0)
	if !ok {
		return err
	}
	var c *campaign
	a.update(func() {
		c = a.campaignOf(b)
		c.truth, a.spans[t.epoch] = t, t.span
	})
	a.forgeLies(ctx, c)
	return ctx.Err()
}

func (a *Attacker) forgeLies(ctx context.Context, c *campaign) {
	t := c.truth
	var wg sync.WaitGroup
	defer wg.Wait()
	cores := make(chan struct{}, a.executor.cores)
	for l, s := range sketches(a.plan.Seed, t, c.squads) {
		if cores <- struct{}{}; ctx.Err() != nil {
			break
		}
		wg.Go(func() {
			l.forgery = forge(t, s)
			l.claim = strategy.Claim(t.terms.Constants, t.epoch, l)
			a.update(func() { c.add(l) })
			<-cores
		})
	}
}
