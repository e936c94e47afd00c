package applied

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestOnlyAFullLaneExcusesABlockThatIsNoTick(t *testing.T) { // bug 2055
	c := chain.Reference()
	c.LaneMoves = 2
	for name, tc := range map[string]struct {
		moves []chain.Move
		want  uint64
	}{
		"nothing":            {nil, 8},
		"a roll":             {[]chain.Move{chain.Roll{}}, 8},
		"a roll and a claim": {[]chain.Move{chain.Roll{}, chain.Claim{}}, 8},
		"a full lane":        {[]chain.Move{chain.Roll{}, chain.Claim{}, chain.Claim{}}, 7},
	} {
		var b chain.Block
		for _, m := range tc.moves {
			b.Entries = append(b.Entries, chain.Entry{Move: m})
		}
		if got := withheldAfter(c, &b, 7); got != tc.want {
			t.Errorf("after a block with %s, %d ticks are withheld, want %d", name, got, tc.want)
		}
	}
}
