package replicatest

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Open reads a chain from a disk, and keeps every block.
func Open(t testing.TB, disk *vfs.MemFS, g *genesis.Genesis) *applied.Chain {
	log := slog.New(slog.DiscardHandler)
	l, err := ledger.New(g, judge.Check)
	must(t, err)
	a, err := archive.Open(disk, "/archive", g.ID(), log)
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	s, err := applied.Open(t.Context(), l, a, applied.Forever, log)
	must(t, err)
	return s
}

// SaveSnapshot gives one state's archive a snapshot of another, or of itself.
func SaveSnapshot(t testing.TB, to, of *applied.Chain) {
	must(t, to.Archive.SaveSnapshot(of.Snapshot()))
}

// PeerOf is a state as its peers see it, without the network.
func PeerOf(s *applied.Chain) archive.Peer {
	return func(ctx context.Context, want archive.Range, take func(archive.Positioned) error) error {
		var stream bytes.Buffer
		return errors.Join(s.Archive.Send(ctx, &stream, want), archive.Receive(&stream, want, take))
	}
}

func FetchFrom(t testing.TB, s *applied.Chain, peers ...archive.Peer) *applied.Chain {
	s.Fetch = func(blocks archive.Range) error { return s.Archive.Mend(t.Context(), blocks, peers) }
	return s
}

// Crash is what a power cut leaves of a disk.
func Crash(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// Extend applies blocks that each hold the given number of transfers.
func Extend(t testing.TB, s *applied.Chain, blocks, moves int) {
	sender, move := Account(1), chain.Transfer{To: Account(2), Amount: 1}
	for range blocks {
		height := s.Height() + 1
		d := s.Ledger.Draft(int64(height))
		for i := range moves {
			if reason := d.Try(chain.Entry{Sender: sender, Expiry: height, Salt: uint64(i), Move: move}); reason != chain.OK {
				t.Fatal(reason)
			}
		}
		must(t, s.Apply(consensus.Position{Term: 1, Index: 2 * height}, applied.Proposal(d.BuildAndUndo())))
	}
}

// ExpectSame fails unless one chain has saved all that another has applied.
func ExpectSame(t *testing.T, got, want *applied.Chain) {
	t.Helper()
	is, should := got.Snapshot().LogPosition, want.Snapshot().LogPosition
	if is != should || got.Saved() != should.Position || !bytes.Equal(got.Ledger.Snapshot(), want.Ledger.Snapshot()) {
		t.Fatalf("the state is at %v and saved at %v, and should equal the one at %v", is, got.Saved(), should)
	}
}

// CurrentLog passes every barrier.
type CurrentLog struct{}

// Barrier implements barrier.Log.
func (CurrentLog) Barrier(context.Context) error { return nil }

// Status implements barrier.Log.
func (CurrentLog) Status() consensus.Status { return consensus.Status{} }

// PlayUntil applies blocks until a ledger is at a stage. Each takes as many of the moves as it can.
func PlayUntil(t *testing.T, l *ledger.Ledger, stage chain.Stage, sender chain.Key, moves ...chain.Move) {
	for l.Stage() != stage {
		if l.Height() == 1000 {
			t.Fatalf("the ledger is still %s", l.Stage())
		}
		d := l.Draft(0)
		for len(moves) > 0 && d.Try(chain.Entry{Sender: sender, Expiry: l.Height() + 1, Salt: uint64(len(moves) - 1), Move: moves[0]}) == chain.OK {
			moves = moves[1:]
		}
		must(t, l.Apply(d.BuildAndUndo()))
	}
}
