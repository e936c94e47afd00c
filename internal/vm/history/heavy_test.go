package history

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// scatterer never halts. Once in so many steps, which are at least 7, it stores to a random one of 2^wordBits words.
func scatterer(bits, period int, wordBits uint32) machine.Epoch {
	code := slices.Concat([]uint32{
		0x025484b3,                     // mul  s1, s1, t0
		0x00148493,                     // addi s1, s1, 1
		0x0004d313 | (64-wordBits)<<20, // srli t1, s1, 64-wordBits
		0x00331313,                     // slli t1, t1, 3
		0x00b30333,                     // add  t1, t1, a1
		0x00933023,                     // sd   s1, 0(t1)
	}, slices.Repeat([]uint32{0x00138393}, period-7), []uint32{0x00050067}) // addi t2, t2, 1, and then jr a0
	text, _ := binary.Append(nil, binary.LittleEndian, code)
	start := new(machine.State)
	start.Write(abi.MemoryStart, text)
	start.SetRegisters(trace.Registers{5: 6364136223846793005, 10: abi.MemoryStart, 11: abi.Balances})
	return machine.Epoch{Start: start, Program: trace.Program{Entry: abi.MemoryStart, DataStart: 0x2000}, Bits: bits}
}

func longestGap(h *History) (leaves uint64) {
	at := h.Checkpoints()
	for i := range at[1:] {
		leaves = max(leaves, at[i+1]-at[i])
	}
	return leaves
}

// BenchmarkAGuestThatStoresMuch times a rebuild, and then cold answers: the spans of a stretch, and a witness in it.
func BenchmarkAGuestThatStoresMuch(b *testing.B) {
	for _, c := range [][3]int{{32, 420, 22}, {32, 42, 22}, {30, 42, 22}, {30, 42, 24}, {30, 7, 24}} {
		b.Run(fmt.Sprintf("bits=%d,period=%d,words=%d", c[0], c[1], c[2]), func(b *testing.B) {
			for b.Loop() {
				e, began := scatterer(c[0], c[1], uint32(c[2])), time.Now()
				h := whole(b, e, Options{}, layoutOf(Options{Bits: e.Bits}))
				b.ReportMetric(float64(longestGap(h)), "gap")
				b.ReportMetric(time.Since(began).Seconds(), "rebuild-s")
				b.ReportMetric(float64(h.result.size>>20), "MiB")
				var longest time.Duration
				for i := range uint64(16) {
					at, began := rand.New(rand.NewPCG(i, 0)).Uint64N(1<<e.Bits), time.Now()
					if err := h.Prove(b.Context(), at, at+1); err != nil {
						b.Fatal(err)
					}
					longest = max(longest, time.Since(began))
				}
				b.ReportMetric(longest.Seconds(), "answer-s")
			}
		})
	}
}

func TestNoRateOfStoresPutsCheckpointsFurtherApartThanACopyOfMemoryCosts(t *testing.T) {
	const wordBits, tiles = 13, 1 << 13 / tileWords
	l := fine
	l.baseBytes, l.bytesPerStretch, l.sparseStretches, l.sparseBytesPerStretch = 20_000, 8, 16, 512
	const aCopy = tiles*machine.TileSize + (tiles+upperTiers)*(bytesPerRoot+machine.TileSize/writesPerSlab)
	for period, most := range map[int]int{7: aCopy/l.sparseBytesPerStretch + 1, 42: l.sparseStretches} {
		e := scatterer(18, period, wordBits)
		h, dense := whole(t, e, Options{}, l), whole(t, e, Options{}, fine)
		if gap := int(longestGap(h) >> l.stretchBits); gap > most || gap < l.sparseStretches {
			t.Errorf("with a store in %d steps, checkpoints are up to %d stretches apart, and should be %d to %d", period, gap, l.sparseStretches, most)
		}
		if limit := l.baseBytes + l.sparseBytesPerStretch*len(h.result.spans) + 2*aCopy; h.result.size > limit {
			t.Errorf("the timeline holds %d bytes, and may hold %d", h.result.size, limit)
		}
		if h.result.lastState().Root() != dense.End().Root() {
			t.Error("the timeline does not add up to the end state")
		}
		for at := uint64(0); at < 1<<e.Bits; at += 2003 {
			if err := h.Prove(t.Context(), at, at+1); err != nil || !slices.Equal(h.Witness(at), dense.Witness(at)) {
				t.Fatalf("the witness of leaf %d depends on the checkpoints: %v", at, err)
			}
		}
	}
}

func TestAHistoryWithNoCheckpointsHasTheSameSpanInLessMemory(t *testing.T) {
	e := scatterer(23, 7, 12)
	of := func(o Options) *History { return whole(t, e, o, layoutOf(Options{Bits: e.Bits})) }
	full, light := of(Options{}), of(Options{NoCheckpoints: true})
	if light.Span(0, e.Bits) != full.Span(0, e.Bits) || light.End().Root() != full.End().Root() {
		t.Error("its span or its end differs")
	}
	if t.Logf("%d bytes, against %d", light.result.size, full.result.size); light.result.size > full.result.size/10 {
		t.Error("it saves too little")
	}
}
