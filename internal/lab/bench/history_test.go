package bench

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
)

// BenchmarkAnAnswer times one core's work for a move that has nothing to do with the last, as
// after a restart. It takes each height at which a path can be below the spans that a history keeps.
func BenchmarkAnAnswer(b *testing.B) {
	for _, w := range []Workload{{Bits: 28}, {Bits: 28, Worst: true}, {Bits: 32}, {Bits: 32, Worst: true}} {
		b.Run(fmt.Sprintf("bits=%d,worst=%t", w.Bits, w.Worst), func(b *testing.B) {
			w.Accounts = 3_000_000
			epoch, err := w.Epoch(b.Context())
			if err != nil {
				b.Fatal(err)
			}
			h, err := history.New(epoch.Start, epoch.Program, history.Options{Bits: w.Bits})
			if err != nil {
				b.Fatal(err)
			}
			defer h.Close()
			h.Append(epoch.Inbox)
			h.CloseInbox()
			halt, inputs, c := h.HaltLeaf(), h.Inputs(), chain.Reference()
			for height := w.Bits; height > 0; {
				height -= c.SplitWidth(height)
				b.Run(fmt.Sprint("height=", height), func(b *testing.B) {
					for b.Loop() {
						at := rand.Uint64N(halt) >> height << height
						n := chain.Node{Start: at, Height: height, Span: h.Span(at, height), Base: h.Base(at)}
						if proof, ok := strategy.Answer(c, n, h).(chain.Prove); ok {
							if err := judge.Check(inputs, at, n.Base, n.Span, proof.Witness); err != nil {
								b.Fatal(err)
							}
						}
					}
				})
			}
		})
	}
}
