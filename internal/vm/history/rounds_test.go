package history

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/internal/lab/hostile"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// mostLies is how many 199 seats can tell at once.
const mostLies = 199 * 16

// Bug 3480.
func TestAPathsStretchIsReplayedOnceThoughEveryLieIsTold(t *testing.T) {
	h := whole(t, scatterer(19, 400, 13), Options{}, fine)
	h.End() // That waits for the whole history.
	first := make([]*replayed, mostLies)
	for i := range first {
		first[i] = h.result.stretch(i)
	}
	for i := range first {
		if h.result.stretch(i) != first[i] {
			t.Fatalf("stretch %d was replayed again", i)
		}
	}
}

// Bug 3480.
func TestAStretchThatStoresAllOverIsReplayedWithoutHashingMemory(t *testing.T) {
	e := scatterer(15, 7, 22)
	h := whole(t, e, Options{Streamed: true}, layoutOf(Options{Bits: 32}))
	h.End()
	r := h.result.replayer()
	for i, want := range h.result.spans {
		if got := reduce(r.stretch(i).spans, r.stretchBits-trace.FrameBits)[0]; got != want {
			t.Errorf("stretch %d is replayed as %x, and was %x", i, got, want)
		}
		if slices.ContainsFunc(r.tree.tiles[:], func(tile *machine.TileTree) bool { return tile != nil }) {
			t.Fatalf("stretch %d hashed memory", i)
		}
	}
}

// BenchmarkTheLastRoundsAgainstHostileApplications gives the cost of the three moves of a path that need a replay.
// The liars time the leaves before the latest checkpoints, and take the slowest quarter. See journal/scattered-stores.md.
func BenchmarkTheLastRoundsAgainstHostileApplications(b *testing.B) {
	for _, a := range hostile.Apps() {
		b.Run(a.Name, func(b *testing.B) {
			e := hostileEpoch(b, a)
			h := whole(b, e, Options{Streamed: true}, layoutOf(Options{Bits: e.Bits}))
			type lie struct {
				at   uint64
				took time.Duration
			}
			var lies []*lie
			checkpoints := h.Checkpoints()
			for _, next := range checkpoints[max(len(checkpoints)-4*mostLies, 1):] {
				lies = append(lies, &lie{at: next - 2})
			}
			round := func(move func(at uint64)) (cpuMs float64) {
				var g errgroup.Group
				g.SetLimit(runtime.GOMAXPROCS(0))
				before := cpuTime(b)
				for _, l := range lies {
					g.Go(func() error {
						began := time.Now()
						move(l.at)
						l.took = time.Since(began)
						return nil
					})
				}
				_ = g.Wait() // No move fails.
				return (cpuTime(b) - before).Seconds() * 1000 / float64(len(lies))
			}
			split := func(height int) func(uint64) {
				return func(at uint64) {
					for i := range uint64(trace.FrameLeaves) {
						h.Span(at>>height<<height+i<<(height-trace.FrameBits), height-trace.FrameBits)
					}
				}
			}
			round(split(2 * trace.FrameBits))
			slices.SortFunc(lies, func(a, b *lie) int { return cmp.Compare(b.took, a.took) })
			lies = lies[:min(len(lies), mostLies)]
			for b.Loop() {
				h.result.Cache.recent.Purge()
				b.ReportMetric(round(split(2*trace.FrameBits)), "ms/stretch-split")
				b.ReportMetric(round(split(trace.FrameBits)), "ms/frame-split")
				b.ReportMetric(round(func(at uint64) { h.Base(at); h.Witness(at) }), "ms/proof")
				b.ReportMetric(float64(h.result.size>>20), "kept-MiB")
			}
		})
	}
}
