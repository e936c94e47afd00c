package replica

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Beside a full lane and the most quotes, a block's slots hold more bytes of long moves than the log takes.
// Here further slots stand in for the lane and the quotes.
func TestABlockOfTheLongestMovesFitsTheLog(t *testing.T) {
	c := testConstants()
	c.LaneBytes, c.BlockMoves = 1<<20, 145_000
	l, err := ledger.New(testGenesis(t, c), judge.Check)
	must(t, err)
	p := pool.New[int]()
	moves := []chain.Move{chain.Pay{To: account(2), Amount: 1}, chain.Deposit{To: account(2), Amount: 1}, chain.Withdraw{To: account(2), Amount: 1}}
	for i, sender := 0, account(1); i < int(c.BlockMoves); i++ {
		e := chain.Entry{Sender: sender, Expiry: 10, Move: moves[i%len(moves)]}
		binary.LittleEndian.PutUint64(e.Reference[:], uint64(i+1))
		if reason := p.Add(l, e, i); reason != chain.OK {
			t.Fatalf("move %d: %v", i, reason)
		}
	}
	// Bug 1104. An amendment can add seats, and the leader puts their agreement after the users' moves.
	agreement := chain.Entry{Move: chain.Agreement{Signers: make([]chain.Signer, chain.MaxSeats)}}
	saved := 0
	for range 2 {
		b, _ := p.Build(l, 0, func(*ledger.Draft) {})
		if size := len(applied.Proposal(b)) + agreement.Size(); size > consensus.MaxEntry {
			t.Fatalf("a block of %d moves takes %d bytes", len(b.Entries), size)
		}
		must(t, l.Apply(b))
		saved += len(b.Entries)
	}
	if saved != int(c.BlockMoves) {
		t.Errorf("two blocks saved %d moves", saved)
	}
}
