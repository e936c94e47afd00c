package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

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
// than writing a new one twice over. Both costs are counted in bytes.
const (
	blockCost        = 64 << 10 // of replaying even an empty block
	leastReplayCost  = 16 << 20
	alwaysWorthwhile = 1 << 60
)

// syncInterval spaces the archive's syncs, which share a disk with the log's.
const syncInterval = time.Second

// appliedChain is the ledger and its archive. It is the consensus.StateMachine, to which
// one goroutine applies the committed blocks. Any other may read it.
type appliedChain struct {
	archive   *archive.Archive
	blocks    *blockCache
	metrics   *metrics
	log       *slog.Logger
	retention Retention
	keepFrom  uint64
	// fetch returns once the archive holds a range of blocks. It is set before consensus starts.
	fetch func(archive.Range) error

	// mu guards the ledger, and is never held while waiting for the disk, or for work
	// that grows with the accounts or the inbox. So the ledger can be a block ahead of the archive, and of head.
	mu     sync.RWMutex
	ledger *ledger.Ledger
	era    uint64 // that of the ledger's newest block
	// advancing is held from a change to the ledger until the archive has it.
	advancing wait.Lock
	mark      archive.Mark

	// filling is held while the inboxes are filled from the archive, and guards unread.
	filling sync.Mutex
	unread  map[uint64]uint64 // Each inbox that is still to be filled has all the messages before this block.

	inboxes    partstore.Inboxes
	head       wait.Latest[lastBlock]
	below      atomic.Pointer[floorEpoch]
	saved      atomic.Pointer[consensus.Position]
	replayCost atomic.Int64                    // of the blocks since the last snapshot
	withheld   atomic.Uint64                   // This is withheldAfter, over the blocks that this process has applied.
	absent     atomic.Pointer[[]chain.Account] // The last of those lists these seats in its roll.
}

// lastBlock is the last block applied and archived, and when by this replica's own clock.
type lastBlock struct {
	height    uint64
	appliedAt time.Time
	// restarted says that it was read from the disk at a start, so that appliedAt is only the time of that start.
	restarted bool
	// fromLog says that the log has had its entry, which alone has the rates that its leader stated.
	fromLog bool
	rates   rates.Rates
}

// blockAge is the time since a new block was applied. After a start it goes by the block's own
// time, or a replica that keeps restarting would hide that the ledger has stalled.
func (a *appliedChain) blockAge() time.Duration {
	head, _ := a.head.Get()
	age := time.Since(head.appliedAt)
	if head.restarted && head.height > 0 {
		a.look(func(l *ledger.Ledger) { age = max(age, time.Since(time.UnixMilli(l.Head().Time))) })
	}
	return age
}

// openAppliedChain brings a ledger at its genesis as far as the archive can take it:
// to its newest good snapshot, and through the good blocks that follow. If
// damage leaves it short, consensus treats it like any replica with an old disk.
func openAppliedChain(ctx context.Context, l *ledger.Ledger, onDisk *archive.Archive, keep Retention, m *metrics, log *slog.Logger) (*appliedChain, error) {
	a := &appliedChain{archive: onDisk, blocks: newBlockCache(onDisk), metrics: m, log: log, retention: keep, ledger: l}
	var err error
	a.mark, err = onDisk.Restore(a.restore)
	if err != nil {
		return nil, err
	}
	from := l.Height()
	onDisk.Expect(l.Head(), a.mark)
	err = onDisk.Replay(func(b *chain.Block, r archive.Marked) error {
		if l.Height() > 0 && b.Parent != l.Head().Hash() {
			return archive.ErrOffChain
		}
		a.mark = r.Mark
		a.replayCost.Add(int64(blockCost + len(r.Encoded)))
		return cmp.Or(ctx.Err(), l.Apply(b))
	})
	if err != nil {
		return nil, fmt.Errorf("replaying the archive: %w", err)
	}
	a.era = a.mark.Era()
	a.prune()
	log.Info("read the disk", "floor", onDisk.Floor(), "height", l.Height(), "replayed", l.Height()-from)
	a.saved.Store(new(a.mark.Position))
	a.head.Set(lastBlock{height: a.mark.Height, appliedAt: time.Now(), restarted: true})
	return a, nil
}

// restore moves the ledger to a snapshot, unless the archive has another block at its height.
func (a *appliedChain) restore(snapshot archive.Marked) error {
	if err := ledger.CheckSnapshotVersion(snapshot.Encoded); err != nil {
		return err
	}
	if b, err := a.archive.Block(snapshot.Height); err == nil && b.Header != ledger.SnapshotHead(snapshot.Encoded) {
		return fmt.Errorf("it is of another block %d than the archive's", snapshot.Height)
	}
	return a.ledger.Restore(snapshot.Encoded)
}

// proposal is a block as the log holds it. Each replica works out the outcome
// for itself, which spares the log megabytes of payouts.
func proposal(b *chain.Block) []byte {
	return (&chain.Block{Header: b.Header, Entries: b.Entries}).Encode()
}

