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

// state is the ledger and its archive. It is the consensus.StateMachine, to which
// one goroutine applies the committed blocks. Any other may read it.
type state struct {
	archive   *archive.Archive
	blocks    *blockCache
	metrics   *metrics
	log       *slog.Logger
	retention Retention
	// fetch returns once the archive holds a range of blocks. It is set before consensus starts.
	fetch func(archive.Range) error

	// mu guards the ledger, and is never held while waiting for the disk, or for work
	// that grows with the accounts or the inbox. So the ledger can be a block ahead of the archive, and of head.
	mu     sync.RWMutex
	ledger *ledger.Ledger
	// advancing is held from a change to the ledger until the archive has it.
	advancing sync.Mutex
	mark      archive.Mark

	inboxes    partstore.Inboxes
	summaries  summaries
	head       wait.Latest[lastBlock]
	saved      atomic.Pointer[consensus.Position]
	replayCost atomic.Int64 // of the blocks since the last snapshot
}

// lastBlock is the last block applied and archived, and when by this replica's own clock.
type lastBlock struct {
	height    uint64
	appliedAt time.Time
}

// openState brings a ledger at its genesis as far as the archive can take it:
// to its newest good snapshot, and through the good blocks that follow. If
// damage leaves it short, consensus treats it like any replica with an old disk.
func openState(ctx context.Context, l *ledger.Ledger, a *archive.Archive, keep Retention, m *metrics, log *slog.Logger) (*state, error) {
	s := &state{archive: a, blocks: newBlockCache(a), summaries: newSummaries(), metrics: m, log: log, retention: keep, ledger: l}
	var err error
	s.mark, err = a.Restore(s.restore)
	if err != nil {
		return nil, err
	}
	from := l.Height()
	err = a.Replay(func(b *chain.Block, r archive.Marked) error {
		s.mark = r.Mark
		s.replayCost.Add(int64(blockCost + len(r.Encoded)))
		return cmp.Or(ctx.Err(), l.Apply(b))
	})
	if err != nil {
		return nil, fmt.Errorf("replaying the archive: %w", err)
	}
	s.prune()
	log.Info("read the disk", "floor", a.Floor(), "height", l.Height(), "replayed", l.Height()-from)
	s.saved.Store(new(s.mark.Position))
	s.head.Set(lastBlock{s.mark.Height, time.Now()})
	return s, nil
}

// restore moves the ledger to a snapshot, unless the archive has another block at its height.
func (s *state) restore(snapshot archive.Marked) error {
	if err := ledger.CheckSnapshotVersion(snapshot.Encoded); err != nil {
		return err
	}
	if b, err := s.archive.Block(snapshot.Height); err == nil && b.Header != ledger.SnapshotHead(snapshot.Encoded) {
		return fmt.Errorf("it is of another block %d than the archive's", snapshot.Height)
	}
	return s.ledger.Restore(snapshot.Encoded)
}

// proposal is a block as the log holds it. Each replica works out the outcome
// for itself, which spares the log megabytes of payouts.
func proposal(b *chain.Block) []byte {
	return (&chain.Block{Header: b.Header, Entries: b.Entries}).Encode()
}

// Apply implements consensus.StateMachine.
func (s *state) Apply(at consensus.Position, data []byte) error {
	start := time.Now()
	proposed, err := chain.DecodeBlock(data)
	if err != nil {
		return fmt.Errorf("reading the block in entry %d of the log: %w", at.Index, err)
	}
	b, err := s.execute(at, proposed)
	if err != nil {
		return fmt.Errorf("applying block %d: %w", proposed.Height, err)
	}
	s.head.Set(lastBlock{b.Height, time.Now()})
	s.metrics.applied(b, time.Since(start))
	if c := b.Outcome.Confirmed; c != nil {
		s.log.Info("confirmed", "epoch", c.Epoch, "height", b.Height, "end", c.End)
	}
	if c := b.Outcome.Closed; c != nil {
		s.log.Info("closed", "epoch", c.Epoch, "height", b.Height, "messages", c.Messages, "withdrawals", c.Withdrawals)
	}
	return nil
}

func (s *state) execute(at consensus.Position, proposed *chain.Block) (*chain.Block, error) {
	s.advancing.Lock()
	defer s.advancing.Unlock()
	s.mu.Lock()
	b, err := s.ledger.Execute(proposed.Header, proposed.Entries)
	if err == nil {
		// Whoever reads the ledger's standing can then fetch the inbox that it names.
		s.inboxes.Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
	}
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	encoded, mark := b.Encode(), archive.Mark{Height: b.Height, Position: at}
	if err := s.archive.Append(b, archive.Marked{Mark: mark, Encoded: encoded}); err != nil {
		return nil, err
	}
	s.blocks.applied.add(b.Height, encoded)
	s.summaries.add(s.ledger.Constants(), b)
	s.replayCost.Add(int64(blockCost + len(encoded)))
	s.mark = mark
	return b, nil
}

// Saved implements consensus.StateMachine.
func (s *state) Saved() consensus.Position { return *s.saved.Load() }

func (s *state) markSaved(at consensus.Position) {
	for {
		if old := s.saved.Load(); at.Index <= old.Index || s.saved.CompareAndSwap(old, &at) {
			return
		}
	}
}

// keepSynced syncs the archive from time to time, so that no block waits for that.
func (s *state) keepSynced(ctx context.Context) error {
	for wait.For(ctx, syncInterval) {
		if err := s.sync(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
	}
	return nil
}

func (s *state) sync() error {
	s.advancing.Lock()
	at := s.mark.Position
	s.advancing.Unlock()
	if at == s.Saved() {
		return nil
	}
	if err := s.archive.Sync(); err != nil {
		return err
	}
	s.markSaved(at)
	return nil
}

// keepSnapshots bounds the time that a restart takes, and the room that the blocks take.
func (s *state) keepSnapshots(ctx context.Context) error {
	worthwhile := int64(leastReplayCost)
	s.afterEachBlock(ctx, func() {
		s.prune()
		if s.replayCost.Load() < worthwhile {
			return
		}
		s.replayCost.Store(0)
		snapshot := s.snapshot()
		if err := s.archive.SaveSnapshot(snapshot); err != nil {
			s.log.Warn("could not save a snapshot, so a restart will take longer", "error", err)
		}
		worthwhile = max(leastReplayCost, 2*int64(len(snapshot.Encoded)))
	})
	return nil
}

// afterEachBlock calls do now, and whenever the head has moved, until ctx ends. No block waits for it.
func (s *state) afterEachBlock(ctx context.Context, do func()) {
	_ = s.head.Await(ctx, func(lastBlock) bool { // It fails only when ctx ends.
		do()
		return false
	})
}

// snapshot is the ledger as it stands.
func (s *state) snapshot() archive.Marked {
	s.advancing.Lock()
	s.mu.Lock()
	mark, frozen := s.mark, s.ledger.Freeze()
	s.mu.Unlock()
	s.advancing.Unlock()
	return archive.Marked{Mark: mark, Encoded: frozen.Snapshot()}
}

// height is the last block applied.
func (s *state) height() uint64 {
	h, _ := s.head.Get()
	return h.height
}

// reach waits until the block at a height is applied.
func (s *state) reach(ctx context.Context, height uint64) error {
	if s.height() >= height {
		return nil
	}
	return daemon.Aside(ctx, func() error { return s.head.Await(ctx, func(h lastBlock) bool { return h.height >= height }) })
}
