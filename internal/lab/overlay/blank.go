package overlay

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Blank is a history whose leaves are all zero. No machine has it, so its
// witnesses convince no judge.
type Blank struct{}

// Span implements strategy.History.
func (Blank) Span(start uint64, height int) chain.Span {
	row := blankSpans()[height]
	return row[start>>height%uint64(len(row))]
}

// Witness implements strategy.History.
func (Blank) Witness(uint64) []byte { return []byte{0} }

// blankSpans holds, for each height, the spans within one frame or the one span above it.
var blankSpans = sync.OnceValue(func() (rows [merkle.MaxHeight + 1][]chain.Span) {
	rows[0] = make([]chain.Span, trace.FrameLeaves)
	for height := 1; height < len(rows); height++ {
		below := rows[height-1]
		for i := 0; i < len(below); i += 2 {
			span, _ := trace.Join(uint64(i)<<(height-1), height, below[i], below[(i+1)%len(below)]) // zero leaves always pack
			rows[height] = append(rows[height], span)
		}
	}
	return rows
})

// BlankClaim is a well-formed claim that an epoch ends in the state end, with
// no execution behind it.
func BlankClaim(c chain.Constants, epoch uint64, end chain.StateRoot) chain.Claim {
	return strategy.Claim(c, epoch, Leaf(Blank{}, c.TraceBits, 1<<c.TraceBits-1, end.Seal()))
}
