package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/archive"
	"github.com/kestrel-bridge/kestrel/internal/consensus"
	"github.com/kestrel-bridge/kestrel/internal/wire"
)

// A replica that the log has left behind is sent three things: a mark, every
// block up to it that the replica lacks, and the ledger's snapshot at the mark.
// It indexes the blocks but need not execute them, and it keeps those that it
// got if the stream breaks.

const (
	maxBlock    = 64 << 20
	maxSnapshot = 2 << 30
)

// Have implements consensus.StateMachine.
func (s *state) Have() []byte { return binary.LittleEndian.AppendUint64(nil, s.archive.Height()) }

// Export implements consensus.StateMachine.
func (s *state) Export(to io.Writer, have []byte) error {
	mark, snapshot := s.snapshot()
	first := min(wire.NewReader(have).U64(), mark.Height) + 1
	var opening wire.Writer
	opening.B32(s.chain)
	for _, n := range []uint64{mark.Height, mark.Term, mark.Index, first} {
		opening.U64(n)
	}
	w := bufio.NewWriterSize(to, 256<<10)
	if err := writeFrame(w, opening); err != nil {
		return err
	}
	for height := first; height <= mark.Height; height++ {
		encoded, err := s.archive.Block(height)
		if err != nil {
			return err
		}
		if err := writeFrame(w, encoded); err != nil {
			return err
		}
	}
	if err := writeFrame(w, snapshot); err != nil {
		return err
	}
	return w.Flush()
}

// Import implements consensus.StateMachine.
func (s *state) Import(from io.Reader) error {
	r := bufio.NewReaderSize(from, 256<<10)
	frame, err := readFrame(r, 1<<10)
	if err != nil {
		return err
	}
	opening := wire.NewReader(frame)
	id := opening.B32()
	mark := archive.Mark{Height: opening.U64(), Position: consensus.Position{Term: opening.U64(), Index: opening.U64()}}
	first := opening.U64()
	switch {
	case opening.Done() != nil || id != s.chain:
		return errors.New("the peer runs another chain; give every replica the same genesis")
	case mark.Height < s.height() || first > s.archive.Height()+1:
		return fmt.Errorf("the peer sent blocks %d to %d, which do not extend this replica's", first, mark.Height)
	}
	s.log.Info("fetching blocks from a peer", "from", first, "to", mark.Height)
	for height := first; height <= mark.Height; height++ {
		if err := s.importBlock(r, height); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	snapshot, err := readFrame(r, maxSnapshot)
	if err != nil {
		return err
	}
	return s.adopt(mark, snapshot)
}

func (s *state) importBlock(r io.Reader, height uint64) error {
	encoded, err := readFrame(r, maxBlock)
	if err != nil {
		return err
	}
	b, err := chain.DecodeBlock(encoded)
	if err != nil {
		return err
	}
	if b.Height != height {
		return fmt.Errorf("the peer sent block %d", b.Height)
	}
	if err := b.Verify(); err != nil {
		return err
	}
	return s.archive.Append(b, encoded)
}

// adopt moves the ledger to a mark whose blocks are all in the archive.
func (s *state) adopt(mark archive.Mark, snapshot []byte) error {
	s.advancing.Lock()
	s.mu.Lock()
	err := s.ledger.Restore(snapshot)
	s.mu.Unlock()
	if err == nil {
		s.mark = mark
		err = s.archive.SetMark(mark)
	}
	s.advancing.Unlock()
	if err != nil {
		return err
	}
	if err := s.sync(); err != nil {
		return err
	}
	s.replayCost.Store(alwaysWorthwhile)
	s.head.Set(head{mark.Height, time.Now()})
	return nil
}
