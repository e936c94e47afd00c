package main

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
)

// forgery is a history with one leaf changed.
type forgery struct {
	strategy.History
	at    uint64
	spans []chain.Hash // of the nodes that hold that leaf, by height
}

type joiner func(start uint64, height int, left, right chain.Hash) chain.Hash

func forge(h strategy.History, bits int, join joiner, at uint64, leaf chain.Hash) *forgery {
	f := &forgery{h, at, []chain.Hash{leaf}}
	for height := 1; height <= bits; height++ {
		start := at >> height << height
		f.spans = append(f.spans, join(start, height, f.Span(start, height-1), f.Span(start+1<<(height-1), height-1)))
	}
	return f
}

func (f *forgery) Span(start uint64, height int) chain.Hash {
	if f.at>>height == start>>height {
		return f.spans[height]
	}
	return f.History.Span(start, height)
}

// descend bisects a false node down to the first false leaf, which it returns.
func descend(n chain.Node, lie, truth strategy.History, at uint64) ([]ploy, chain.Node) {
	var ploys []ploy
	for n.Height > 0 {
		bisect := strategy.Answer(n, lie).(chain.Bisect)
		ploys = append(ploys, ploy{bisect, trueRival(n, truth)})
		left, right := bisect.Children()
		if n = left; at >= right.Start {
			n = right
		}
	}
	return ploys, n
}

func trueRival(n chain.Node, truth strategy.History) *chain.Node {
	n.Span = truth.Span(n.Start, n.Height)
	return &n
}
