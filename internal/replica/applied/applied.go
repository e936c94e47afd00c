// Package applied holds the chain as far as a replica has applied it: the ledger in memory, and its blocks in the archive.
//
// Consensus gives a [Chain] each committed block. The chain executes and archives it, takes snapshots,
// prunes what is older than the retention, and moves to a peer's snapshot when the log has left it behind.
package applied

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A snapshot is taken once replaying the blocks since the last would cost more
// than writing a new one twice over. Both costs are counted in bytes. Load swells a
// snapshot with the ids of recent moves, so mostReplayCost keeps a restart from growing with that.
const (
	blockCost        = 64 << 10 // of replaying even an empty block
	leastReplayCost  = 16 << 20
	mostReplayCost   = 128 << 20
	alwaysWorthwhile = 1 << 60
)

// SyncInterval spaces the archive's syncs, which share a disk with the log's.
const SyncInterval = time.Second

// Chain is the ledger and its archive. It is the consensus.StateMachine, to which
// one goroutine applies the committed blocks. Any other may read it.
type Chain struct {
	Archive   *archive.Archive
	Blocks    *BlockCache
	log       *slog.Logger
	Retention Retention
	KeepFrom  uint64
	OpenedAt  time.Time
	Overlap   Overlap
	Place     uint64 // It is the replica's, or 0 if it has no peers.
	// Fetch returns once the archive holds a range of blocks. It is set before consensus starts.
	Fetch func(archive.Range) error
	// Runs returns the record of this history's runs, as far as it is known. It too is set before consensus starts.
	Runs func() api.Lineage
	// OnApply, if set, is told of each block and of the time that it took.
	OnApply func(*chain.Block, time.Duration)

	// The lock guards Ledger, Era and Outages, and is never held while waiting for the disk, or for work
	// that grows with the accounts or the inbox. So the ledger can be a block ahead of the archive, and of head.
	// Only a large block that awaits its commit holds it while waiting, and not for long; see ahead.go.
	wait.RWLock
	Ledger  *ledger.Ledger
	Era     uint64 // that of the ledger's newest block
	Outages uint64 // likewise; see consensus.Position
	// advancing is held from a change to the ledger until the archive has it.
	advancing   wait.Lock
	logPosition archive.LogPosition
	newest      chain.Header // This is the block at logPosition.

	// tentative is the block that has been executed ahead of its commit, or nil.
	tentative atomic.Pointer[tentative]

	// filling is held while the inboxes are filled from the archive, and guards unread.
	filling wait.Lock
	unread  map[uint64]uint64 // Each inbox that is still to be filled has all the messages before this block.

	// Committed is the block that is being applied, or else the last that came by the log.
	Committed wait.Latest[archive.LogPosition]

	// HoldBack, if it is set, is given the first block of the retention, and may name an earlier one to keep from.
	HoldBack func(first uint64) uint64
	// pruneLimit is the first block that must stay, whatever the retention. See AllowPruningBefore.
	pruneLimit atomic.Uint64

	Inboxes    partstore.Inboxes
	Head       wait.Latest[LastBlock]
	below      atomic.Pointer[floorEpoch]
	saved      atomic.Pointer[consensus.Position]
	replayCost atomic.Int64                    // of the blocks since the last snapshot
	Withheld   atomic.Uint64                   // This is withheldAfter, over the newest blocks.
	Absent     atomic.Pointer[[]chain.Account] // The last of those lists these seats in its roll.
}

// LastBlock is the last block applied and archived, and when by this replica's own clock.
type LastBlock struct {
	Height    uint64
	AppliedAt time.Time
	// restarted says that it was read from the disk at a start, so that appliedAt is only the time of that start.
	restarted bool
	// FromLog says that the log has had its entry, which alone has the rates that its leader stated.
	FromLog bool
	Rates   rates.Rates
}

