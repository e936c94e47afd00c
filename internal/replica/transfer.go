package replica

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// A replica that the log has left behind is sent the ledger's snapshot, which
// the sender takes from memory and so cannot be damaged. Before it votes, it
// fetches the blocks that a validator could need, from any peer. It fetches the
// older ones afterwards, so the time that it takes does not grow with the chain.

const maxSnapshot = 2 << 30

// firstNeeded is the first block after the recorded state. A validator that has
// lost its disk needs no message from before it.
func firstNeeded(l *ledger.Ledger) uint64 {
	recorded, _ := l.Epoch(l.RecordedEpoch()) // The genesis has no epoch, and closed at height 0.
	return recorded.ClosedAt + 1
}

// Have implements consensus.StateMachine. The snapshot is sent whole.
func (s *state) Have() []byte { return nil }

// Export implements consensus.StateMachine.
func (s *state) Export(to io.Writer, _ []byte) error {
	snapshot, first := s.snapshot()
	var opening wire.Writer
	opening.B32(s.chain)
	snapshot.Write(&opening)
	opening.U64(first)
	if err := frame.Write(to, opening); err != nil {
		return err
	}
	return frame.Write(to, snapshot.Ledger)
}

// Import implements consensus.StateMachine.
func (s *state) Import(from io.Reader) error {
	body, err := frame.Read(from, nil, 1<<10)
	if err != nil {
		return fmt.Errorf("reading the start of the peer's snapshot: %w", err)
	}
	opening := wire.NewReader(body)
	id, snapshot, first := opening.B32(), archive.Snapshot{Mark: archive.ReadMark(opening)}, opening.U64()
	if opening.Done() != nil || id != s.chain {
		return errors.New("the peer runs another chain; give every replica the same genesis")
	}
	if snapshot.Ledger, err = frame.Read(from, nil, maxSnapshot); err != nil {
		return fmt.Errorf("reading the peer's snapshot: %w", err)
	}
	if err := ledger.CheckSnapshotVersion(snapshot.Ledger); err != nil {
		return fmt.Errorf("taking a peer's state: %w", err)
	}
	if snapshot.Height < s.height() || snapshot.Height != ledger.SnapshotHead(snapshot.Ledger).Height {
		return fmt.Errorf("the peer's snapshot of block %d does not extend this replica's chain", snapshot.Height)
	}
	s.log.Info("fetching blocks from the peers", "from", first, "to", snapshot.Height)
	if err := s.fetch(archive.Range{First: first, Last: snapshot.Height}); err != nil {
		return fmt.Errorf("fetching the blocks before the peer's snapshot: %w", err)
	}
	return s.adopt(snapshot)
}

// adopt moves the ledger to a snapshot, once that is durable.
func (s *state) adopt(snapshot archive.Snapshot) error {
	if err := s.archive.SaveSnapshot(snapshot); err != nil {
		return fmt.Errorf("saving the peer's snapshot: %w", err)
	}
	next, err := s.ledger.Load(snapshot.Ledger)
	if err != nil {
		return fmt.Errorf("taking a peer's state: %w", err)
	}
	s.advancing.Lock()
	defer s.advancing.Unlock()
	s.mu.Lock()
	*s.ledger = *next
	s.mu.Unlock()
	s.mark = snapshot.Mark
	s.archive.Reach(snapshot.Height)
	s.markSaved(snapshot.Position)
	s.replayCost.Store(alwaysWorthwhile) // the other snapshot is old, or missing
	s.head.Set(head{snapshot.Height, time.Now()})
	return nil
}
