package replica

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// peerPatience is how long the peers may be silent before they are asked afresh.
	peerPatience = 2 * time.Second
	// bootPause spaces the calls to peers that may be about to start too.
	bootPause = 50 * time.Millisecond
	// lackPatience is how long a starting replica waits for parts that a majority of its peers lacks.
	lackPatience = time.Second
)

// keptStates keeps the store of Kestrel's states in step with the ledger, and
// tells the leader when one may be recorded. Its run method starts a goroutine
// for each of those jobs, and no block waits for any of them.
type keptStates struct {
	replica *Replica
	store   *partstore.Store
	loading *loadingStore // It is the same store, and must be set before run.
	peers   []api.PartsClient
	parts   *partclient.Downloader // from the peers
	held    atomic.Uint64          // see heldByMajority

	// ahead lists the states that the peers kept when this replica started. The store keeps
	// those instead, until this replica's ledger has recorded as new a state, or has passed a barrier.
	// They are only hearsay: a peer's disk may be from before an accepted loss.
	ahead    atomic.Pointer[[]partstore.State]
	updating sync.Mutex // so that an older list cannot overtake a newer one
}

func newKeptStates(r *Replica, store *partstore.Store, peers peerport.Peers) *keptStates {
	k := &keptStates{replica: r, store: store, parts: r.links.Downloader()}
	for _, id := range peers.IDs {
		k.peers = append(k.peers, api.NewPartsClient(peers.Client, id.URL(), connect.WithReadMaxBytes(2*partclient.MaxPacked)))
	}
	k.update() // A peer may ask before run has begun.
	return k
}

func (k *keptStates) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	context.AfterFunc(ctx, k.loading.cancel)
	for _, task := range []func(context.Context){k.follow, k.prune, k.mend, k.save, k.poll} {
		tasks.Go(func() { task(ctx) })
	}
	// The gate stays shut meanwhile, or catchUp could give up on parts that the disk has.
	if err := k.loading.await(); err != nil && ctx.Err() == nil {
		return datadir.Unusable(err)
	}
	k.catchUp(ctx)
	<-ctx.Done()
	return nil
}

// update tells the store which states the ledger wants now, and returns them.
func (k *keptStates) update() []partstore.State {
	k.updating.Lock()
	defer k.updating.Unlock()
	// No barrier passes until catchUp has ended. So after one, the ledger knows all that a peer truly said.
	current := k.replica.reads.HasPassed()
	states := k.replica.applied.StatesToKeep()
	k.replica.applied.Look(func(l *ledger.Ledger) {
		if l.OldestKept() > 0 && current {
			k.replica.first.drop()
		}
	})
	if ahead := k.ahead.Load(); !current && ahead != nil && lastRecorded(*ahead) > lastRecorded(states) {
		states = *ahead
	}
	k.store.Keep(states)
	return states
}

func (k *keptStates) follow(ctx context.Context) {
	k.replica.applied.AfterEachBlock(ctx, func() { k.update() })
}

// prune first passes a barrier. After a crash the ledger may be some blocks
// behind, and not yet know of a state that this replica has said that it holds.
func (k *keptStates) prune(ctx context.Context) {
	var pruned []partstore.State
	for wait.For(ctx, k.replica.blockTime) {
		if slices.Equal(k.update(), pruned) || k.replica.barrier(ctx) != nil {
			continue
		}
		current := k.update()
		if done, err := k.store.Prune(ctx); done || err != nil {
			pruned = current
			if err != nil && ctx.Err() == nil {
				k.replica.log.Warn("cannot delete an old state", "error", err)
			}
		}
	}
}

// mend downloads from the peers whatever is lacking. The peers may be getting it too,
// as they are when a new state reaches the leader, and the download asks until they have.
func (k *keptStates) mend(ctx context.Context) {
	for wait.For(ctx, k.replica.blockTime/8) {
		if ids := k.store.Lacking(); len(ids) > 0 {
			k.fetch(ctx, ids)
		}
	}
}

// fetch downloads some parts into the store. It returns early once none of them is wanted any more, or some other part is.
func (k *keptStates) fetch(ctx context.Context, ids []parts.ID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.For(ctx, k.replica.blockTime/8) {
			if now := k.store.Lacking(); len(now) == 0 || !isSubset(now, ids) {
				return
			}
		}
	}()
	// It fails only when ctx ends.
	_ = k.parts.Parts(ctx, ids, func(id parts.ID, data []byte) error {
		_ = k.store.Put(id, data) // The part has been checked, so it is refused only if it is no longer lacking.
		return nil
	})
}

// save is the only job that writes parts to the disk, and nothing that a seat needs waits for it.
func (k *keptStates) save(ctx context.Context) {
	for ctx.Err() == nil {
		if err := k.store.Save(ctx); err != nil && ctx.Err() == nil {
			k.replica.log.Warn("cannot store a part of a state, and will try again", "error", err)
			wait.For(ctx, min(peerPatience, 4*k.replica.blockTime))
			continue
		}
		select {
		case <-k.store.ToSave():
		case <-ctx.Done():
		}
	}
}

func isSubset(some, all []parts.ID) bool {
	known := make(map[parts.ID]bool, len(all))
	for _, id := range all {
		known[id] = true
	}
	return !slices.ContainsFunc(some, func(id parts.ID) bool { return !known[id] })
}

