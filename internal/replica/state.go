package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/archive"
	"github.com/kestrel-bridge/kestrel/internal/consensus"
	"github.com/kestrel-bridge/kestrel/internal/latest"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
	"github.com/kestrel-bridge/kestrel/internal/pause"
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

// state is the ledger and its archive: the machine that consensus drives.
type state struct {
	chain   chain.ID
	archive *archive.Archive
	blocks  *blockCache
	metrics *metrics
	log     *slog.Logger

	// mu guards the ledger, and is never held while waiting for the disk. So
	// the ledger can be a block ahead of the archive, and of head.
	mu     sync.RWMutex
	ledger *ledger.Ledger
	// advancing is held from a change to the ledger until the archive has it.
	advancing sync.Mutex
	mark      archive.Mark

	head       latest.Value[head]
	saved      atomic.Pointer[consensus.Position]
	replayCost atomic.Int64
}

// head is the last block applied and archived, and when by this replica's own clock.
type head struct {
	height    uint64
	appliedAt time.Time
}

// openState brings a ledger at its genesis to where the archive says it stood.
func openState(ctx context.Context, l *ledger.Ledger, a *archive.Archive, m *metrics, log *slog.Logger) (*state, error) {
	mark, err := a.Mark()
	if err != nil {
		return nil, err
	}
	s := &state{chain: l.ID(), archive: a, blocks: newBlockCache(a), metrics: m, log: log, ledger: l, mark: mark}
	if err := s.restore(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("replaying every block, since the snapshot is of no use", "error", err)
	}
	from := l.Height()
	for l.Height() < mark.Height && ctx.Err() == nil {
		if err := s.replay(l.Height() + 1); err != nil {
			return nil, err
		}
	}
	log.Info("read the disk", "height", l.Height(), "replayed", l.Height()-from)
	s.saved.Store(&mark.Position)
	s.head.Set(head{mark.Height, time.Now()})
	return s, ctx.Err()
}

// restore moves the ledger to the snapshot, if that is of one of the blocks up
// to the mark. In a copy of a running replica's directory it may be newer.
func (s *state) restore() error {
	snapshot, err := s.archive.Snapshot()
	if err != nil {
		return err
	}
	taken := ledger.SnapshotHead(snapshot)
	if taken.Height > s.mark.Height {
		return fmt.Errorf("it is of block %d, but the archive ends at %d", taken.Height, s.mark.Height)
	}
	b, _, err := s.stored(taken.Height)
	if err != nil {
		return err
	}
	if b.Header != taken {
		return fmt.Errorf("it is of another block %d than the archive's", taken.Height)
	}
	return s.ledger.Restore(snapshot)
}

func (s *state) replay(height uint64) error {
	b, size, err := s.stored(height)
	if err != nil {
		return err
	}
	s.replayCost.Add(int64(blockCost + size))
	return s.ledger.Apply(b)
}

// stored reads a block from the archive.
func (s *state) stored(height uint64) (b *chain.Block, size int, err error) {
	encoded, err := s.archive.Block(height)
	if err != nil {
		return nil, 0, err
	}
	b, err = chain.DecodeBlock(encoded)
	return b, len(encoded), err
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
		return err
	}
	b, err := s.execute(at, proposed)
	if err != nil {
		return err
	}
	s.head.Set(head{b.Height, time.Now()})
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
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	encoded := b.Encode()
	if err := s.archive.Append(b, encoded); err != nil {
		return nil, err
	}
	s.blocks.applied.add(b.Height, encoded)
	s.replayCost.Add(int64(blockCost + len(encoded)))
	s.mark = archive.Mark{Height: b.Height, Position: at}
	return b, s.archive.SetMark(s.mark)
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

// keepSynced syncs the archive behind the blocks that are applied to it.
func (s *state) keepSynced(ctx context.Context) error {
	for pause.For(ctx, syncInterval) {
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

// keepSnapshots bounds the time that a restart takes. It looks just after a
// block is applied, when no other is due for a while.
func (s *state) keepSnapshots(ctx context.Context) error {
	worthwhile := int64(leastReplayCost)
	for {
		_, applied := s.head.Get()
		select {
		case <-applied:
		case <-ctx.Done():
			return nil
		}
		if s.replayCost.Load() < worthwhile {
			continue
		}
		s.replayCost.Store(0)
		_, snapshot := s.snapshot()
		if err := s.archive.SaveSnapshot(snapshot); err != nil {
			s.log.Warn("could not save a snapshot, so a restart will take longer", "error", err)
		}
		worthwhile = max(leastReplayCost, 2*int64(len(snapshot)))
	}
}

func (s *state) snapshot() (archive.Mark, []byte) {
	s.advancing.Lock()
	defer s.advancing.Unlock()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mark, s.ledger.Snapshot()
}

// height is the last block applied.
func (s *state) height() uint64 {
	h, _ := s.head.Get()
	return h.height
}

// reach waits until the block at a height is applied.
func (s *state) reach(ctx context.Context, height uint64) error {
	return s.head.Await(ctx, func(h head) bool { return h.height >= height })
}
