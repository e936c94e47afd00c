package validator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

const (
	diskHeadStart = time.Second      // before peers and a replay are tried as well
	peerPatience  = 30 * time.Second // for one peer's whole snapshot
	peerPause     = time.Second      // before they are all asked again
)

// ErrFalseConfirmed reports that the ledger has confirmed a claim that is not
// the true one, which cannot happen while the budgets hold.
var ErrFalseConfirmed = errors.New("the ledger has confirmed a false claim")

// found is a state whose root has been checked, and where it came from.
type found struct {
	state  *machine.State
	source string
}

const fromDisk = "disk"

// stateAfter returns the confirmed state after an epoch, or for 0 the genesis.
// The ledger's root decides, so it does not matter who supplies it, and every
// source is raced against the one that cannot fail: replaying the inboxes.
func (v *Validator) stateAfter(ctx context.Context, epoch uint64) (*machine.State, error) {
	root, err := v.rootAfter(ctx, epoch)
	if err != nil {
		return nil, err
	}
	if state, ok := v.store.get(epoch); ok && state.Root() == root {
		return state, nil
	}
	began := time.Now()
	f, err := race(ctx, diskHeadStart,
		func(context.Context) (found, error) { return v.load(epoch, root) },
		func(ctx context.Context) (found, error) {
			replayed := make(chan struct{})
			return race(ctx, 0,
				func(ctx context.Context) (found, error) {
					defer close(replayed)
					return v.replay(ctx, epoch)
				},
				func(ctx context.Context) (found, error) { return v.keepAsking(ctx, epoch, root, replayed) })
		})
	if err != nil {
		return nil, err
	}
	v.Log.Info("has the confirmed state", "epoch", epoch, "from", f.source, "took", since(began))
	v.store.put(epoch, f.state, f.source == fromDisk)
	return f.state, nil
}

func (v *Validator) rootAfter(ctx context.Context, epoch uint64) (chain.Hash, error) {
	if epoch == 0 {
		return v.Genesis.Start, nil
	}
	_, confirmation, err := v.Ledger.Decided(ctx, epoch)
	return confirmation.End, err
}

// race returns the first success of two attempts, and leaves the loser behind.
// The second starts after a delay, or as soon as the first has failed.
func race(ctx context.Context, delay time.Duration, first, second func(context.Context) (found, error)) (found, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		found
		err error
	}
	results := make(chan result, 2)
	try := func(attempt func(context.Context) (found, error)) {
		f, err := attempt(ctx)
		results <- result{f, err}
	}
	go try(first)
	late := time.AfterFunc(delay, func() { try(second) })
	defer late.Stop()

	var errs []error
	for len(errs) < 2 {
		select {
		case <-ctx.Done():
			return found{}, ctx.Err()
		case r := <-results:
			if r.err == nil {
				return r.found, nil
			}
			errs = append(errs, r.err)
			if late.Stop() {
				go try(second)
			}
		}
	}
	return found{}, errors.Join(errs...)
}

func (v *Validator) load(epoch uint64, root chain.Hash) (found, error) {
	state, err := v.store.disk.load(epoch, root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.Log.Warn("cannot use a saved state", "epoch", epoch, "error", err)
	}
	return found{state, fromDisk}, err
}

// keepAsking goes round the peers until told to stop. One that is busy or
// restarting now may still be far quicker than the replay of an old chain.
func (v *Validator) keepAsking(ctx context.Context, epoch uint64, root chain.Hash, stop <-chan struct{}) (found, error) {
	for {
		f, err := v.askPeers(ctx, epoch, root)
		if err == nil {
			return f, nil
		}
		select {
		case <-time.After(peerPause):
		case <-stop:
			return found{}, err
		case <-ctx.Done():
			return found{}, err
		}
	}
}