// Apply implements consensus.StateMachine.
func (a *appliedChain) Apply(at consensus.Position, data []byte) error {
	start := time.Now()
	going, data := rates.Cut(data)
	proposed, err := chain.DecodeBlock(data)
	if err != nil {
		return fmt.Errorf("reading the block in entry %d of the log: %w", at.Index, err)
	}
	b, err := a.execute(at, proposed)
	if err != nil {
		return fmt.Errorf("applying block %d: %w", proposed.Height, err)
	}
	a.head.Set(lastBlock{height: b.Height, appliedAt: time.Now(), fromLog: true, rates: going})
	a.withheld.Store(withheldAfter(b, a.withheld.Load()))
	a.absent.Store(new(absentIn(b)))
	a.metrics.applied(b, time.Since(start))
	if c := b.Outcome.Confirmed; c != nil {
		a.log.Info("confirmed", "epoch", c.Epoch, "height", b.Height, "end", c.End)
	}
	if c := b.Outcome.Closed; c != nil {
		a.log.Info("closed", "epoch", c.Epoch, "height", b.Height, "messages", c.Messages, "withdrawals", c.Withdrawals)
	}
	return nil
}

func (a *appliedChain) execute(at consensus.Position, proposed *chain.Block) (*chain.Block, error) {
	a.advancing.Lock()
	defer a.advancing.Unlock()
	a.mu.Lock()
	b, err := a.ledger.Execute(proposed.Header, proposed.Entries)
	if err == nil {
		a.era = at.Era()
		// Whoever reads the ledger's standing can then fetch the inbox that it names.
		a.inboxes.KeepFrom(a.ledger.OldestKept())
		a.inboxes.Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
	}
	a.mu.Unlock()
	if err != nil {
		return nil, err
	}
	encoded, mark := b.Encode(), archive.Mark{Height: b.Height, Position: at}
	if err := a.archive.Append(b, archive.Marked{Mark: mark, Encoded: encoded}); err != nil {
		return nil, err
	}
	a.blocks.applied.add(b.Height, encoded)
	a.replayCost.Add(int64(blockCost + len(encoded)))
	a.mark = mark
	return b, nil
}

// Saved implements consensus.StateMachine.
func (a *appliedChain) Saved() consensus.Position { return *a.saved.Load() }

func (a *appliedChain) markSaved(at consensus.Position) {
	for {
		if old := a.saved.Load(); at.Index <= old.Index || a.saved.CompareAndSwap(old, &at) {
			return
		}
	}
}

// keepSynced syncs the archive from time to time, so that no block waits for that.
func (a *appliedChain) keepSynced(ctx context.Context) error {
	for wait.For(ctx, syncInterval) {
		if err := a.sync(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
	}
	return nil
}

func (a *appliedChain) sync() error {
	a.advancing.Lock()
	at := a.mark.Position
	a.advancing.Unlock()
	if at == a.Saved() {
		return nil
	}
	if err := a.archive.Sync(); err != nil {
		return err
	}
	a.markSaved(at)
	return nil
}

// keepSnapshots bounds the time that a restart takes, and the room that the blocks take.
func (a *appliedChain) keepSnapshots(ctx context.Context) error {
	worthwhile := int64(leastReplayCost)
	a.afterEachBlock(ctx, func() {
		a.prune()
		if a.replayCost.Load() < worthwhile {
			return
		}
		a.replayCost.Store(0)
		snapshot := a.snapshot()
		if err := a.archive.SaveSnapshot(snapshot); err != nil {
			a.log.Warn("could not save a snapshot, so a restart will take longer", "error", err)
		}
		worthwhile = max(leastReplayCost, 2*int64(len(snapshot.Encoded)))
	})
	return nil
}

// afterEachBlock calls do now, and whenever the head has moved, until ctx ends. No block waits for it.
func (a *appliedChain) afterEachBlock(ctx context.Context, do func()) {
	_ = a.head.Await(ctx, func(lastBlock) bool { // It fails only when ctx ends.
		do()
		return false
	})
}

// snapshot is the ledger as it stands.
func (a *appliedChain) snapshot() archive.Marked {
	a.advancing.Lock()
	a.mu.Lock()
	mark, frozen := a.mark, a.ledger.Freeze()
	a.mu.Unlock()
	a.advancing.Unlock()
	return archive.Marked{Mark: mark, Encoded: frozen.Snapshot()}
}

// height is the last block applied.
func (a *appliedChain) height() uint64 {
	h, _ := a.head.Get()
	return h.height
}

// reach waits until the block at a height is applied.
func (a *appliedChain) reach(ctx context.Context, height uint64) error {
	if a.height() >= height {
		return nil
	}
	return daemon.Aside(ctx, func() error { return a.head.Await(ctx, func(h lastBlock) bool { return h.height >= height }) })
}
