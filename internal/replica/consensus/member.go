package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Member is one replica of the log. Its methods are safe for concurrent use.
//
// The core makes every decision, under mu, on the goroutine that brings it an
// input. What it decides is carried out elsewhere: runWrites alone writes to the
// store, runJobs alone changes the state machine, and the transport has two
// goroutines that send to each peer.
type Member struct {
	id        ID
	logger    *slog.Logger
	tickEvery time.Duration
	listener  net.Listener
	handler   http.Handler
	tunnel    func(context.Context, *net.TCPConn)
	transport *transport
	store     *store
	watchdog  *storage.Watchdog
	applier   applier
	writes    *queue[write]
	jobs      *queue[job]
	// importing is held by an import, and shared by exports.
	importing sync.RWMutex
	// life ends when the member fails or is told to stop, with the reason.
	life context.Context
	stop context.CancelCauseFunc
	// disk ends when the log's disk fails, with the reason.
	disk     context.Context
	loseDisk context.CancelCauseFunc

	// mu guards the core. Nothing waits for a disk or a socket while holding it.
	mu   sync.Mutex
	core *core
	seen progress
	// viewChanged is closed and replaced when seen.view changes, and
	// progressed when any of seen does.
	viewChanged, progressed chan struct{}
}

// progress is all that a caller can be waiting for.
type progress struct {
	view  View
	done  Position
	freed uint64
}

// MinElectionTimeout is the least [Config.ElectionTimeout].
const MinElectionTimeout = electionTicks * time.Millisecond

// Open reads a replica's log. Nothing else happens until [Member.Run], which
// must be called, since it is what closes the log and the listener again.
func Open(cfg Config, machine StateMachine) (*Member, error) {
	id := ID(cfg.Credentials.Place)
	peers := maps.Clone(cfg.Peers)
	delete(peers, id)
	timeout := cmp.Or(cfg.ElectionTimeout, DefaultElectionTimeout)
	if timeout < MinElectionTimeout {
		return nil, fmt.Errorf("an election timeout of %v is less than %v", timeout, MinElectionTimeout)
	}
	n := &Member{
		id: id, logger: cmp.Or(cfg.Logger, slog.Default()), tickEvery: timeout / electionTicks,
		listener: cfg.Listener, handler: cfg.Handler, tunnel: cfg.Tunnel, watchdog: cmp.Or(cfg.Watchdog, new(storage.Watchdog)),
		applier: applier{machine: machine, at: machine.Saved()},
		writes:  newQueue[write](), jobs: newQueue[job](),
		viewChanged: make(chan struct{}), progressed: make(chan struct{}),
	}
	n.life, n.stop = context.WithCancelCause(context.Background())
	n.disk, n.loseDisk = context.WithCancelCause(context.Background())
	n.transport = newTransport(cfg.Credentials, peers, timeout, n.logger)
	n.transport.meet = n.meet
	store, log, err := openStore(cmp.Or[vfs.FS](cfg.FS, vfs.Default), cfg.Dir, n.logger, n.diskFailed)
	if err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", cfg.Dir, err)
	}
	n.store = store
	n.core = newCore(coreConfig{
		id: id, peers: slices.Sorted(maps.Keys(peers)), nonce: nonce(rand.Uint64()),
		retain: cmp.Or(cfg.RetainEntries, DefaultRetainEntries), logger: n.logger, acceptLossAfter: cfg.AcceptLossAfter,
		held: cfg.Held && len(peers) > 0, own: cfg.Credentials.Certificate, authority: cfg.Credentials.Authority,
	}, log, n.applier.at)
	return n, nil
}