// BlockAge is the time since a new block was applied. After a start it goes by the block's own
// time, or a replica that keeps restarting would hide that the ledger has stalled.
func (a *Chain) BlockAge() time.Duration {
	head, _ := a.Head.Get()
	age := time.Since(head.AppliedAt)
	if head.restarted && head.Height > 0 {
		a.Look(func(l *ledger.Ledger) { age = max(age, time.Since(time.UnixMilli(l.Head().Time))) })
	}
	return age
}

// Open brings a ledger at its genesis as far as the archive can take it:
// to its newest good snapshot, and through the good blocks that follow. If
// damage leaves it short, consensus treats it like any replica with an old disk.
func Open(ctx context.Context, l *ledger.Ledger, onDisk *archive.Archive, keep Retention, log *slog.Logger) (*Chain, error) {
	a := &Chain{Archive: onDisk, Blocks: newBlockCache(onDisk), log: log, Retention: keep, Ledger: l, OpenedAt: time.Now()}
	var err error
	a.logPosition, err = onDisk.Restore(a.restore)
	if err != nil {
		return nil, err
	}
	from := l.Height()
	onDisk.Expect(l.Head(), a.logPosition)
	err = onDisk.Replay(func(b *chain.Block, r archive.Positioned) error {
		if l.Height() > 0 && b.Parent != l.Head().Hash() {
			return archive.ErrOffChain
		}
		a.logPosition = r.LogPosition
		a.replayCost.Add(int64(blockCost + len(r.Encoded)))
		return cmp.Or(ctx.Err(), l.Apply(b))
	})
	if err != nil {
		return nil, fmt.Errorf("replaying the archive: %w", err)
	}
	a.Era, a.Outages, a.newest = a.logPosition.Era(), a.logPosition.Outages(), l.Head()
	a.AllowPruningBefore(onDisk.PrunedBefore())
	a.Prune()
	log.Info("read the disk", "floor", onDisk.Floor(), "height", l.Height(), "replayed", l.Height()-from)
	a.saved.Store(new(a.logPosition.Position))
	a.Head.Set(LastBlock{Height: a.logPosition.Height, AppliedAt: time.Now(), restarted: true})
	return a, nil
}

// restore moves the ledger to a snapshot, unless the archive has another block at its height.
func (a *Chain) restore(snapshot archive.Positioned) error {
	if err := ledger.CheckSnapshotVersion(snapshot.Encoded); err != nil {
		return err
	}
	if b, err := a.Archive.Block(snapshot.Height); err == nil && b.Header != ledger.SnapshotHead(snapshot.Encoded) {
		return fmt.Errorf("it is of another block %d than the archive's", snapshot.Height)
	}
	return a.Ledger.Restore(snapshot.Encoded)
}

// Proposal is a block as the log holds it. Each replica works out the outcome
// for itself, which spares the log megabytes of payouts.
func Proposal(b *chain.Block) []byte {
	return (&chain.Block{Header: b.Header, Entries: b.Entries}).Encode()
}

