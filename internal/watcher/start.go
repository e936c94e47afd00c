package watcher

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// newestBlock is the block from which a session starts.
func (p *process) newestBlock(ctx context.Context) (*chain.Block, error) {
	status, err := p.reachLedger(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking how the ledger stands: %w", err)
	}
	for b, err := range p.ledger.Follow(ctx, max(status.Height, 1), client.GameOnly()) {
		if err == nil && b.Results != b.Outcome.Digest() {
			err = fmt.Errorf("block %d does not match its header", b.Height)
		}
		return b, err
	}
	return nil, ctx.Err() // Follow yields a block or an error, so this is never reached.
}

// reachLedger asks how the ledger stands until it is answered. The client names its last failure only at a
// deadline, so each try has one, and the operator is told why.
func (p *process) reachLedger(ctx context.Context) (*api.StatusResponse, error) {
	for patience := p.longestSilence(); ; patience = min(2*patience, time.Minute) {
		asking, cancel := context.WithTimeout(ctx, patience)
		status, err := p.ledger.Status(asking)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return status, err
		}
		p.log.Warn("no replica answers, and it keeps trying", "error", err)
		p.show(fmt.Errorf("it is waiting for the ledger: %w", err))
	}
}

// catchUp downloads the state and the inboxes that a block names, and executes
// the messages. This is the only way in which it catches up. It passes each confirmed epoch to keep, as the executor then does.
func (p *process) catchUp(ctx context.Context, b *chain.Block, keep func(epoch)) (*executor, error) {
	standing := b.Outcome.Standing
	p.show(fmt.Errorf("it is catching up from the state after epoch %d", standing.RecordedEpoch()))
	downloading, stop := context.WithCancelCause(ctx)
	var guards sync.WaitGroup
	defer guards.Wait()
	p.guardStart(downloading, b, &guards, stop)
	var closed []unrecorded
	var open []chain.Hash
	base, err := p.restore(downloading, standing, b.Outcome.Amended.InForce)
	if err == nil {
		closed, err = p.downloadClosed(downloading, b)
	}
	if err == nil {
		open, err = p.downloadInbox(downloading, standing.Open)
	}
	stop(err)
	if err != nil {
		return nil, context.Cause(downloading)
	}
	e, err := newExecutor(ctx, p.rulebook(), b.Outcome.Amended.InForce, base)
	if err != nil {
		return nil, err
	}
	e.guestFee = p.guestFee
	var unplaced error
	place := func(joined *epoch) bool {
		if unplaced == nil {
			unplaced = p.placeChanges(ctx, joined, b)
		}
		if unplaced == nil {
			unplaced = p.findPurchases(ctx, joined, b)
		}
		return unplaced == nil
	}
	e.onConfirmed = func(confirmed epoch) {
		if place(&confirmed) {
			keep(confirmed)
		}
	}
	keep(base)
	if err := e.join(ctx, b, closed, open); err != nil {
		return nil, err
	}
	for i := range e.pending {
		place(&e.pending[i])
	}
	if place(&e.open) {
		p.checkRepaid(e.open, e.open.purchases, e.live)
	}
	e.onConfirmed = keep
	return e, unplaced
}

// guardStart calls stop once a start should be made from another block than b.
func (p *process) guardStart(ctx context.Context, b *chain.Block, guards *sync.WaitGroup, stop context.CancelCauseFunc) {
	guards.Go(func() { stop(p.awaitNewerRecord(ctx, b.Outcome.Standing.RecordedEpoch())) })
	guards.Go(func() { stop(p.awaitOtherBlock(ctx, b)) })
}

// downloadClosed returns the closed epochs that follow the state which a block names, and holds their inboxes to that block.
func (p *process) downloadClosed(ctx context.Context, b *chain.Block) ([]unrecorded, error) {
	const atOnce, most = 4, 1 << 18
	s := b.Outcome.Standing
	closed := make([]unrecorded, min(less(s.Open.Epoch, s.RecordedEpoch()+1), most))
	inboxes := make([]chain.Inbox, len(closed))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(atOnce)
	for i := range closed {
		tasks.Go(func() (err error) {
			if closed[i], err = p.lookUpClosed(ctx, b, s.Closed.Epoch+uint64(i)); err == nil {
				inboxes[i] = closed[i].inbox
				closed[i].messages, err = p.downloadInbox(ctx, inboxes[i])
			}
			return err
		})
	}
	err := tasks.Wait()
	if err == nil && len(closed) > 1 && chain.InboxesDigest(inboxes) != b.Outcome.Progress.Inboxes {
		err = fmt.Errorf("%w: block %d names other inboxes", errRestored, b.Height)
	}
	return closed, err
}

// lookUpClosed returns all of an epoch but its messages. A block names the oldest unrecorded one itself.
func (p *process) lookUpClosed(ctx context.Context, b *chain.Block, number uint64) (u unrecorded, _ error) {
	answer, err := p.ledger.Epoch(ctx, number)
	if err != nil {
		return u, fmt.Errorf("looking up epoch %d: %w", number, err)
	}
	said, s := answer.GetEpoch(), b.Outcome.Standing
	if progress := progressOf(&b.Outcome); number == progress.Paid+1 && number <= progress.Confirmed {
		if u.paidOut, err = p.paidSoFar(ctx, number, said.GetConfirmed(), b); err != nil {
			return u, err
		}
	}
	if u.closedAt = min(said.GetClosed(), b.Height); number == s.Closed.Epoch {
		u.inbox, u.end = s.Closed, s.End
		return u, nil
	}
	u.inbox = chain.Inbox{Epoch: number, Messages: said.GetMessages()}
	err = u.inbox.Root.UnmarshalText([]byte(said.GetInbox()))
	if number <= b.Outcome.Progress.Confirmed {
		err = errors.Join(err, u.end.UnmarshalText([]byte(said.GetEnd())))
	}
	if err != nil {
		return u, fmt.Errorf("%w: epoch %d is not as block %d left it", errRestored, number, b.Height)
	}
	return u, nil
}

