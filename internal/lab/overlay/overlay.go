// Package overlay makes the simplest lie: a history that is another but for one
// leaf. It costs one path of hashes, however long the history is.
package overlay

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

type history struct {
	strategy.History
	at    uint64
	spans []chain.Span // of the nodes that hold that leaf, by height
}

// Leaf returns h, of 2^bits leaves, with another leaf at a position. The
// witnesses are still h's. It panics if the leaf is not well formed.
func Leaf(h strategy.History, bits int, at uint64, leaf chain.Span) strategy.History {
	o := &history{h, at, append(make([]chain.Span, 0, bits+1), leaf)}
	for height := 1; height <= bits; height++ {
		span, ok := trace.Spans(o.Span).Join(at>>height<<height, height)
		if !ok {
			panic("overlay: a leaf is not well formed")
		}
		o.spans = append(o.spans, span)
	}
	return o
}

func (o *history) Span(start uint64, height int) chain.Span {
	if o.at>>height == start>>height {
		return o.spans[height]
	}
	return o.History.Span(start, height)
}
