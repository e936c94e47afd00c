package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// The pool takes in at most a queue of moves between two blocks, and taking one out is about as much work.
// But moves that came over many blocks may all name one expiry. The round's clock stands while a block is built.
func TestNoBlockClearsMoreExpiredMovesThanOneCouldTakeIn(t *testing.T) {
	bug := known.Bug(t, 48)
	m := newMarket(t, withSlots(2), 0)
	floods := []chain.Move{pay, exit, chain.Transfer{To: userKey(0), Amount: 1}}
	most := 0
	for _, move := range floods {
		for i := range maxBids - 1 {
			e := m.entry(1+i%90, 1, move)
			e.Expiry = uint64(len(floods))
			m.send(chain.OK, "flood", e)
		}
		waiting := m.pool.Len()
		b, _ := m.pool.Build(m.ledger, 0)
		if err := m.ledger.Apply(b); err != nil {
			t.Fatal(err)
		}
		most = max(most, waiting-len(b.Entries)-m.pool.Len())
	}
	if most > maxBids {
		bug.Errorf("building one block cleared %d expired moves", most)
	}
}
