package watcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// past is the ledger's old epochs, out of the replicas' blocks.
type past struct {
	*process
	ledger *client.Client
}

var (
	errOtherBlocks = errors.New("its blocks do not have its inbox's root")
	errNoGenesis   = errors.New("it cannot make the first state")
	errKeeperAway  = errors.New("the replicas that answer have pruned its blocks, but one that does not answer may keep them")
)

// advance checks the epoch after a cursor, which has no end yet if it is at the genesis.
// It fails with client.ErrPruned, which is final, only if every replica has said so, or is known to keep no more than those that have.
func (p past) advance(ctx context.Context, cursor *audit.Cursor, v view) error {
	return p.advanceBy(ctx, cursor, v, past.execute)
}

// An execution runs a confirmed epoch from its start, and returns its end.
type execution func(p past, ctx context.Context, start *machine.State, said *api.Epoch) (*machine.State, error)

func (p past) advanceBy(ctx context.Context, cursor *audit.Cursor, v view, run execution) error {
	// A restore ends the session, and could leave this waiting for blocks that never come.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = p.view.Await(ctx, func(next view) bool { return next.ends != v.ends }) // It fails only once ctx has ended.
		cancel()
	}()
	p.ledger.Forget() // The ledger may have been restored.
	err := p.try(ctx, cursor, run)
	switch {
	case !errors.Is(err, client.ErrUnheard):
		return err
	case p.mayBeKept(ctx, cursor.Epoch+1):
		return errKeeperAway
	}
	return fmt.Errorf("epoch %d: %w", cursor.Epoch+1, client.ErrPruned)
}

func (p past) try(ctx context.Context, cursor *audit.Cursor, run execution) (err error) {
	if cursor.End == nil {
		if cursor.End, err = p.first(ctx); err != nil {
			return err
		}
	}
	return cursor.Advance(ctx, func(ctx context.Context, number uint64) (audit.Epoch, error) { return p.epochBy(ctx, number, run) })
}

// unreachable reports whether an error of advance means that the cursor can never move again.
func unreachable(err error) bool {
	return errors.Is(err, errFalseConfirmed) || errors.Is(err, client.ErrPruned) || errors.Is(err, errNoGenesis)
}

func (p past) first(ctx context.Context) (*machine.State, error) {
	// Making the first state takes seconds, and on an old chain it would be for nothing.
	for _, err := range p.ledger.Follow(ctx, 1, client.GameOnly()) {
		if err != nil {
			return nil, fmt.Errorf("asking for the first block: %w", err)
		}
		break
	}
	first, err := p.firstState()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoGenesis, err)
	}
	return first, nil
}

// firstStateIn makes the state before the first epoch from a genesis directory.
func firstStateIn(dir string) (*machine.State, error) {
	g, err := genesisdir.Read(dir)
	if err != nil {
		return nil, err
	}
	first, _, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	if err == nil && first.Root() != g.Start {
		err = errors.New("the guest and the accounts do not give it")
	}
	return first, err
}

// epoch is an audit.Source.
func (p past) epoch(ctx context.Context, number uint64) (audit.Epoch, error) {
	return p.epochBy(ctx, number, past.execute)
}

func (p past) epochBy(ctx context.Context, number uint64, run execution) (e audit.Epoch, err error) {
	answer, err := p.ledger.Epoch(ctx, number)
	if err != nil {
		return e, err
	}
	said := answer.Epoch
	if said.GetConfirmed() == 0 {
		return e, errRestored
	}
	e.Execute = func(ctx context.Context, start *machine.State) (*machine.State, error) {
		return run(p, ctx, start, said)
	}
	err = errors.Join(e.Start.UnmarshalText([]byte(said.Start)), e.End.UnmarshalText([]byte(said.End)))
	return e, err
}

// readEpoch passes on an epoch's blocks, and returns the last. It holds their messages to
// the inbox's root, so that neither a restore nor a damaged block can raise a false alarm.
func (p past) readEpoch(ctx context.Context, said *api.Epoch, take func(*chain.Block) error) (*chain.Block, error) {
	var inbox merkle.Frontier
	for b, err := range p.ledger.Follow(ctx, max(said.Opened, 1), client.GameOnly()) {
		if err == nil && b.Outcome.Epoch != said.Number {
			err = errOtherBlocks
		}
		if err == nil {
			err = take(b)
		}
		if err != nil {
			return nil, err
		}
		for _, m := range b.Outcome.Messages {
			inbox.Append(m.Chunk())
		}
		if b.Height < said.Closed {
			continue
		}
		if b.Outcome.Closed == nil || inbox.Root(trace.InboxHeight).String() != said.Inbox {
			return nil, errOtherBlocks
		}
		return b, nil
	}
	return nil, ctx.Err() // Follow yields a block or an error, so this is never reached.
}

// run executes an epoch from its blocks, and stores nothing.
func (p past) run(ctx context.Context, start *machine.State, said *api.Epoch, lists spanLists) (e *executor, _ error) {
	last, err := p.readEpoch(ctx, said, func(b *chain.Block) (err error) {
		if e == nil {
			e, err = newExecutor(ctx, p.rulebook(), b.Outcome.Amended.InForce, epoch{number: said.Number - 1, end: start})
			if err == nil {
				e.lists = lists
			}
		}
		if err == nil && len(b.Outcome.Messages) > 0 {
			e.guestFee = p.guestFee
			p.addPurchases(&e.open, b)
			err = e.executeBlock(ctx, b)
		}
		return err
	})
	if err == nil {
		err = e.finish(ctx, last)
	}
	return e, err
}

// execute executes an epoch from its blocks, and keeps its verdicts.
func (p past) execute(ctx context.Context, start *machine.State, said *api.Epoch) (*machine.State, error) {
	e, err := p.run(ctx, start, said, p.carried.take(start))
	if err != nil {
		return nil, err
	}
	closed := e.closed()
	p.carried.put(closed.end, e.lists)
	p.noteMishandled(closed) // These two come first, so that no checkpoint is written ahead of what they find.
	p.checkClosed(closed)
	p.keepEpoch(closed)
	if p.held.count() == unwrittenEpochs/4 {
		p.unwritten.Flush(time.Minute) // Short epochs are executed faster than a sound disk takes them.
	}
	return closed.end, nil
}
