package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestEqualsNaiveUnderAnyLayoutCoresAndArrival(t *testing.T) {
	second := kestrel(t, 13, 20)
	second.Start = newNaive(t, kestrel(t, 13, 15)).end
	epochs := map[string]machine.Epoch{
		"one frame":             scribbler(t, trace.FrameBits, 100, 0xffff),
		"empty inbox":           scribbler(t, 13, 0, 0),
		"one tile":              scribbler(t, 13, 400, 0x7f8),
		"scattered":             scribbler(t, 13, 400, 0x7ffffff),
		"never halts":           scribbler(t, 13, 1000, 0x3ffff),
		"halts in a last frame": scribbler(t, 12, 308, 0x3ffff),
		"the guest":             kestrel(t, 15, 50),
		"a second epoch":        second,
	}
	for name, e := range epochs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want := newNaive(t, e)
			want.compare(t, whole(t, e, Options{}, layoutOf(Options{Bits: e.Bits})), 0)
			for seed := range uint64(8) {
				random := rand.New(rand.NewPCG(seed, want.steps))
				l := layout{
					stretchBits: trace.FrameBits + random.IntN(5), legStretches: 1 + random.IntN(3), batchLegs: 1 + random.IntN(6),
					gapStretches: 1 + random.IntN(8), gapRoots: 1 + random.IntN(40), copySlabs: 1 + random.IntN(3),
					baseBytes: 1 << random.IntN(24), bytesPerStretch: random.IntN(500), translateAfter: []int{0, 3, 1 << 30}[seed%3],
				}
				h := begin(t, e, Options{Cores: 1 + random.IntN(9)}, l)
				for rest := e.Inbox; len(rest) > 0; {
					n := random.IntN(len(rest)/3 + 2)
					h.Append(rest[:min(n, len(rest))])
					rest = rest[min(n, len(rest)):]
					time.Sleep(time.Duration(random.IntN(300)) * time.Microsecond)
				}
				h.CloseInbox()
				t.Logf("seed %d: %+v", seed, l)
				want.compare(t, h, trace.FrameBits+1)
				at := random.Uint64N(1<<e.Bits - trace.FrameLeaves + 1)
				if err := h.Prove(t.Context(), at, at+trace.FrameLeaves); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestJudgeAcceptsEveryLeaf(t *testing.T) {
	for _, e := range []machine.Epoch{scribbler(t, 12, 200, 0x7ffffff), kestrel(t, 12, 8)} {
		if err := whole(t, e, Options{}, fine).Prove(t.Context(), 0, 1<<e.Bits); err != nil {
			t.Fatal(err)
		}
	}
}

func TestProveCanFail(t *testing.T) {
	h := whole(t, scribbler(t, 10, 50, 0xffff), Options{}, fine)
	if err := h.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	h.result.checkpoints[1].registers[20]++
	if h.Prove(t.Context(), 0, 1<<10) == nil {
		t.Fatal("every leaf was proved from a false checkpoint")
	}
}

func TestIdleTailOfAFullHistory(t *testing.T) {
	e := kestrel(t, 32, 30)
	h := whole(t, e, Options{}, layoutOf(Options{Bits: e.Bits}))
	e.Bits = 16
	short := newNaive(t, e)
	if h.Span(0, 16) != short.rows[16][0] || h.Span(1<<32-1<<12, 12) != short.rows[12][15] {
		t.Fatal("its first or last leaves are not those of a short history")
	}
	for _, at := range []uint64{h.HaltLeaf(), 1 << 31, 0x9e3779b9, 1<<32 - 2} {
		if err := h.Prove(t.Context(), at-2, at+2); err != nil {
			t.Fatal(err)
		}
	}
}

func TestHashesWhileTheInboxIsOpen(t *testing.T) {
	e := scribbler(t, 14, 1000, 0xffff)
	h := begin(t, e, Options{Cores: 2}, fine)
	h.Append(e.Inbox)
	awaitSteps(h, 12_000)
	select {
	case <-h.finished:
		t.Fatal("finished, although the next message might still come")
	case <-time.After(20 * time.Millisecond):
	}
	h.CloseInbox()
	newNaive(t, e).compare(t, h, 10)
}

func awaitSteps(h *History, steps uint64) {
	for h.Steps() < steps {
		time.Sleep(time.Millisecond)
	}
}

func TestCloseStopsEverything(t *testing.T) {
	before := runtime.NumGoroutine()
	e := scribbler(t, 14, 1000, 0xffff)
	_, f := keptIn(t, t.TempDir())
	h := begin(t, e, Options{Cores: 4, File: f}, fine)
	h.Append(e.Inbox)
	awaitSteps(h, 1000)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := h.Wait(ended); !errors.Is(err, context.Canceled) {
		t.Fatalf("Wait returned %v with its context ended", err)
	}
	h.Close()
	if err := h.Wait(t.Context()); !errors.Is(err, ErrClosed) || h.End() != nil || h.Witness(5) != nil {
		t.Fatalf("an unfinished history has a result, or Wait returned %v", err)
	}
	for deadline := time.Now().Add(time.Minute); runtime.NumGoroutine() > before; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d goroutines are left, of %d before", runtime.NumGoroutine(), before)
		}
	}
}

