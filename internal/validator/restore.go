package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const (
	diskHeadStart = time.Second // before the replicas are asked as well

	// maxStateAge is how many epochs before the last confirmed one the oldest state
	// on the replicas can be. Each of the two that are recorded may skip an epoch.
	maxStateAge = 4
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
// The ledger's root decides, so it does not matter where it comes from. The
// sources, from the quickest, are memory, the disk, the replicas, and a replay
// from the state before, which is found in the same way. A source that is slow
// goes on while the next is tried, and the first to finish is used.
//
// It calls linkIdle if it has downloaded all that it needs, and has yet to execute the last epoch.
func (v *Validator) stateAfter(ctx context.Context, epoch uint64, linkIdle func()) (*machine.State, error) {
	from := v.newFetcher()
	from.gotInbox = func(of uint64) {
		if of == epoch {
			linkIdle()
		}
	}
	return v.search(ctx, epoch, epoch-min(epoch, maxStateAge), from)
}

// search is stateAfter, asking the replicas for no state before the oldest.
func (v *Validator) search(ctx context.Context, epoch, oldest uint64, from *fetcher) (*machine.State, error) {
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
			if epoch == 0 {
				return v.firstState(ctx, from)
			}
			return v.fetchOrReplay(ctx, epoch, oldest, root, from)
		})
	if err != nil {
		return nil, err
	}
	v.Log.Info("has the confirmed state", "epoch", epoch, "from", f.source, "took", since(began))
	v.store.put(epoch, f.state, f.source == fromDisk)
	return f.state, nil
}

// fetchOrReplay starts the replay only once the replicas have failed to give
// the state, since it would take the cores that the defence needs.
func (v *Validator) fetchOrReplay(ctx context.Context, epoch, oldest uint64, root chain.StateRoot, from *fetcher) (found, error) {
	fetching, stopFetching := context.WithCancel(ctx)
	defer stopFetching()
	lacking := make(chan struct{})
	startReplay := sync.OnceFunc(func() { close(lacking) })
	return race(ctx, 0,
		func(context.Context) (found, error) {
			state, err := from.fetchRecorded(fetching, root, func(why error) {
				v.Log.Info("cannot fetch a state yet, so it tries an older one too", "epoch", epoch, "why", why)
				startReplay()
			})
			if err != nil {
				startReplay()
				return found{}, fmt.Errorf("the replicas did not supply the state after epoch %d: %v", epoch, err) //nolint:errorlint // the replay's error is the cause
			}
			return found{state, "replicas"}, nil
		},
		func(ctx context.Context) (found, error) {
			defer stopFetching() // so that an error here is the race's
			select {
			case <-lacking:
			case <-ctx.Done():
				return found{}, ctx.Err()
			}
			state, err := v.replay(ctx, epoch, oldest, from)
			return found{state, "replay"}, err
		})
}

func (v *Validator) rootAfter(ctx context.Context, epoch uint64) (chain.StateRoot, error) {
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

func (v *Validator) load(epoch uint64, root chain.StateRoot) (found, error) {
	state, err := v.store.disk.load(epoch, root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.Log.Warn("cannot use a saved state", "epoch", epoch, "error", err)
	}
	return found{state, fromDisk}, err
}

// replay executes the inboxes since an older state. It hashes no histories, and
// keeps each state that it reaches, so no work is done twice.
func (v *Validator) replay(ctx context.Context, epoch, oldest uint64, from *fetcher) (state *machine.State, err error) {
	base := epoch - 1
	if epoch > oldest {
		state, err = v.search(ctx, base, oldest, from)
	} else {
		base, state, err = v.stateBefore(ctx, epoch, from)
	}
	for n := base + 1; n <= epoch && err == nil; n++ {
		v.progress.Set(func() float64 { return float64(n-1-base) / float64(epoch-base) })
		if state, err = v.replayEpoch(ctx, n, state, from); err == nil {
			v.store.put(n, state, false)
			v.replays.count()
		}
	}
	return state, err
}

// replayCount counts the confirmed epochs that were executed only to get a state.
type replayCount struct {
	mu            sync.Mutex
	current, most uint32
}

func (r *replayCount) count() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current++
	r.most = max(r.most, r.current)
}

// restart begins the count for another recovery.
func (r *replayCount) restart() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current = 0
}

// highest is the count of the recovery that replayed most.
func (r *replayCount) highest() uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.most
}

// stateBefore returns the newest confirmed state before an epoch that is in
// memory or on the disk, or else the genesis.
func (v *Validator) stateBefore(ctx context.Context, epoch uint64, from *fetcher) (uint64, *machine.State, error) {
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
	f, err := v.firstState(ctx, from)
	return 0, f.state, err
}

// firstState is the state at the genesis. If the genesis is damaged it waits for
// the replicas, which keep that state for as long as a game can need it. Later
// it waits in vain, but only beside a download that makes it needless.
func (v *Validator) firstState(ctx context.Context, from *fetcher) (found, error) {
	state, err := v.genesisState()
	if err == nil || len(v.States) == 0 {
		return found{state, "genesis"}, err
	}
	v.Log.Error("the genesis is damaged, so it asks the replicas for the first state; copy it again", "error", err)
	state, err = from.fetch(ctx, v.Genesis.Start, func(error) {})
	return found{state, "replicas"}, err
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

func (v *Validator) replayEpoch(ctx context.Context, epoch uint64, start *machine.State, from *fetcher) (*machine.State, error) {
	closed, confirmation, err := v.Ledger.Decided(ctx, epoch)
	if err != nil {
		return nil, err
	}
	inbox, err := readInbox(ctx, v.Ledger, epoch, 0, closed.Messages)
	if err != nil {
		return nil, err
	}
	from.gotInbox(epoch)
	if batchhash.Root(inbox, trace.InboxHeight) != closed.Inbox {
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

func falseEnd(c chain.Confirmation, trueEnd chain.StateRoot) error {
	return fmt.Errorf("%w: epoch %d ends in %s, not in %s as %s claimed", ErrFalseConfirmed, c.Epoch, trueEnd, c.End, c.Claimant)
}

func since(t time.Time) time.Duration { return round(time.Since(t)) }
