package replica

import (
	"math"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAMoveThatCannotBePaidIsNotForwarded(t *testing.T) {
	l, err := ledger.New(testGenesis(t, testConstants()), nil)
	must(t, err)
	r := &Replica{applied: &applied.Chain{Ledger: l}}
	for tip, hopeless := range map[uint64]bool{0: false, math.MaxUint64: true} {
		e := chain.Entry{Sender: account(1), Expiry: 1, Tip: tip, Move: chain.Pay{To: account(2), Amount: 1}}
		if seen, refused := r.screen(submission{entries: []chain.Entry{e}, ids: []chain.MoveID{{}}}); refused != hopeless {
			t.Errorf("with a tip of %d: %+v", tip, seen)
		}
	}
}

// The rates are in the log alone, so a replica that restarts must not answer for a block that it only read from its disk.
func TestEveryReplicaGivesTheLeadersRatesThoughItRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockMoves, constants.LaneMoves = 4, 2
		c := startCluster(t, 3, constants)
		crowd := c.dial()
		for range 400 {
			e := c.sign(1, chain.Pay{To: account(2), Amount: 1})
			e.Tip = 5
			go func() { _, _ = crowd.Deliver(c.ctx, e.Sign(secret(1))) }() // Most still wait when the test ends.
		}
		c.awaitBlocks(3)
		for _, restarted := range c.members {
			c.restart(restarted, restarted.disk)
			for _, m := range c.members {
				if going, err := c.dial(m).Rates(c.ctx); err != nil || going.Slot != 6 {
					t.Fatalf("after a restart of %s, %s gives %v, %v", restarted.name, m.name, going, err)
				}
			}
		}
	})
}
