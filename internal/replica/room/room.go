// Package room watches the free space of the replicas' disks, and refuses users' moves before a full disk can stop a game.
//
// Every replica stores every block, so what matters is not the disk of the replica that takes a move. The ledger goes on while a
// majority runs. So users' moves are refused when some running replica is short of room, and those that have room are no majority
// without it. One small disk then stops nobody, unless two other replicas are down.
// Free withdrawals have room of their own. Long before that users are rationed (ration.go), so they cannot fill a disk of the advised size.
package room

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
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
	// workingRoom is for a snapshot and a state that are being written, the log, and the moves that were taken before the refusals began.
	workingRoom = 3e9
	// leastWorkingRoom is what even a tiny chain needs. The log takes its room 35 MB at a time, and the index may hold back 128 MiB.
	leastWorkingRoom = 256e6
	// exoduses is the room for free withdrawals. It is more than one, since an account gets another every period.
	exoduses = 8
)

// ErrShort is the refusal. The same move may be sent again.
var ErrShort = errors.New("the replicas' disks are nearly full, so the ledger cannot take this move until they have room")

// Guard is one replica's view of all the disks. Its exported fields are set before its first use.
type Guard struct {
	Disk     vfs.FS
	Dir      string
	Replicas int
	Height   func() uint64 // It gives this replica's last block, and is needed only if there are peers or stored buckets.
	Log      *slog.Logger
	// Compaction, if set, is how many bytes the index may write before it deletes any. That grows with the index.
	Compaction func() uint64
	// Held, if set, is how many bytes the archive takes now. It may be slow, and is asked once a minute.
	Held func() uint64

	inForce atomic.Pointer[Needs]
	own     atomic.Pointer[measure]
	ledger  atomic.Uint32 // the state that the majority can count on

	mu     sync.Mutex
	states map[int]state // of this replica at 0, and then of the peers
	// tight is like states, but calls a disk short as soon as it is tight. If the majority needs such a disk, it is rationing.
	tight     map[int]state
	rationing bool
	buckets   buckets
	// free has the free move that each sender has been allowed in this stretch of blocks.
	free    map[chain.Key]allowed
	stretch uint64
}

type state uint8

const (
	silent state = iota // The replica is down or cut off, or its disk hangs.
	roomy
	short // There is room only for games and free withdrawals.
	full  // There is room only for games.
)

// reserve is the room below which a disk is short, or full. A small disk gives a fortieth
// of itself to the games, if a replica can work in that, and as much to free withdrawals.
func (g *Guard) reserve(m *measure, s state) float64 {
	size := float64(m.TotalBytes)
	share := max(size/40, min(leastWorkingRoom, size/4))
	if s == full {
		return m.compaction + min(g.needs().ForGames+workingRoom, share)
	}
	return m.compaction + min(g.needs().ForGames+workingRoom+exoduses*g.needs().ForExodus, share+size/40)
}

// Check returns ErrShort if there is no room for a move. There always is for those of a game or the council, and for those that
// a seat needs to play: its free rekey, a stake of a bond or of what it lacks of one, and the money for that. Nobody can make many of those.
func (g *Guard) Check(l *ledger.Ledger, e chain.Entry) error {
	fits := !g.Refusing() || e.Move.Kind().Game()
	free := func() bool { estimate, _ := l.Estimate(e); return estimate.Free && g.onlyOne(l, e) }
	switch m := e.Move.(type) {
	case chain.Pay:
		fits = fits || topsUp(l, e, m)
	case chain.Stake:
		fits = fits || m.Amount >= l.Constants().Bond || completesBond(l, e.Sender, m.Amount) && g.onlyOne(l, e)
	case chain.Rekey:
		fits = fits || free()
	case chain.Withdraw:
		fits = fits || state(g.ledger.Load()) == short && e.Tip == 0 && len(m.Quotes) == 0 && free()
	}
	if !fits {
		return ErrShort
	}
	return nil
}

// completesBond reports whether a seat needs a stake to hold the bond in force, or the one that has been announced.
func completesBond(l *ledger.Ledger, owner chain.Key, amount uint64) bool {
	seat, seated := l.Seat(owner)
	held := stakeOf(l, seat)
	completes := func(t *chain.Terms) bool {
		return t != nil && held < t.Constants.Bond && amount >= t.Constants.Bond-held
	}
	return seated && (completes(l.Terms()) || completes(l.PendingTerms()))
}

// onlyOne reports whether a sender has lately been allowed no other free move that may yet be saved.
// Each of many would seem free until one was saved, and the rest would then pay.
func (g *Guard) onlyOne(l *ledger.Ledger, e chain.Entry) bool {
	const stretchBlocks = 32
	g.mu.Lock()
	defer g.mu.Unlock()
	if stretch := 1 + l.Height()/stretchBlocks; stretch != g.stretch {
		g.stretch, g.free = stretch, map[chain.Key]allowed{}
	}
	id, last := e.ID(l.ID()), g.free[e.Sender]
	if l.AppliedAt(last.id) > 0 || l.RecentlyUsed(e.Sender, last.reference) {
		last = allowed{}
	}
	same := id == last.id || !e.Reference.IsZero() && e.Reference == last.reference
	if !same && last.expiry > l.Height() {
		return false
	}
	g.free[e.Sender] = allowed{id, e.Reference, max(last.expiry, e.Expiry)}
	return true
}