// paidSoFar lists what the escrow has paid for an epoch, from the block that confirmed it up to a last one.
func (p *process) paidSoFar(ctx context.Context, number, confirmedAt uint64, last *chain.Block) (paid []payment, _ error) {
	if confirmedAt == 0 || confirmedAt > last.Height {
		return nil, errRestored
	}
	var parent chain.Hash
	for b, err := range p.ledger.Follow(ctx, confirmedAt, client.GameOnly()) {
		if err != nil {
			return nil, fmt.Errorf("reading the payouts of epoch %d: %w", number, err)
		}
		if b.Results != b.Outcome.Digest() || b.Height > confirmedAt && b.Parent != parent {
			return nil, errFalseBlocks
		}
		if paid, parent = append(paid, paidOut(&b.Outcome)[number]...), b.Hash(); b.Height >= last.Height {
			break
		}
	}
	if parent != last.Hash() {
		return nil, errRestored
	}
	return paid, nil
}

// placeChanges reads an epoch's blocks up to the last that was joined, if a feed needs them. An inbox does not say which block brought a message.
func (p *process) placeChanges(ctx context.Context, e *epoch, last *chain.Block) error {
	if !e.needsBlocks() {
		e.placed = len(e.changes)
		return nil
	}
	return p.readJoined(ctx, e.number, func(b *chain.Block) (done bool, _ error) {
		if e.place(b); e.placed < len(e.changes) && b.Height >= last.Height {
			return true, errRestored
		}
		return e.placed == len(e.changes), nil
	})
}

// readJoined passes on the blocks from an epoch's first, until take is done with them.
func (p *process) readJoined(ctx context.Context, epoch uint64, take func(*chain.Block) (done bool, _ error)) error {
	answer, err := p.ledger.Epoch(ctx, epoch)
	if err != nil {
		return fmt.Errorf("looking up epoch %d: %w", epoch, err)
	}
	for b, err := range p.ledger.Follow(ctx, max(answer.Epoch.GetOpened(), 1), client.GameOnly()) {
		if err != nil {
			return fmt.Errorf("reading the blocks of epoch %d: %w", epoch, err)
		}
		if done, err := take(b); done || err != nil {
			return err
		}
	}
	return ctx.Err() // Follow yields a block or an error, so this is never reached.
}

var errNewerRecord = errors.New("a newer state has been recorded, so the replicas may no longer keep what it was downloading")

// awaitNewerRecord returns errNewerRecord once there is one, or nil when ctx ends.
func (p *process) awaitNewerRecord(ctx context.Context, recorded uint64) error {
	for wait.For(ctx, max(p.blockTime(), restartPause)) {
		if status, err := p.ledger.Status(ctx); err == nil && status.RecordedEpoch != recorded {
			return errNewerRecord
		}
	}
	return nil
}

// restore returns the recorded epoch, with its state.
func (p *process) restore(ctx context.Context, s chain.Standing, inForce chain.Enactment) (epoch, error) {
	end, err := p.downloadState(ctx, s.State)
	base := epoch{number: s.RecordedEpoch(), end: end}
	if err != nil || base.number == 0 {
		return base, err
	}
	answer, err := p.ledger.Epoch(ctx, base.number)
	if err != nil {
		return base, fmt.Errorf("looking up epoch %d: %w", base.number, err)
	}
	base.withdrawals = min(answer.Epoch.GetWithdrawals(), chain.MaxEpochMessages)
	t, err := p.rulebook().Of(ctx, inForce, base.number)
	if err != nil {
		return base, fmt.Errorf("finding the terms of epoch %d: %w", base.number, err)
	}
	base.continuous = t.Constants.Continuous()
	// A guest that stops early leaves an older epoch's verdicts in the state.
	if base.unknown = !isPlain(t.Terms); !base.unknown {
		base.verdicts = machine.Verdicts(base.end, 0, min(answer.Epoch.GetMessages(), chain.MaxEpochMessages))
	}
	return base, nil
}

func (p *process) downloadState(ctx context.Context, root chain.StateRoot) (*machine.State, error) {
	got := map[parts.ID][]byte{}
	index, err := p.parts.State(ctx, root, nil, got)
	if err != nil {
		return nil, fmt.Errorf("downloading the state: %w", err)
	}
	state, err := machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	if err != nil {
		return nil, fmt.Errorf("putting the state together: %w", err)
	}
	return state, nil
}

func (p *process) downloadInbox(ctx context.Context, inbox chain.Inbox) (messages []chain.Hash, err error) {
	err = p.parts.Inbox(ctx, inbox, 0, func(next []chain.Hash) error {
		messages = append(messages, next...)
		return nil
	})
	return messages, err
}
