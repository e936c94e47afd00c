// Package supply sees to it that a replica holds the parts that a validator needs, and serves them.
//
// Those are the recorded states, the inboxes since, and the terms and epoch headers that lead from one to the other. They come from the
// replica's own ledger and archive, from seats that upload them, and from its peers. Package partstore holds them.
package supply

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/heads"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Config is what the service reads from.
type Config struct {
	Chain     chain.ID
	Manifest  []byte
	BlockTime time.Duration
	Replicas  int

	Applied    *applied.Chain
	Genesis    datadir.Genesis
	Heads      *heads.Tracker
	Downloader *partclient.Downloader // from the peers
	Log        *slog.Logger

	ShortOfRoom    func() bool // It reports whether this replica's own disk is into its reserve.
	OlderElsewhere func() bool // It reports whether some peer may keep older blocks.
}

// Service is used by calling Load, Join and Run in that order. After Join it is safe for concurrent use.
type Service struct {
	Config
	member *consensus.Member
	reads  *barrier.Reader
	peers  []api.PartsClient

	store   *partstore.Store
	loading *loadingStore // It is the same store.
	old     *partstore.Old
	uploads chan upload
	held    atomic.Uint64 // see HeldByMajority

	ownRolls, headRolls atomic.Bool // See rolls.

	// ahead lists the states that the peers kept when this replica started. The store keeps
	// those instead, until this replica's ledger has recorded as new a state, or has passed a barrier.
	// They are not trusted further, since a peer's disk may be from before an accepted loss.
	ahead    atomic.Pointer[[]partstore.State]
	updating wait.Lock // so that an older list cannot overtake a newer one

	first        firstState
	past         past
	copies       partstore.Copies
	epochHeaders wait.Latest[[]parts.EpochHeader] // These lead back from the leader's head to its recorded epoch.
}

// Load begins to read the stored states. Unless it fails, call Stop.
func (s *Service) Load(ctx context.Context, disk vfs.FS, dataDir string, g *genesis.Genesis) (err error) {
	if s.old, err = partstore.OpenOld(disk, filepath.Join(dataDir, datadir.Floor)); err != nil {
		s.Log.Warn("cannot list the old states, so it fetches them again", "error", err)
	}
	s.loading, err = loadStates(ctx, disk, filepath.Join(dataDir, datadir.States), s.Log)
	if err != nil {
		return err
	}
	s.store, s.uploads, s.past.start = s.loading.Store, make(chan upload, uploadsQueued), g.Start
	if s.Applied.Ledger.OldestKept() > 0 {
		return nil
	}
	// A genesis that contradicts itself stops no start, since the ledger's own money does not depend on the first state.
	if err := s.first.make(g); err != nil {
		s.Log.Warn("cannot make the first state", "error", err)
	}
	return nil
}

// Join takes a member that is held, and does not run yet. Run releases it once the recorded state is on the disk.
func (s *Service) Join(member *consensus.Member, reads *barrier.Reader) {
	s.member, s.reads = member, reads
	peers := member.Peers()
	for _, id := range peers.IDs {
		s.peers = append(s.peers, api.NewPartsClient(peers.Client, id.URL(), connect.WithReadMaxBytes(2*partclient.MaxPacked)))
	}
	s.update() // A peer may ask before Run has begun.
}

// Run fetches, stores and prunes parts until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{s.keepStates, s.keepOldStates, s.keepInboxes, s.keepPast, s.keepWanting} {
		tasks.Go(func() error { return task(ctx) })
	}
	for range uploadWriters {
		tasks.Go(func() error { return s.storeUploads(ctx) })
	}
	return tasks.Wait()
}

// Stop returns once the stored states are no longer being read.
func (s *Service) Stop() { s.loading.stop() }

// Store holds the recorded states.
func (s *Service) Store() *partstore.Store { return s.store }
