package history

import (
	"context"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// TwoLevel is the history of two-level BoLD, whose leaves are state roots. The
// upper level has one for each stretch. The lower has one for each step, and is
// computed a stretch at a time, when a dispute gets there. The place of a seal
// is a step that does nothing, so that both designs commit to the same trace.
//
// It shares the interpreter, the pipeline, the archive and the batched hashing
// with History, so that a comparison measures the designs and not their tuning.
type TwoLevel struct {
	*result
	crowns, pieces cache[pyramid]
}

// pieceBits is the lowest height that is kept of a stretch's tree, its crown.
// Whole trees would take 4 MiB each.
const pieceBits = 8

// NewTwoLevel computes the upper level of an epoch, with stretches of 2^lower leaves.
func NewTwoLevel(ctx context.Context, e machine.Epoch, lower, cores int) (*TwoLevel, error) {
	l := defaultLayout
	l.coarse, l.stretchBits, l.batchStretches, l.gapStretches = true, lower, 2, 1
	h, err := newWithLayout(e.Start, e.Program, Options{Bits: e.Bits, Cores: cores}, l)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	h.Append(e.Inbox)
	h.CloseInbox()
	if err := h.Wait(ctx); err != nil {
		return nil, err
	}
	r := h.result
	r.top = newPyramid(r.spans, r.last.seal, r.Bits-lower)
	return &TwoLevel{result: r}, nil
}

// coarsen moves each store to its stretch's last frame, so that they share their paths.
func (w *worker) coarsen(p *pipeline, b *batch) {
	for i := range b.tape.Stores {
		b.tape.Stores[i].Frame |= uint32(p.stretchFrames() - 1)
	}
}

// sealStretches gives each stretch its end state for a span.
func (w *worker) sealStretches(p *pipeline, b *batch) {
	for i := range b.marks {
		m := &b.marks[i]
		m.seal = merkle.Pair(m.registers.Root(), w.roots[(i+1)*p.stretchFrames()-1])
		b.spans = append(b.spans, m.seal)
	}
}

// Upper is the root of the end states of 2^height stretches.
func (t *TwoLevel) Upper(stretch uint64, height int) merkle.Hash {
	return t.top.node(height, stretch>>height)
}

// Lower is the root of the states after 2^height steps of one stretch.
func (t *TwoLevel) Lower(start uint64, height int) merkle.Hash {
	if height < pieceBits {
		return t.pieces.get(int(start>>pieceBits), func() (p pyramid) {
			t.stateRoots(start>>pieceBits<<pieceBits, 1<<pieceBits, func(roots []merkle.Hash) { p = newPiece(roots) })
			return p
		}).node(height, start%(1<<pieceBits)>>height)
	}
	first, leaves := start>>t.stretchBits<<t.stretchBits, 1<<t.stretchBits
	return t.crowns.get(int(start>>t.stretchBits), func() pyramid {
		var spans []merkle.Hash
		t.stateRoots(first, leaves, func(roots []merkle.Hash) {
			if len(spans)<<pieceBits+len(roots) == leaves { // a sub-claim shows its last leaf
				t.pieces.get(int(first+uint64(leaves)-1)>>pieceBits, func() pyramid { return newPiece(roots[len(roots)-1<<pieceBits:]) })
			}
			spans = append(spans, reduce(roots, pieceBits)...)
		})
		return newPyramid(spans, merkle.Hash{}, t.stretchBits-pieceBits)
	}).node(height-pieceBits, (start-first)>>height)
}

func newPiece(roots []merkle.Hash) pyramid {
	return newPyramid(slices.Clone(roots), merkle.Hash{}, pieceBits)
}

// stateRoots replays some leaves, and hands over the state after each, a batch at a time.
func (t *TwoLevel) stateRoots(start uint64, leaves int, take func([]merkle.Hash)) {
	r := t.replayer()
	defer t.release(r)
	r.seek(t.frameOf(start), true)
	for ; leaves > 0; leaves -= len(r.tape.Frames) * trace.FrameLeaves {
		r.run(min(leaves, 4096) / trace.FrameLeaves)
		take(r.steps.hash(r))
	}
}

// stepHasher finds the state root after every step on a tape. It hashes only
// the nodes that a step changed, and each row of them in one batch.
type stepHasher struct {
	effects     []trace.Effect
	stores      []machine.Store
	pairs, row  []merkle.Hash
	memoryRoots []merkle.Hash
}

func (s *stepHasher) hash(r *replayer) []merkle.Hash {
	before := r.registers
	s.effects, s.stores = s.effects[:0], s.stores[:0]
	for f := range r.tape.Frames {
		frame := &r.tape.Frames[f]
		frame[trace.FrameSteps] = trace.Effect{PC: frame[trace.FrameSteps-1].PC}
		s.effects = append(s.effects, frame[:]...)
	}
	chunks := (*[8]merkle.Hash)(unsafe.Pointer(&r.registers))
	s.pairs = s.pairs[:0]
	for i, e := range s.effects {
		r.registers.Apply(e)
		s.pairs = append(s.pairs, chunks[0], chunks[1])
		if quarter := e.Word / 8; quarter > 0 && quarter < 4 {
			s.pairs = append(s.pairs, chunks[2*quarter], chunks[2*quarter+1])
		} else if e.Word.IsMemory() {
			s.stores = append(s.stores, machine.Store{Frame: uint32(i), Word: e.Word, Value: e.Value})
		}
	}
	s.climbRegisters(before)

	s.memoryRoots = resize(s.memoryRoots, len(s.effects))
	r.tree.store(&r.climb, s.stores)
	r.tree.finish(&r.climb, s.memoryRoots)
	s.pairs = s.pairs[:0]
	for i, root := range s.memoryRoots {
		s.pairs = append(s.pairs, s.row[i], root)
	}
	return s.hashPairs()
}

// climbRegisters takes the changed pairs of chunks up to a root for each step.
func (s *stepHasher) climbRegisters(before trace.Registers) {
	var quarters [4]merkle.Hash
	merkle.Pairs(quarters[:], chunks([]trace.Registers{before}))
	halves := [2]merkle.Hash{{}, merkle.Pair(quarters[2], quarters[3])}

	row := s.hashPairs()
	for _, e := range s.effects {
		quarter := e.Word / 8
		if quarters[0], row = row[0], row[1:]; quarter > 0 && quarter < 4 {
			quarters[quarter], row = row[0], row[1:]
		}
		if s.pairs = append(s.pairs, quarters[0], quarters[1]); e.Word/16 == 1 {
			s.pairs = append(s.pairs, quarters[2], quarters[3])
		}
	}
	row = s.hashPairs()
	for _, e := range s.effects {
		if halves[0], row = row[0], row[1:]; e.Word/16 == 1 {
			halves[1], row = row[0], row[1:]
		}
		s.pairs = append(s.pairs, halves[0], halves[1])
	}
	s.hashPairs()
}

func (s *stepHasher) hashPairs() []merkle.Hash {
	s.row = resize(s.row, len(s.pairs)/2)
	merkle.Pairs(s.row, s.pairs)
	s.pairs = s.pairs[:0]
	return s.row
}

// Step returns what the step at a position does, and opens the state before it
// as if it were the first of an epoch.
func (t *TwoLevel) Step(at uint64) (trace.Effect, []byte) {
	r := t.replayer()
	defer t.release(r)
	r.seek(t.frameOf(at), true)
	r.run(1)
	frame, registers := &r.tape.Frames[0], r.registers
	var stores []machine.Store
	for _, e := range frame[:at%trace.FrameLeaves] {
		if registers.Apply(e); e.Word.IsMemory() {
			stores = append(stores, machine.Store{Word: e.Word, Value: e.Value})
		}
	}
	r.tree.store(&r.climb, stores)
	r.tree.finish(&r.climb, nil)
	ctx := trace.Context{Program: trace.Program{Entry: registers[0], DataStart: t.program.DataStart}}
	if at == 0 {
		registers = t.start.Registers()
	}
	source := trace.Source{Registers: registers, Memory: r.tree.node, Inbox: t.inboxNode}
	return frame[at%trace.FrameLeaves], trace.NewWitness(ctx, 0, source).Bytes()
}

// After is the state that an effect leaves, given a witness of the state before it.
func After(w *trace.Witness, e trace.Effect) merkle.Hash {
	if chunk := w.Memory.Chunk(uint32(e.Word / 4)); chunk != nil && e.Word.IsMemory() {
		binary.LittleEndian.PutUint64(chunk[e.Word%4*8:], e.Value)
	}
	w.Registers.Apply(e)
	memory, _ := w.Memory.Root(trace.MemoryHeight)
	return merkle.Pair(w.Registers.Root(), memory)
}
