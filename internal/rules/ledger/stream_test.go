package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// markedLie is zeros, but for the mark of a streamed frame in each of its first two frames.
type markedLie struct {
	overlay.Blank
	asStream bool // Otherwise it is hashed as the releases before that edition would.
}

func (h markedLie) Span(start uint64, height int) (span chain.Span) {
	switch {
	case start >= 2*trace.FrameLeaves:
		span = h.Blank.Span(start, height)
	case height == 0:
		span = trace.Effect{}.LeafAt(start, true)
	case h.asStream:
		span, _ = trace.Spans(h.Span).Join(start, height)
	default:
		span, _ = trace.Join(start, height, h.Span(start, height-1), h.Span(start+1<<(height-1), height-1))
	}
	return span
}

// A replica must apply, and restore, whatever a liar got an earlier release to accept. The split publishes
// two frames, and the second has no rival, so its leaves stay in the snapshot.
func TestTheMarkOfAStreamMeansNothingUnderEarlierRules(t *testing.T) {
	for rules := range uint64(chain.KnownRules + 1) {
		for _, asStream := range []bool{false, true} {
			d, lie := newDuel(t, 14, 7, rules), markedLie{asStream: asStream}
			d.draft = d.Draft(0)
			d.send(honest, strategy.Claim(d.c, 1, d.truth))
			frames := strategy.Descend(d.mirror.Root(lie.Span(0, 14)), lie, 0, 7)
			reasons := d.send(liar, strategy.Claim(d.c, 1, lie), strategy.Answer(d.c, frames, lie))
			if reasons[0] != chain.OK || (reasons[1] == chain.OK) != (asStream == (rules >= chain.StreamRules)) {
				t.Errorf("under rules %d, hashed as a stream (%t), the claim and the split get %v", rules, asStream, reasons)
			}
			d.commit()
			d.restart(d.Ledger)
		}
	}
}

// Truth and lies mix both kinds of frame, and part within the same few.
func TestNoTheftWithStreamedFrames(t *testing.T) {
	for levels := 5; levels <= chain.MaxSplitLevels; levels++ {
		for bits := 10; bits <= 32; bits++ {
			d := newDuel(t, bits, levels, chain.StreamRules)
			last := uint64(1)<<bits - 1
			frames := []uint64{0, 64, last / 2 &^ 63, last - 127, last - 63}
			for _, at := range frames[:4] {
				d.truth = overlay.Leaf(d.truth, bits, at+62, trace.Effect{}.LeafAt(62, d.c.Streamed()))
			}
			for i := range d.lies {
				from := d.truth
				if i%2 == 1 {
					from = d.lies[d.random.IntN(i)]
				}
				d.lies[i] = d.alter(from, frames[d.random.IntN(5)]+[]uint64{0, 31, 61, 62, 62, 63}[d.random.IntN(6)])
			}
			for d.ConfirmedEpoch() == 0 {
				d.block()
			}
		}
	}
}