// Apply implements consensus.StateMachine.
func (a *Chain) Apply(at consensus.Position, data []byte) error {
	start := time.Now()
	going, data := rates.Cut(data)
	ended, err := a.execute(at, data)
	if err != nil {
		return err
	}
	b, opensRun := ended.Block, at.Outages() != a.logPosition.Outages()
	if err := a.keep(at, ended); err != nil {
		return fmt.Errorf("applying block %d: %w", b.Height, err)
	}
	// If a restore has come before this block, only having applied it shows a boot gate that the lost blocks are lost.
	if opensRun {
		if err := a.Sync(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
	}
	a.Head.Set(LastBlock{Height: b.Height, AppliedAt: time.Now(), FromLog: true, Rates: going})
	a.Look(func(l *ledger.Ledger) { a.Withheld.Store(withheldAfter(l.Constants(), b, a.Withheld.Load())) })
	a.Absent.Store(new(absentIn(b)))
	if a.OnApply != nil {
		a.OnApply(b, time.Since(start))
	}
	if c := b.Outcome.Confirmed; c != nil {
		a.log.Info("confirmed", "epoch", c.Epoch, "height", b.Height, "end", c.End)
	}
	if c := b.Outcome.Closed; c != nil {
		a.log.Info("closed", "epoch", c.Epoch, "height", b.Height, "messages", c.Messages, "withdrawals", c.Withdrawals)
	}
	return nil
}

// execute runs a committed block, unless that has been done ahead. If it succeeds, it leaves both locks held for keep.
func (a *Chain) execute(at consensus.Position, data []byte) (executed, error) {
	if ended, found := a.takeHeld(chain.EncodedHeader(data)); found {
		a.Committed.Set(archive.LogPosition{Height: ended.Block.Height, Position: at})
		return ended, nil
	}
	proposed, err := chain.DecodeBlock(data)
	if err != nil {
		return executed{}, fmt.Errorf("reading the block in entry %d of the log: %w", at.Index, err)
	}
	a.Committed.Set(archive.LogPosition{Height: proposed.Height, Position: at})
	a.lockToAdvance()
	ended, err := a.Ledger.Rehearse(proposed.Header, proposed.Entries)
	if err != nil {
		a.unlockBoth()
		return executed{}, fmt.Errorf("applying block %d: %w", proposed.Height, err)
	}
	return newExecuted(ended), nil
}

// keep makes an executed block final, archives it, and lets go of both locks.
func (a *Chain) keep(at consensus.Position, ended executed) error {
	defer a.advancing.Unlock()
	b := ended.Block
	ended.Keep()
	a.Era, a.Outages = at.Era(), at.Outages()
	// Whoever reads the ledger's standing can then fetch the inbox that it names.
	a.Inboxes.KeepFrom(a.Ledger.OldestKept())
	a.Inboxes.Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
	a.Unlock()

	encoded, packed := ended.forms()
	logPosition := archive.LogPosition{Height: b.Height, Position: at}
	if err := a.Archive.AppendPacked(b, logPosition, packed); err != nil {
		return err
	}
	a.Blocks.applied.add(b.Height, encoded)
	a.replayCost.Add(int64(blockCost + len(encoded)))
	a.logPosition, a.newest = logPosition, b.Header
	return nil
}

// Saved implements consensus.StateMachine.
func (a *Chain) Saved() consensus.Position { return *a.saved.Load() }

func (a *Chain) markSaved(at consensus.Position) {
	for {
		if old := a.saved.Load(); at.Index <= old.Index || a.saved.CompareAndSwap(old, &at) {
			return
		}
	}
}

// KeepSynced syncs the archive from time to time, so that no block waits for that.
func (a *Chain) KeepSynced(ctx context.Context) error {
	for wait.For(ctx, SyncInterval) {
		if err := a.Sync(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
	}
	return nil
}

func (a *Chain) Sync() error {
	a.advancing.Lock()
	at := a.logPosition.Position
	a.advancing.Unlock()
	if at == a.Saved() {
		return nil
	}
	if err := a.Archive.Sync(); err != nil {
		return err
	}
	a.markSaved(at)
	return nil
}

// KeepSnapshots bounds the time that a restart takes, and the room that the blocks take.
func (a *Chain) KeepSnapshots(ctx context.Context) error {
	worthwhile := int64(leastReplayCost)
	var due uint64 // It is 0 until a snapshot is worthwhile.
	a.AfterEachBlock(ctx, func() {
		a.Prune()
		cost, height := a.replayCost.Load(), a.Height()
		if cost < worthwhile {
			return
		}
		if due = cmp.Or(due, nextTurn(a.Place, height)); height < due && cost < alwaysWorthwhile {
			return
		}
		due = 0
		a.replayCost.Store(0)
		snapshot := a.Snapshot()
		if err := a.Archive.SaveSnapshot(snapshot); err != nil {
			a.log.Warn("could not save a snapshot, so a restart will take longer", "error", err)
		}
		worthwhile = min(max(leastReplayCost, 2*int64(len(snapshot.Encoded))), mostReplayCost)
	})
	return nil
}

// nextTurn is the first height from one on at which the replica in a place may take a snapshot. All replicas find one worthwhile
// after the same block. If they all wrote it then, no majority would be free to commit the next blocks promptly.
func nextTurn(place, height uint64) uint64 {
	const places, apart = 5, 2
	if place == 0 {
		return height
	}
	return height + (place*apart+places*apart-height%(places*apart))%(places*apart)
}

// AfterEachBlock calls do now, and whenever the head has moved, until ctx ends. No block waits for it.
func (a *Chain) AfterEachBlock(ctx context.Context, do func()) {
	_ = a.Head.Await(ctx, func(LastBlock) bool { // It fails only when ctx ends.
		do()
		return false
	})
}

// SnapshotSoon has a snapshot taken after the next block.
func (a *Chain) SnapshotSoon() { a.replayCost.Store(alwaysWorthwhile) }

// Snapshot is the ledger as it stands.
func (a *Chain) Snapshot() archive.Positioned {
	logPosition, frozen := a.freeze()
	return archive.Positioned{LogPosition: logPosition, Encoded: frozen.Snapshot()}
}

func (a *Chain) freeze() (archive.LogPosition, ledger.Frozen) {
	a.advancing.Lock()
	defer a.advancing.Unlock()
	a.Lock()
	defer a.Unlock()
	return a.logPosition, a.Ledger.Freeze()
}

// Height is the last block applied.
func (a *Chain) Height() uint64 {
	h, _ := a.Head.Get()
	return h.Height
}

// Reach waits until the block at a height is applied.
func (a *Chain) Reach(ctx context.Context, height uint64) error {
	if a.Height() >= height {
		return nil
	}
	return daemon.Aside(ctx, func() error { return a.Head.Await(ctx, func(h LastBlock) bool { return h.Height >= height }) })
}

// Look shows the ledger to a reader, and returns its height.
func (a *Chain) Look(reader func(*ledger.Ledger)) uint64 {
	a.RLock()
	defer a.RUnlock()
	reader(a.Ledger)
	return a.Ledger.Height()
}

// RecallRates gives a replica that has just started the rates of its newest block, from that block's entry in the log, if it has one.
func (a *Chain) RecallRates(entry []byte) {
	head, _ := a.Head.Get()
	head.Rates, _ = rates.Cut(entry)
	head.FromLog = entry != nil
	a.Head.Set(head)
}

// RecallWithheld has a replica that has just started count back to the last tick, or as far as a forecast needs to tell of a stopped clock.
func (a *Chain) RecallWithheld() {
	const lookBack = 32
	var c chain.Constants
	var withheld uint64
	head := a.Look(func(l *ledger.Ledger) { c = l.Constants() })
	for back := range min(head, lookBack) {
		b, err := a.Archive.Block(head - back)
		if err != nil || b.Tick {
			break
		}
		withheld = withheldAfter(c, b, withheld)
	}
	a.Withheld.Store(withheld)
}

// withheldAfter counts the blocks since the last tick that could have been one. One whose lane is full could not.
func withheldAfter(c chain.Constants, b *chain.Block, before uint64) uint64 {
	if b.Tick {
		return 0
	}
	var moves, bytes uint64
	for _, e := range b.Entries {
		if k := e.Move.Kind(); k.Game() && !k.Leaders() && !k.Amending() {
			moves, bytes = moves+1, bytes+uint64(chain.Size(e.Move))
		}
	}
	if c.LaneFull(moves, bytes) {
		return before
	}
	return before + 1
}

func absentIn(b *chain.Block) []chain.Account {
	if len(b.Entries) == 0 {
		return nil
	}
	roll, _ := b.Entries[0].Move.(chain.Roll)
	return roll.Absent
}
