package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAMoveThatCannotBePaidIsNotForwarded(t *testing.T) {
	l, err := ledger.New(testGenesis(t, testConstants()), nil)
	must(t, err)
	r := &Replica{applied: &appliedChain{ledger: l}}
	for tip, hopeless := range map[uint64]bool{0: false, math.MaxUint64: true} {
		e := chain.Entry{Sender: account(1), Expiry: 1, Tip: tip, Move: chain.Pay{To: account(2), Amount: 1}}
		if seen, refused := r.screen(submission{entries: []chain.Entry{e}, ids: []chain.MoveID{{}}}); refused != hopeless {
			t.Errorf("with a tip of %d: %+v", tip, seen)
		}
	}
}

// A replica that has just started has no summaries, and must read the blocks.
func TestTheRatesAreTheSameFromBlocksAsFromSummaries(t *testing.T) {
	c, blocks := testConstants(), newBlockCache(nil)
	running, started := newSummaries(), newSummaries()
	const height = 3 * rates.Lookback
	for h := uint64(1); h <= height; h++ {
		b := &chain.Block{Header: chain.Header{Height: h}, Entries: []chain.Entry{{Tip: h, Move: chain.Pay{}}}}
		b.Outcome.Charges = []chain.Charge{{Fee: h}}
		blocks.applied.add(h, b.Encode())
		running.add(c, b)
	}
	want, err := running.upTo(height, c, nil)
	must(t, err)
	if got, err := started.upTo(height, c, blocks); err != nil || len(got) != rates.Lookback || !slices.Equal(got, want) {
		t.Errorf("it reads %v, %v; want %v", got, err, want)
	}
}