// catchUp lets the boot gate open once the recorded state is on the disk.
// This replica may have been one of the majority that held it, and cannot know
// from its own ledger, which may be old or empty. So it asks the peers.
//
// It gives up on parts that a majority of the peers lacks too. Only a validator
// can supply those, and waiting for one would keep it out of the ledger for nothing.
func (k *keptStates) catchUp(ctx context.Context) {
	defer k.replica.member.Release()
	obtainable := func(id parts.ID) bool { return k.parts.Lacking(id) <= len(k.peers)/2 }
	for left, since := 0, time.Now(); len(k.peers) > 0 && ctx.Err() == nil; wait.For(ctx, bootPause) {
		if !k.learnFromPeers(ctx) {
			continue
		}
		switch lacking := k.store.Unsaved(); {
		case len(lacking) == 0:
			return
		case len(lacking) != left || slices.ContainsFunc(lacking, obtainable):
			if len(lacking) > left {
				k.replica.log.Info("fetching the recorded state from the peers", "parts", len(lacking))
			}
			left, since = len(lacking), time.Now()
		case time.Since(since) > lackPatience:
			k.replica.log.Warn("the peers lack parts of the recorded state too, so a validator must upload them", "parts", len(lacking))
			return
		}
	}
}

// learnFromPeers has the store keep the newest states that any of a majority of
// the peers keeps. It reports false if too few answer. The gate needs as many.
func (k *keptStates) learnFromPeers(ctx context.Context) bool {
	var newest []partstore.State
	heard := 0
	for answer := range k.askPeers(ctx) {
		var states []partstore.State
		for _, h := range answer {
			state := partstore.State{Epoch: h.Epoch, Recorded: h.Recorded}
			if state.Root.UnmarshalText([]byte(h.Root)) == nil {
				states = append(states, state)
			}
		}
		if lastRecorded(states) > lastRecorded(newest) {
			newest = states
		}
		heard++
		if heard > len(k.peers)/2 {
			k.ahead.Store(&newest)
			k.update()
			return true
		}
	}
	return false
}

func lastRecorded(states []partstore.State) (epoch uint64) {
	for _, state := range states {
		if state.Recorded {
			epoch = state.Epoch
		}
	}
	return epoch
}

// describe is what the store holds, in the schema's form.
func (k *keptStates) describe() (states []*api.KeptState) {
	for _, h := range k.store.Holdings() {
		states = append(states, &api.KeptState{Epoch: h.Epoch, Root: h.Root.String(), Recorded: h.Recorded, Lacking: uint32(len(h.Unsaved))})
	}
	return states
}

// askPeers yields the kept states of each peer that answers, as the answers come.
func (k *keptStates) askPeers(ctx context.Context) iter.Seq[[]*api.KeptState] {
	return func(yield func([]*api.KeptState) bool) {
		ctx, cancel := context.WithTimeout(ctx, peerPatience)
		defer cancel()
		answers := make(chan *api.KeptStatesResponse, len(k.peers))
		for _, peer := range k.peers {
			go func() {
				answer, _ := peer.KeptStates(ctx, &api.KeptStatesRequest{}) // consensus logs a peer that cannot be reached
				answers <- answer
			}()
		}
		for range k.peers {
			if answer := <-answers; answer != nil && !yield(answer.States) {
				return
			}
		}
	}
}

// heldByMajority is the newest epoch whose state a majority of the replicas had
// on disk a moment ago, or 0. It is known only to the leader, and only until it is recorded.
func (k *keptStates) heldByMajority() uint64 { return k.held.Load() }

func (k *keptStates) poll(ctx context.Context) {
	for wait.For(ctx, k.replica.blockTime/2) {
		held, answered := uint64(0), true
		view, _ := k.replica.member.View()
		if states := k.update(); view.Leading && len(states) > 0 && states[len(states)-1].Epoch > lastRecorded(states) {
			held, answered = k.askWhoHolds(ctx)
		}
		k.replica.member.SetFetching(view.Term, answered)
		k.held.Store(held)
	}
}

// askWhoHolds returns as soon as it has counted a majority for a state that is
// not yet recorded, so a peer that hangs delays nothing. It also says whether a majority answered at all.
func (k *keptStates) askWhoHolds(ctx context.Context) (held uint64, answered bool) {
	heard := [][]*api.KeptState{k.describe()}
	for answer := range k.askPeers(ctx) {
		heard = append(heard, answer)
		if newestHeld(heard, k.replica.replicas) > 0 {
			break
		}
	}
	return newestHeld(heard, k.replica.replicas), len(heard) > k.replica.replicas/2
}

// newestHeld is the newest state that the first replica lists as not yet
// recorded, and of which a majority of all the replicas lacks nothing. It is 0 if there is none.
func newestHeld(heard [][]*api.KeptState, replicas int) uint64 {
	for _, state := range slices.Backward(heard[0]) {
		holders := 0
		for _, states := range heard {
			if slices.ContainsFunc(states, func(h *api.KeptState) bool { return h.Root == state.Root && h.Lacking == 0 }) {
				holders++
			}
		}
		if !state.Recorded && holders > replicas/2 {
			return state.Epoch
		}
	}
	return 0
}
