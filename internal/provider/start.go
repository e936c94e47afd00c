package provider

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// newestBlock is the block from which a session starts.
func (p *provider) newestBlock(ctx context.Context) (*chain.Block, error) {
	status, err := p.ledger.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking how the ledger stands: %w", err)
	}
	if status.ChainID() != p.chain {
		return nil, fmt.Errorf("%s serves chain %s, and the genesis is of %s", p.ledger.Addr(), status.Chain, p.chain)
	}
	for b, err := range p.ledger.Follow(ctx, max(status.Height, 1), client.GameOnly()) {
		if err == nil && b.Results != b.Outcome.Digest() {
			err = fmt.Errorf("block %d does not match its header", b.Height)
		}
		return b, err
	}
	return nil, ctx.Err() // Follow yields a block or an error, so this is never reached.
}

// recordedEpoch is the epoch that a standing's state follows.
func recordedEpoch(s chain.Standing) uint64 {
	if s.Stage == chain.Resting {
		return s.Open.Epoch - 1
	}
	return s.Closed.Epoch - 1
}

// catchUp downloads the state and the inboxes that a block names, all at once, and
// executes the messages as they arrive. This is the only way in which it catches up.
func (p *provider) catchUp(ctx context.Context, b *chain.Block) (e *executor, err error) {
	standing := b.Outcome.Standing
	p.show(fmt.Errorf("it is catching up from the state after epoch %d", recordedEpoch(standing)))
	tasks, ctx := errgroup.WithContext(ctx)
	downloads, downloading := errgroup.WithContext(ctx)
	downloading, stop := context.WithCancelCause(downloading)
	defer stop(nil)
	// Each channel has room for all that is sent on it, so no download waits for the guest.
	base := make(chan epoch, 1)
	downloads.Go(func() error {
		start, err := p.restore(downloading, standing)
		if err == nil {
			base <- start
		}
		return err
	})
	download := func(inbox chain.Inbox) <-chan []chain.Hash {
		messages := make(chan []chain.Hash, len(parts.InboxIDs(inbox, 0)))
		downloads.Go(func() error {
			return p.parts.Inbox(downloading, inbox, 0, func(next []chain.Hash) error {
				messages <- next
				return nil
			})
		})
		return messages
	}
	closed, open := download(standing.Closed), download(standing.Open)
	tasks.Go(downloads.Wait)
	tasks.Go(func() error {
		stop(p.awaitNewerRecord(downloading, recordedEpoch(standing)))
		return nil
	})
	tasks.Go(func() (err error) {
		e, err = p.executeDownloads(ctx, standing, base, closed, open)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	e.join(b)
	return e, nil
}

func (p *provider) executeDownloads(ctx context.Context, s chain.Standing, base <-chan epoch, closed, open <-chan []chain.Hash) (*executor, error) {
	start, err := receive(ctx, base)
	if err != nil {
		return nil, err
	}
	e, err := newExecutor(p.genesis, start)
	execute := func(inbox chain.Inbox, parts <-chan []chain.Hash) {
		for err == nil && e.live.Messages() < inbox.Messages {
			var messages []chain.Hash
			messages, err = receive(ctx, parts)
			if err == nil {
				err = e.execute(ctx, messages)
			}
		}
	}
	execute(s.Closed, closed)
	if err == nil && s.Stage != chain.Resting {
		err = e.endEpoch(ctx)
	}
	execute(s.Open, open)
	return e, err
}

func receive[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

var errNewerRecord = errors.New("a newer state has been recorded, so the replicas may no longer keep what it was downloading")

// awaitNewerRecord returns errNewerRecord once there is one, or nil when ctx ends.
func (p *provider) awaitNewerRecord(ctx context.Context, recorded uint64) error {
	for wait.For(ctx, max(p.blockTime(), restartPause)) {
		if status, err := p.ledger.Status(ctx); err == nil && status.RecordedEpoch != recorded {
			return errNewerRecord
		}
	}
	return nil
}

// restore returns the recorded epoch, with its state.
func (p *provider) restore(ctx context.Context, s chain.Standing) (epoch, error) {
	base := epoch{number: recordedEpoch(s)}
	var err error
	base.end, err = p.download(ctx, s.State)
	if err != nil || base.number == 0 {
		return base, err
	}
	answer, err := p.ledger.Epoch(ctx, base.number)
	if err != nil {
		return base, fmt.Errorf("looking up epoch %d: %w", base.number, err)
	}
	base.withdrawals = min(answer.Epoch.GetWithdrawals(), chain.MaxEpochMessages)
	base.verdicts = machine.Verdicts(base.end, 0, min(answer.Epoch.GetMessages(), chain.MaxEpochMessages))
	return base, nil
}

// download keeps what it got of a state that it could not finish, since the next may share those parts.
func (p *provider) download(ctx context.Context, root chain.StateRoot) (*machine.State, error) {
	earlier, got := p.unfinished, map[parts.ID][]byte{}
	index, err := p.parts.State(ctx, root, func(id parts.ID) []byte { return earlier[id] }, got)
	if err != nil {
		if len(got) == 0 {
			got = earlier
		}
		p.unfinished = got
		return nil, err
	}
	p.unfinished = nil
	return machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
}