// allowed is a move with all its tries, of which the ledger saves at most one.
type allowed struct {
	id        chain.MoveID
	reference chain.ReferenceHash
	expiry    uint64 // No try can be saved after this block.
}

// Refusing reports whether any move is refused.
func (g *Guard) Refusing() bool { return state(g.ledger.Load()) > roomy }

// RefusingWithdrawals reports whether even free withdrawals are.
func (g *Guard) RefusingWithdrawals() bool { return state(g.ledger.Load()) >= full }

// NearlyFull reports whether this replica's own disk is into its reserve.
func (g *Guard) NearlyFull() bool { return g.ownState() > roomy }

// OwnDiskFull reports whether this replica's own disk has room only for games.
func (g *Guard) OwnDiskFull() bool { return g.ownState() == full }

// ofMajority is the worst state among the best majority of some replicas, or among those that run, if they are fewer.
func ofMajority(states map[int]state, replicas int) state {
	running := slices.DeleteFunc(slices.Sorted(maps.Values(states)), func(s state) bool { return s == silent })
	if len(running) == 0 {
		return roomy
	}
	return running[min(replicas/2, len(running)-1)]
}

// rationReport follows the state in a replica's answer. Earlier releases neither send nor read it.
type rationReport struct {
	Tight   state
	Buckets buckets
}

func (g *Guard) ask(ctx context.Context, peers peerport.Peers, index int) {
	var s state // Both stay silent after an error, which package consensus logs.
	var report rationReport
	_ = peers.Get(ctx, peers.IDs[index], path, patience, func(from io.Reader) error {
		return errors.Join(binary.Read(from, binary.LittleEndian, &s), binary.Read(from, binary.LittleEndian, &report))
	})
	g.note(index+1, s, report.Tight)
	g.mergeBuckets(report.Buckets, g.Height()+1)
}

func (g *Guard) note(replica int, s, tight state) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.states[replica], g.tight[replica] = s, tight
	g.rationing = ofMajority(g.tight, g.Replicas) > roomy
	now := ofMajority(g.states, g.Replicas)
	switch before := state(g.ledger.Swap(uint32(now))); {
	case now > roomy && now != before:
		g.Log.Error("refusing users' moves, since the replicas' disks are nearly full; add room, or shorten the retention", "free_withdrawals_too", now == full)
	case now == roomy && before > roomy:
		g.Log.Info("taking users' moves again")
	}
}

// Run measures this disk, asks the peers about theirs, and stores the buckets, until ctx ends. Each has a goroutine, since any may hang.
func (g *Guard) Run(ctx context.Context, peers peerport.Peers) error {
	g.states, g.tight = map[int]state{}, map[int]state{}
	var tasks sync.WaitGroup
	tasks.Go(func() { g.storeBuckets(ctx) })
	for i := range peers.IDs {
		tasks.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, every) {
				g.ask(ctx, peers, i)
			}
		})
	}
	for warned, failing := false, false; ctx.Err() == nil; wait.For(ctx, every) {
		m, err := g.measureAll()
		warned = warned || g.warnIfTooSmall(&m)
		if err != nil && !failing {
			g.Log.Error("this disk cannot be measured, so it counts as full", "error", err)
		}
		failing = err != nil
		g.own.Store(&m)
		g.note(0, g.ownState(), g.ownTightness())
	}
	tasks.Wait()
	return nil
}

func (g *Guard) ownState() state { return g.stateOf(g.own.Load()) }

// Mount has the handler of the peers' port say how this disk stands.
func (g *Guard) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
		report := rationReport{g.ownTightness(), g.bucketsNow()}
		_ = binary.Write(w, binary.LittleEndian, g.ownState()) // The peer asks again.
		_ = binary.Write(w, binary.LittleEndian, report)
	})
}

// Scrape gives the metrics. A disk that cannot say has no size there, so that it does not pass for a full one.
func (g *Guard) Scrape(s *scrape.Readings) {
	s.Flag("disks_refusing", "1 while users' moves are refused, because the replicas' disks are nearly full.", g.Refusing())
	s.Flag("disks_rationing", "1 while users' moves beyond a burst are rationed, so that the replicas' disks last the retention.", g.Rationing())
	s.Gauge("disk_needed_bytes", "The room that disputes and rationed users can take within the retention, or 0 if that is forever.", g.needs().Needed)
	if m := g.own.Load(); m != nil && m.TotalBytes > 0 {
		s.Gauge("disk_free_bytes", "The room left on the disk that holds the blocks.", float64(m.AvailBytes))
		s.Gauge("disk_size_bytes", "The size of that disk.", float64(m.TotalBytes))
		s.Gauge("disk_reserve_bytes", "The room that is kept there for games and free withdrawals.", g.reserve(m, short))
		s.Gauge("disk_usable_bytes", "What the archive holds, and the room left there beside that reserve.", g.usable(m))
		s.Gauge("disk_ration_bytes", "The room beside that reserve below which users are rationed.", g.tightBelow(m))
	}
}