// askPeers asks one at a time, so that false snapshots cannot fill the memory.
func (v *Validator) askPeers(ctx context.Context, epoch uint64, root chain.Hash) (found, error) {
	for _, peer := range v.Peers {
		state, err := download(ctx, peer, epoch, root)
		switch {
		case err == nil:
			return found{state, peer.Addr()}, nil
		case ctx.Err() != nil:
			return found{}, ctx.Err()
		case errors.Is(err, errWrongRoot), errors.Is(err, machine.ErrSnapshot):
			v.Log.Warn("refused a peer's snapshot", "peer", peer.Addr(), "epoch", epoch, "error", err)
		default:
			v.Log.Debug("a peer gave no snapshot", "peer", peer.Addr(), "epoch", epoch, "error", err)
		}
	}
	return found{}, errors.New("no peer supplied the state")
}

func download(ctx context.Context, peer *client.Watcher, epoch uint64, root chain.Hash) (*machine.State, error) {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(peer.Snapshot(ctx, epoch, w)) }()
	return readState(r, root)
}

// replay executes the inboxes since the newest state at hand. It hashes no
// histories, and keeps each state that it reaches, so no work is done twice.
func (v *Validator) replay(ctx context.Context, epoch uint64) (found, error) {
	base, state, err := v.stateBefore(ctx, epoch)
	for n := base + 1; n <= epoch && err == nil; n++ {
		v.progress.Set(func() float64 { return float64(n-1-base) / float64(epoch-base) })
		if state, err = v.replayEpoch(ctx, n, state); err == nil {
			v.store.put(n, state, false)
		}
	}
	return found{state, "replay"}, err
}

// stateBefore returns the newest confirmed state before an epoch that is in
// memory or on the disk, or else the genesis.
func (v *Validator) stateBefore(ctx context.Context, epoch uint64) (uint64, *machine.State, error) {
	candidates := append(v.store.epochs(), v.store.disk.epochs(stateName)...)
	slices.Sort(candidates)
	for _, n := range slices.Backward(slices.Compact(candidates)) {
		if n >= epoch {
			continue
		}
		root, err := v.rootAfter(ctx, n)
		if err != nil {
			return 0, nil, err
		}
		if state, ok := v.store.get(n); ok && state.Root() == root {
			return n, state, nil
		}
		if f, err := v.load(n, root); err == nil {
			return n, f.state, nil
		}
	}
	state, err := v.genesisState()
	return 0, state, err
}

var errBadGenesis = errors.New("the genesis is unusable")

func (v *Validator) genesisState() (*machine.State, error) {
	balances, err := v.Balances()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadGenesis, err)
	}
	state, program, err := machine.Genesis(v.Genesis.Guest, balances)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadGenesis, err)
	}
	if state.Root() != v.Genesis.Start || program != v.Genesis.Program {
		return nil, fmt.Errorf("%w: its guest and accounts do not give its start state", errBadGenesis)
	}
	return state, nil
}

func (v *Validator) replayEpoch(ctx context.Context, epoch uint64, start *machine.State) (*machine.State, error) {
	closed, confirmation, err := v.Ledger.Decided(ctx, epoch)
	if err != nil {
		return nil, err
	}
	inbox, err := readInbox(ctx, v.Ledger, epoch, 0, closed.Messages)
	if err != nil {
		return nil, err
	}
	if merkle.Root(inbox, trace.InboxHeight) != closed.Inbox {
		return nil, wrongInbox(epoch)
	}
	end, _, err := machine.Epoch{Start: start, Program: v.Genesis.Program, Inbox: inbox, Bits: v.Genesis.Constants.TraceBits}.Execute(ctx)
	if err != nil {
		return nil, err
	}
	if end.Root() != confirmation.End {
		return nil, falseEnd(confirmation, end.Root())
	}
	return end, nil
}

func wrongInbox(epoch uint64) error {
	return fmt.Errorf("the messages given for epoch %d do not have the inbox's root", epoch)
}

func falseEnd(c chain.Confirmation, trueEnd chain.Hash) error {
	return fmt.Errorf("%w: epoch %d ends in %s, not in %s as %s claimed", ErrFalseConfirmed, c.Epoch, trueEnd, c.End, c.Claimant)
}

func since(t time.Time) time.Duration { return time.Since(t).Round(time.Millisecond) }