func TestManyReadersAtOnce(t *testing.T) {
	e := scribbler(t, 13, 500, 0xfffff)
	want, h := newNaive(t, e), whole(t, e, Options{}, fine)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				at, height := random.Uint64N(1<<e.Bits), random.IntN(9)
				if h.Span(at>>height<<height, height) != want.rows[height][at>>height] {
					t.Errorf("wrong span of height %d over %d", height, at)
				}
				if err := h.Prove(t.Context(), at, at+1); err != nil {
					t.Error(err)
				}
			}
			h.Close()
		})
	}
	readers.Wait()
}

func TestHeavyStoresDoNotOutgrowTheTimeline(t *testing.T) {
	e := scribbler(t, 17, 10_000, 0x3fff)
	tight := fine
	tight.baseBytes, tight.bytesPerStretch = 10_000, 50
	h, free := whole(t, e, Options{}, tight), whole(t, e, Options{}, fine)
	if h.Span(0, e.Bits) != free.Span(0, e.Bits) {
		t.Fatal("fewer checkpoints changed the history")
	}
	// It may overshoot by one checkpoint, and always takes the last.
	const copied = machine.TileSize / writesPerSlab
	const everyWord = (0x4000/8+2)*(bytesPerWord+copied) + 12*(bytesPerRoot+copied)
	limit := tight.baseBytes + tight.bytesPerStretch*len(h.result.spans) + 2*everyWord
	if h.result.size > limit || free.result.size <= limit {
		t.Fatalf("the timeline holds %d bytes, and would hold %d without its limit of %d", h.result.size, free.result.size, limit)
	}
	if err := h.Prove(t.Context(), 100_000, 100_100); err != nil {
		t.Fatal(err)
	}
}

func TestBadArguments(t *testing.T) {
	e := scribbler(t, 8, 0, 0)
	for _, bits := range []int{-1, trace.FrameBits - 1, 33} {
		if _, err := New(e.Start, e.Program, Options{Bits: bits}); err == nil {
			t.Errorf("New took %d bits", bits)
		}
	}
	if _, err := New(e.Start, trace.Program{Entry: 1 << 32, DataStart: 1 << 33}, Options{Bits: 8}); err == nil {
		t.Error("New took a program outside memory")
	}
	h := whole(t, e, Options{}, fine)
	for _, node := range [][2]int{{256, 0}, {1, 1}, {0, 9}, {0, -1}} {
		t.Run(fmt.Sprint(node), func(t *testing.T) {
			defer func() { _ = recover() }()
			h.Span(uint64(node[0]), node[1])
			t.Error("it has a span")
		})
	}
}

func TestAShortHistoryIsHashedOnFewerCores(t *testing.T) {
	for bits, want := range map[int]int{16: 1, 22: 1, 23: 2, 25: 8, 32: 8} {
		e := epoch{Options: Options{Bits: bits, Cores: 8}, layout: layoutOf(Options{Bits: bits})}
		if got := e.workers(); got != want {
			t.Errorf("2^%d leaves are hashed on %d of 8 cores, not on %d", bits, got, want)
		}
	}
}

func TestNoSplitNeedsMoreThanOneStretchReplayed(t *testing.T) {
	c := chain.Reference()
	for bits := 10; bits <= machine.MaxBits; bits++ {
		stretch := layoutOf(Options{Bits: bits}).stretchBits
		for height := bits; height > 0; height -= c.SplitWidth(height) {
			if below := height - c.SplitWidth(height); below < stretch && height > max(stretch, 12) {
				t.Errorf("of 2^%d leaves, a split goes from height %d to %d, past stretches of height %d", bits, height, below, stretch)
			}
		}
	}
}
