package trace_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// naiveSpan joins leaves level by level, from the bottom up.
func naiveSpan(start uint64, level []trace.Span) (trace.Span, bool) {
	for height := 1; len(level) > 1; height++ {
		var above []trace.Span
		for i := 0; i < len(level); i += 2 {
			span, ok := trace.Join(start+uint64(i/2)<<height, height, level[i], level[i+1])
			if !ok {
				return trace.Span{}, false
			}
			above = append(above, span)
		}
		level = above
	}
	return level[0], true
}

// Every stretch of two frames is tried with sound leaves, and with each leaf in
// turn made too large to pack.
func TestFoldingAndClimbingAgreeWithJoiningLevelByLevel(t *testing.T) {
	for height := range 8 {
		size := 1 << height
		for start := uint64(0); start < 2*trace.FrameLeaves; start += uint64(size) {
			for large := -1; large < size; large++ {
				leaves := make([]trace.Span, size)
				for i := range leaves {
					if leaves[i][0] = byte(i + 1); i == large {
						leaves[i][31] = 1
					}
				}
				want, sound := naiveSpan(start, leaves)
				if got, ok := trace.Fold(start, height, leaves, false); ok != sound || ok && got != want {
					t.Fatalf("Fold of %d leaves from %d, with leaf %d large: %v, %v", size, start, large, got, ok)
				}
				var path []trace.Span
				for h := range height {
					sibling, _ := naiveSpan(start+uint64(size-2<<h), leaves[size-2<<h:][:1<<h])
					path = append(path, sibling)
				}
				if shown := large < 0 || large >= size-2; shown && trace.EndsWith(want, start, trace.StateRoot(leaves[size-1]), path) != sound {
					t.Fatalf("EndsWith of %d leaves from %d, with leaf %d large, is not %v", size, start, large, sound)
				}
				if want[0]++; trace.EndsWith(want, start, trace.StateRoot(leaves[size-1]), path) {
					t.Fatalf("another span of %d leaves from %d ends in the same way", size, start)
				}
			}
		}
	}
}

func TestOnlyAPowerOfTwoOfSpansFolds(t *testing.T) {
	if _, ok := trace.Fold(0, -1, make([]trace.Span, 2), false); ok {
		t.Error("two spans fold below a leaf")
	}
	for height := range 5 {
		for n := range 40 {
			if _, ok := trace.Fold(0, height, make([]trace.Span, n), false); ok != (n > 0 && n&(n-1) == 0 && n <= 1<<height) {
				t.Errorf("%d spans under height %d: %v", n, height, ok)
			}
		}
	}
}

func TestTheShapeOfAHistory(t *testing.T) {
	a, b := merkle.Hash{1}, merkle.Hash{2}
	if trace.Steps(6) != 63 || trace.Steps(32) != 63<<26 || trace.RightBase(trace.Base(a), trace.Span(b)) != trace.Base(merkle.Pair(a, b)) {
		t.Error("a frame is not 63 steps, or a base is not chained from the left")
	}
	if 1<<trace.InboxHeight != abi.MaxMessages || 32<<trace.MemoryHeight != abi.MemoryEnd || 32<<trace.PageHeight != len(trace.Page{}) {
		t.Error("a tree is not the size of what it holds")
	}
}

func TestAPageLeadsToTheSealFromItsPlaceInTheOutbox(t *testing.T) {
	const number = 5
	var page trace.Page
	_, _ = rand.NewChaCha8([32]byte{}).Read(page[:])
	var chunks []merkle.Hash
	for chunk := range slices.Chunk(page[:], 32) {
		chunks = append(chunks, merkle.Hash(chunk))
	}
	// All the rest of memory is zero, so the page's siblings are.
	pages := slices.Repeat([]merkle.Hash{merkle.Zero(6)}, abi.Outbox/2048+number)
	pages = append(pages, merkle.Root(chunks, 6))
	var path [trace.PagePathLen]merkle.Hash
	for height := 6; height < trace.MemoryHeight; height++ {
		path[height-6] = merkle.Zero(height)
		if len(pages)%2 == 1 {
			pages = append(pages, merkle.Zero(height))
		}
		for i := range len(pages) / 2 {
			pages[i] = merkle.Pair(pages[2*i], pages[2*i+1])
		}
		pages = pages[:len(pages)/2]
	}
	registers := merkle.Hash{'r'}
	if path[len(path)-1] = registers; trace.SealWithPage(number, &page, &path) != trace.StateRoot(merkle.Pair(registers, pages[0])) {
		t.Fatal("it leads elsewhere")
	}
}

func TestAnEffectWritesARegisterAWordOfMemoryOrNothing(t *testing.T) {
	const first, end = abi.MemoryStart / 8, abi.MemoryEnd / 8
	for word, want := range map[trace.Word]bool{0: true, 1: true, 31: true, 32: false, first - 1: false, first: true, end - 1: true, end: false} {
		if _, ok := trace.ParseEffect(trace.Effect{Word: word}.Leaf()); ok != want {
			t.Errorf("a write to word %d: %v", word, ok)
		}
	}
}

func TestAWitnessShowsTheInstructionAndItsOperandAndNothingElse(t *testing.T) {
	const pc, loadOpcode, storeOpcode = abi.MemoryStart + 36, 0x03, 0x23
	p := trace.Program{Entry: pc, DataStart: pc + 4}
	for _, base := range []uint64{0, abi.MemoryStart, abi.MemoryEnd - 1, abi.Inbox + 13, abi.InboxEnd} {
		for offset := int32(-2048); offset < 2048; offset++ {
			imm, address := uint32(offset)&0xfff, base+uint64(offset)
			wantMemory, wantInbox := []uint32{pc / 32}, []uint32(nil)
			if address/32 != pc/32 && address >= abi.MemoryStart && address < abi.MemoryEnd {
				wantMemory = slices.Sorted(slices.Values([]uint32{pc / 32, uint32(address / 32)}))
			} else if address >= abi.Inbox && address < abi.InboxEnd {
				wantInbox = []uint32{uint32((address - abi.Inbox) / 32)}
			}
			w, rs1 := trace.Witness{Registers: trace.Registers{31: base}}, uint32(31)
			if base == 0 {
				rs1 = 0 // x0 is zero, though the pc is kept in its place
			}
			for _, instruction := range []uint32{imm<<20 | rs1<<15 | loadOpcode, imm>>5<<25 | 31<<20 | rs1<<15 | imm&31<<7 | storeOpcode} {
				code := func(uint32) merkle.Hash {
					return merkle.Hash{4: byte(instruction), byte(instruction >> 8), byte(instruction >> 16), byte(instruction >> 24)}
				}
				if memory, inbox := w.Needs(p, 0, code); !slices.Equal(memory, wantMemory) || !slices.Equal(inbox, wantInbox) {
					t.Fatalf("%#x with base %#x needs the chunks %v and the messages %v", instruction, base, memory, inbox)
				}
			}
		}
	}
	w := trace.Witness{Effects: []trace.Effect{{PC: pc + 4, Word: 5}}}
	for _, at := range []uint64{1, trace.FrameSteps} { // a step whose pc is not code, and a seal that wrote no memory
		if memory, inbox := w.Needs(p, at, nil); len(memory)+len(inbox) > 0 {
			t.Errorf("leaf %d needs the chunks %v and the messages %v", at, memory, inbox)
		}
	}
}
