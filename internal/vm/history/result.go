package history

import (
	"iter"
	"slices"
	"sort"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// result is a finished history. It never changes.
type result struct {
	*timeline
	messages  []merkle.Hash
	inboxTree pyramid // the inbox's nodes of height inboxKept and more
	end       *machine.State

	// The last frame is never streamed, though it was hashed like the rest. These take the place of all that it is in.
	lastFrame *replayed
	lastSpans [machine.MaxBits + 1]trace.Span // by height, from a frame's up

	id uint64 // in its Cache
}

// inboxKept is the lowest height at which the inbox's tree is kept.
const inboxKept = 6

// newResult takes a complete timeline and its last state.
func newResult(tl *timeline, messages []merkle.Hash, end *machine.State) *result {
	r := &result{timeline: tl, messages: messages, end: end}
	r.id = tl.Cache.admit(r)
	var bottom []merkle.Hash
	for group := range slices.Chunk(messages, 1<<inboxKept) {
		bottom = append(bottom, batchhash.Root(group, inboxKept))
	}
	r.inboxTree.finish(bottom, merkle.Zero(inboxKept))
	var idle merkle.Hash
	if len(tl.spans) < tl.stretches() {
		idle = batchhash.Root(r.stretch(len(tl.spans)).spans, tl.stretchBits-trace.FrameBits)
	}
	tl.top.finish(tl.spans, idle)
	r.hashLastFrame()
	return r
}

func (r *result) hashLastFrame() {
	end := uint64(1) << r.Bits
	frame := r.frameOf(end - 1)
	effects := r.stretch(frame / r.stretchFrames()).effects[frame%r.stretchFrames()]
	r.lastFrame = &replayed{effects: []machine.Frame{effects}, seals: []merkle.Hash{merkle.Hash(r.end.Root())}}
	for height := trace.FrameBits; height <= r.Bits; height++ {
		r.lastSpans[height], _ = trace.Spans(r.span).Join(end-1<<height, height) // True leaves are well formed.
	}
}

// frameOf is the frame of the leaf at a position. The first idle frame stands for all the rest.
func (r *result) frameOf(at uint64) int {
	return min(int(at>>trace.FrameBits), len(r.spans)*r.stretchFrames())
}

func (r *result) span(start uint64, height int) trace.Span {
	switch left := 1<<r.Bits - start; {
	case height >= trace.FrameBits && left == 1<<height:
		return r.lastSpans[height]
	case left <= trace.FrameLeaves:
		return r.lastFrame.span(0, start, height)
	case height >= r.stretchBits:
		return trace.Span(r.top.node(height-r.stretchBits, start>>height))
	}
	frame := r.frameOf(start)
	return r.stretch(frame/r.stretchFrames()).span(frame%r.stretchFrames(), start, height)
}

// witnesses yields the witnesses of the leaves from one position up to
// another, which must lie in one frame.
func (r *result) witnesses(from, to uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		replay := r.replayer()
		defer r.release(replay)
		replay.seek(r.frameOf(from))
		replay.run(1)
		inputs := trace.EpochInputs{Program: r.program, Start: r.before.Root()}
		source := trace.Source{
			Span: r.span, Effects: replay.tape.Frames[0][:trace.FrameSteps],
			Registers: replay.registers, Memory: replay.tree.node, Inbox: r.inboxNode,
		}
		var opening []byte
		if from < trace.FrameLeaves {
			source.Registers = r.start.Registers()
			if len(r.Image) > 0 {
				opening = r.before.Opening(r.Image).Bytes()
			}
		}
		for at := from; at < to; at++ {
			if !yield(at, slices.Concat(opening, trace.NewWitness(inputs, at, source).Bytes())) {
				return
			}
		}
	}
}

// inboxNode is the inbox as a merkle.Nodes.
func (r *result) inboxNode(height int, index uint64) merkle.Hash {
	if height >= inboxKept {
		return r.inboxTree.node(height-inboxKept, index)
	}
	n := uint64(len(r.messages))
	return batchhash.Root(r.messages[min(index<<height, n):min((index+1)<<height, n)], height)
}

// firstRead is the number of steps before the first load from the i'th message
// or a later one, or all the steps if there is none.
func (r *result) firstRead(i int) uint64 {
	before := sort.Search(len(r.checkpoints)-1, func(c int) bool { return r.checkpoints[c+1].read > i })
	if before == len(r.checkpoints)-1 {
		return r.last.steps
	}
	replay := r.replayer()
	defer r.release(replay)
	return replay.firstRead(before, i)
}