// Run takes part in the ledger until ctx ends, and then returns nil. It
// returns an error if the disk or the state machine fails, having acknowledged
// nothing that was not stored. The machine is not called after it returns.
func (n *Member) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { n.stop(ErrStopped) })()
	closed := make(chan error, 1)
	go func() {
		n.runWrites()
		closed <- n.store.close()
	}()
	var running sync.WaitGroup
	running.Go(n.runClock)
	running.Go(n.runJobs)
	n.step(func(*core) {})
	if err := n.transport.run(n.life, n.listener, handlers{letter: n.hear, state: n.serveState, tunnel: n.serveTunnel, http: n.handler}); err != nil {
		n.stop(err)
	}
	running.Wait()
	n.mu.Lock()
	n.publish(progress{view: View{Term: n.seen.view.Term}})
	n.mu.Unlock()

	closing := n.awaitClose(closed)
	if err := context.Cause(n.life); !errors.Is(err, ErrStopped) {
		return err
	}
	return closing
}

// awaitClose waits for a slow disk, but not long for one that has failed:
// Pebble retries a full disk for ever.
func (n *Member) awaitClose(closed <-chan error) error {
	const patience = 2 * time.Second
	select {
	case err := <-closed:
		return err
	case <-n.disk.Done():
	}
	select {
	case err := <-closed:
		return errors.Join(context.Cause(n.disk), err)
	case <-time.After(patience):
		return context.Cause(n.disk)
	}
}

func (n *Member) diskFailed(err error) {
	err = fmt.Errorf("storing the log: %w", err)
	n.stop(err)
	n.loseDisk(err)
}

// step gives the core one input and hands out the work that follows.
func (n *Member) step(input func(*core)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return
	}
	input(n.core)
	out := n.core.drain()
	if out.err != nil {
		n.stop(out.err)
		return
	}
	n.transport.follow(n.core.log.roster)
	for _, s := range out.sends {
		n.transport.send(s.to, letter{n.core.log.roster, s.m})
	}
	n.writes.put(out.writes...)
	n.jobs.put(out.jobs...)
	n.publish(progress{view: n.core.view(), done: n.core.done, freed: n.core.reads.freed})
}

func (n *Member) publish(now progress) {
	if now.view.Leader != n.seen.view.Leader && now.view.Leader != 0 {
		n.logger.Info("leader elected", "leader", now.view.Leader, "term", now.view.Term)
	}
	if now.view != n.seen.view {
		close(n.viewChanged)
		n.viewChanged = make(chan struct{})
	}
	if now != n.seen {
		close(n.progressed)
		n.seen, n.progressed = now, make(chan struct{})
	}
}

func (n *Member) hear(from place.Certificate, l letter) {
	n.step(func(c *core) { c.hear(from, l.roster, l.m) })
}

func (n *Member) meet(peer place.Certificate, told place.Roster) error {
	err := ErrStopped
	n.step(func(c *core) { err = c.meet(peer, told) })
	return err
}

// runClock counts ticks and never reads the time, so a wrong clock is harmless
// and a pause is just a slow tick.
func (n *Member) runClock() {
	const remindEvery = 5 * electionTicks
	ticker := time.NewTicker(n.tickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-n.life.Done():
			return
		case <-ticker.C:
		}
		n.step(func(c *core) {
			c.setHang(n.watchdog.Tick(stallTicks))
			c.tick()
			if c.gate != nil && c.now%remindEvery == 0 {
				n.logger.Warn("boot gate still shut", "why", c.waiting())
			}
		})
	}
}

// runWrites syncs together all the writes that arrived during the last sync.
func (n *Member) runWrites() {
	for {
		select {
		case <-n.life.Done():
			return
		case damage := <-n.store.damaged:
			if err := n.store.rewrite(damage); err != nil {
				n.diskFailed(err)
				return
			}
			continue
		case <-n.writes.filled:
		}
		writes := n.writes.take()
		if err := n.store.write(writes); err != nil {
			n.diskFailed(err)
			return
		}
		n.step(func(c *core) { c.stored(len(writes)) })
	}
}

func (n *Member) runJobs() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.jobs.filled:
		}
		for _, j := range n.jobs.take() {
			if n.life.Err() == nil {
				n.runJob(j)
			}
		}
	}
}

