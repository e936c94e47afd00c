// Package validator is the honest player. It executes each epoch while its messages
// arrive, backs and endorses the result, and answers whatever the ledger asks about it.
//
// It is an oracle of its own history. It has no copy of the game, gets no blocks, and
// does not know what it has sent. All that it is told is a head, which names the newest
// recorded state and the inboxes that follow it. So a crash, an empty disk and a lost
// message are all mended in the same way, and it can start from any head.
//
// It waits for nothing that one party could withhold. Whatever it fetches is a part,
// which it asks of every replica at once and checks against a root. Its disk only saves
// time (package cache), and it checks each answer as the ledger will.
//
// One loop (follow.go) reads each head (agenda.go), and decides which recorded state to work from (base.go), which epochs to
// execute (runs.go), and what to back (back.go). Beside it run the search for that state (state.go), the epochs' execution
// (execute.go) as their messages arrive (inbox.go), the answers (oracle.go), and the previews (preview.go).
// The status is worked out from the newest head whenever it is asked for (status.go).
package validator

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Options are all that a Validator is given. It reaches nothing outside its process
// but through Seat.Dial, Disk and Log.
type Options struct {
	Seat  seat.Config // Its Oracle, its Preview and its Log are the validator's own.
	Disk  cache.Disk
	Cores int          // There is at least one.
	Log   *slog.Logger // It must never block, as package daemon's does not.
	// Memory is the machine's, in bytes. With 0 no execution waits for any.
	Memory uint64
}

// Validator defends the true history with one seat. Its methods are safe for concurrent use.
type Validator struct {
	options   Options
	log       *slog.Logger
	started   time.Time
	process   uint64 // It is random.
	seat      *seat.Client
	downloads *partclient.Downloader
	cache     *cache.Cache
	replays   *history.Cache
	supply    audit.Supply

	held     wait.Latest[holdings] // Only the loop replaces it.
	doubts   chan *UnprovableError // It takes a failed answer to the loop, and has room for one.
	cores    chan struct{}         // It has a place for each move that may be worked out at once.
	answered atomic.Int64          // A move was last worked on this long after the start.

	previews wait.Latest[[]*preview] // They are newest first.
	keeping  sync.Mutex              // It is held while those are replaced.
	offers   offerQueue

	defences defence.List

	// These are for the status and the metrics.
	movesSent, partsSent, recoveredAt atomic.Uint64
	recoveryTime                      atomic.Int64 // It is 0 until it has been estimated.
}

// New returns a validator that has yet to run.
func New(o Options) *Validator {
	v := &Validator{
		options: o, log: o.Log, started: time.Now(), process: rand.Uint64(),
		doubts: make(chan *UnprovableError, 1), cores: make(chan struct{}, o.Cores),
	}
	v.replays = history.NewCache(v.Cores())
	o.Seat.Oracle, o.Seat.Preview, o.Seat.Log = v.answer, v.previewOffer, o.Log
	o.Seat.Misplaced = func(why error) { v.defences.Report(v.log, defence.Paths, why) }
	v.seat = seat.New(o.Seat)
	v.downloads = partclient.New(v.seat.Sources()...)
	v.cache = OpenCache(o.Disk, o.Seat.Chain, o.Log)
	return v
}

// Run validates until ctx ends, and then returns nil. It gives up only if going on could
// do harm: if it cannot read the chain's manifest, or prove a history that it computed afresh.
func (v *Validator) Run(ctx context.Context) error {
	defer v.cache.Flush()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()

	tasks.Go(func() { v.seat.Run(running) })
	tasks.Go(func() { v.narrate(running) })
	err := newFollower(running, v, &tasks).run()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// fetchManifest gets the constants and the program. The chain's id is their hash, so they
// are one more part, and a validator needs no genesis of its own.
func (v *Validator) fetchManifest(ctx context.Context) (manifest *genesis.Genesis, err error) {
	err = v.downloads.Parts(ctx, []parts.ID{parts.ManifestOf(v.options.Seat.Chain)}, func(_ parts.ID, text []byte) (err error) {
		manifest, err = genesis.ParseManifest(text)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fetching the chain's manifest: %w", err)
	}
	return manifest, nil
}

// Cores is how many it computes on.
func (v *Validator) Cores() int { return v.options.Cores }

func since(t time.Time) time.Duration { return round(time.Since(t)) }
