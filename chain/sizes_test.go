package chain

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A decoder trusts a list's length as far as its input could hold that many items. With too large a
// size it would refuse long lists, and with too small a one a short input could cost it much memory.
func TestEachSizeIsThatOfAnEncoding(t *testing.T) {
	written := func(write func(*wire.Writer)) int {
		var w wire.Writer
		write(&w)
		return len(w)
	}
	added := func(o Outcome) int { return written(o.write) - written(new(Outcome).write) }
	bisections := func(n int) Outcome {
		o := Outcome{Game: GameChanges{Bisections: make([]Bisection, n)}}
		for i := range n {
			o.Game.Bisections[i].Node.Height = 1
		}
		return o
	}
	for name, size := range map[string][2]int{
		"the shortest move":       {minMoveSize, len(AppendMove(nil, Stake{}))},
		"the longest user's move": {KindWithdraw.MaxSize(), len(AppendMove(nil, Withdraw{InAsset: Sum{Asset: AssetID{1}}, Quotes: make([]Quote, MaxQuotes)}))},
		"the shortest entry":      {minEntrySize, written(Entry{Move: Stake{}}.write)},
		"the shortest name":       {MinNameSize, written(Name{Kind: KindPayPage}.Write)},
		"a node":                  {NodeSize, written(Node{}.Write)},
		"a quote":                 {quoteSize, written(Quote{}.write)},
		"a charge":                {chargeSize, added(Outcome{Charges: make([]Charge, 1)})},
		"a sale":                  {SaleSize, added(Outcome{Sales: make([]Sale, 1)})},
		"a payout":                {payoutSize, added(Outcome{Payouts: make([]Payout, 1)})},
		"a return":                {returnSize, added(Outcome{Returns: make([]Return, 1)})},
		"the longest bisection":   {maxBisectionSize, added(bisections(1))},
		"the shortest bisection":  {minBisectionSize, added(bisections(2)) - added(bisections(1))},
	} {
		if size[0] != size[1] {
			t.Errorf("%s is said to take %d bytes, and takes %d", name, size[0], size[1])
		}
	}
}