func (n *Member) runJob(j job) {
	if j.entry != nil {
		if err := n.applier.apply(j.entry); err != nil {
			n.stop(err)
			return
		}
		saved := n.applier.machine.Saved()
		n.step(func(c *core) { c.applied(j.entry, saved) })
		return
	}
	n.logger.Info("copying a peer's state", "peer", j.source)
	if err := n.importState(n.life, j.source); err != nil {
		n.logger.Warn("could not copy a peer's state", "peer", j.source, "error", err)
		wait.For(n.life, electionTicks*n.tickEvery/2)
	}
	saved := n.applier.machine.Saved()
	n.step(func(c *core) { c.imported(saved) })
}

// Scrub reads the log as a boot would. Nothing else reads it while the member
// runs, so without this a majority of the logs could be damaged one by one,
// unnoticed until a power cut. A log that fails is written again from memory.
func (n *Member) Scrub() { n.store.check() }

// Release lets the gate open; see [Config.Held].
func (n *Member) Release() {
	n.step(func(c *core) {
		if c.held {
			c.held = false
			c.probeAll()
		}
	})
}

// ID is the replica that the credentials name.
func (n *Member) ID() ID { return n.id }

// Client carries requests to the [Config.Handler] of the peer whose [ID.URL]
// they are addressed to, over HTTP/2.
func (n *Member) Client() *http.Client { return n.transport.client }

// Dial is [Member.Client] for a replica that cannot open its member yet, and so has no roster.
// It also lists the other replicas.
func Dial(credentials place.Credentials, peers map[ID]string) (*http.Client, []ID) {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(peers)), func(peer ID) bool { return peer == ID(credentials.Place) })
	return newTransport(credentials, peers, DefaultElectionTimeout, slog.Default()).client, others
}

// View returns the current view, and a channel that is closed when it changes.
func (n *Member) View() (View, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.seen.view, n.viewChanged
}

// Status describes the replica as it stands.
func (n *Member) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.core.status()
	s.View, s.Damage = n.seen.view, n.store.damage.Load()
	for i, peer := range s.Peers {
		s.Peers[i].Connected = n.transport.connected(peer.ID)
	}
	return s
}

// Propose adds data to the log, if this replica is still [View.Leading] in the
// given term. It returns nil once the entry is committed and applied here.
//
// After [ErrNotLeader] or [ErrTooLarge] the entry will never be applied. After
// any other error it still may be. A leader that has lost its quorum steps
// down within two election timeouts, so ctx needs no deadline.
func (n *Member) Propose(ctx context.Context, term uint64, data []byte) error {
	at, err := Position{}, ErrStopped
	n.step(func(c *core) { at, err = c.propose(term, data) })
	if err != nil {
		return err
	}
	return n.await(ctx, func(p progress) (bool, error) {
		if p.done.Term == term && p.done.Index >= at.Index {
			return true, nil
		}
		return !p.view.Leading || p.view.Term != term, ErrDeposed
	})
}

// Barrier returns once the state machine has applied every entry that was
// committed anywhere before the call. Concurrent calls share one round of
// messages. It fails at once behind the gate, and otherwise waits for a leader
// with a quorum for as long as ctx allows.
func (n *Member) Barrier(ctx context.Context) error {
	ticket, err := uint64(0), ErrStopped
	n.step(func(c *core) { ticket, err = c.read() })
	if err != nil {
		return err
	}
	return n.await(ctx, func(p progress) (bool, error) { return p.freed >= ticket, nil })
}

// await waits until check says that the wait is over, and how it ended.
func (n *Member) await(ctx context.Context, check func(progress) (over bool, err error)) error {
	for {
		n.mu.Lock()
		seen, progressed := n.seen, n.progressed
		n.mu.Unlock()
		if over, err := check(seen); over {
			return err
		}
		select {
		case <-progressed:
		case <-n.life.Done():
			return ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
