// Package room watches the free space of the replicas' disks, and refuses users' moves before a full disk can stop a game.
//
// Every replica stores every block, so what matters is not the disk of the replica that takes a move. The ledger goes on while a
// majority runs. So users' moves are refused when some running replica is short of room, and those that have room are no majority
// without it. One small disk then stops nobody, unless two other replicas are down.
package room

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	path     = "/room/1"
	every    = 2 * time.Second
	patience = 10 * time.Second
	// workingRoom is for a snapshot, a state and a compaction that are being written, the log, and the moves that were taken before the refusals began.
	workingRoom = 3e9
)

// ErrShort is the refusal. The same move may be sent again.
var ErrShort = errors.New("the replicas' disks are nearly full, so the ledger takes no user's move until they have room")

// Guard is one replica's view of all the disks. Its exported fields are set before its first use.
type Guard struct {
	Disk     vfs.FS
	Dir      string
	ForGames float64 // The games and the payouts can take so many bytes once users have stopped.
	Replicas int
	Needed   float64 // Full blocks can take so many bytes within the retention. It is 0 if that has no end.
	Log      *slog.Logger

	own      atomic.Pointer[measure]
	refusing atomic.Bool

	mu     sync.Mutex
	states map[int]state // of this replica at 0, and then of the peers
}

type measure struct {
	vfs.DiskUsage // It is zero if the disk cannot say, which then counts as having room.
	at            time.Time
}

type state uint8

const (
	silent state = iota // The replica is down or cut off, or its disk hangs.
	roomy
	short
)

// reserve is the room that users may not take. A small disk gives no more than a twentieth of itself.
func (g *Guard) reserve(m *measure) float64 {
	return min(g.ForGames+workingRoom, float64(m.TotalBytes)/20)
}

// Check is for a guard that is refusing. It returns ErrShort, but not for the moves of a game, nor for the two that a seat needs to play:
// its free rekey, and a stake of at least a bond. Nobody can make many of those.
func Check(l *ledger.Ledger, e chain.Entry) error {
	needed := e.Move.Kind().Game()
	switch m := e.Move.(type) {
	case chain.Stake:
		needed = m.Amount >= l.Constants().Bond
	case chain.Rekey:
		estimate, _ := l.Estimate(e)
		needed = estimate.Free
	}
	if !needed {
		return ErrShort
	}
	return nil
}

// Refusing reports whether users' moves are refused.
func (g *Guard) Refusing() bool { return g.refusing.Load() }

func (g *Guard) note(replica int, s state) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.states[replica] = s
	count := map[state]int{}
	for _, s := range g.states {
		count[s]++
	}
	switch refusing := count[short] > 0 && count[roomy] <= g.Replicas/2; {
	case g.refusing.Swap(refusing) == refusing:
	case refusing:
		g.Log.Error("refusing users' moves, since the replicas' disks are nearly full; add room, or shorten the retention", "short", count[short], "with_room", count[roomy])
	default:
		g.Log.Info("taking users' moves again")
	}
}

// Run measures this disk and asks the peers about theirs, until ctx ends. Each has a goroutine, since any may hang.
func (g *Guard) Run(ctx context.Context, peers peerport.Peers) error {
	g.states = map[int]state{}
	var asking sync.WaitGroup
	for i, peer := range peers.IDs {
		asking.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, every) {
				var s state // It stays silent after an error, which package consensus logs.
				_ = peers.Get(ctx, peer, path, patience, func(from io.Reader) error { return binary.Read(from, binary.LittleEndian, &s) })
				g.note(i+1, s)
			}
		})
	}
	for warned := false; ctx.Err() == nil; wait.For(ctx, every) {
		usage, err := g.Disk.GetDiskUsage(g.Dir)
		if err == nil && !warned && float64(usage.TotalBytes) < g.Needed {
			warned = true
			g.Log.Warn("full blocks could fill this disk within the retention, and users' moves would then be refused", "disk_gb", usage.TotalBytes/1e9, "needed_gb", math.Ceil(g.Needed/1e9))
		}
		g.own.Store(&measure{usage, time.Now()})
		g.note(0, g.ownState())
	}
	asking.Wait()
	return nil
}

func (g *Guard) ownState() state {
	switch m := g.own.Load(); {
	case m == nil || time.Since(m.at) > patience:
		return silent
	case float64(m.AvailBytes) < g.reserve(m):
		return short
	}
	return roomy
}

// Mount has the handler of the peers' port say how this disk stands.
func (g *Guard) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
		_ = binary.Write(w, binary.LittleEndian, g.ownState()) // The peer asks again.
	})
}

// Scrape gives the metrics. A disk that cannot say has no size there, so that it does not pass for a full one.
func (g *Guard) Scrape(s *scrape.Readings) {
	s.Flag("disks_refusing", "1 while users' moves are refused, because the replicas' disks are nearly full.", g.Refusing())
	s.Gauge("disk_needed_bytes", "The size that full blocks can reach within the retention, or 0 if that is forever.", g.Needed)
	if m := g.own.Load(); m != nil && m.TotalBytes > 0 {
		s.Gauge("disk_free_bytes", "The room left on the disk that holds the data directory.", float64(m.AvailBytes))
		s.Gauge("disk_size_bytes", "The size of that disk.", float64(m.TotalBytes))
		s.Gauge("disk_reserve_bytes", "The room that is kept there for games.", g.reserve(m))
	}
}
