package history

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// pipeline computes stretches on several cores.
//
// One goroutine executes, and fills tapes. A worker takes a tape, carries its
// stores up the memory's tree, and then hashes its seals and leaves. Only that
// last part, which is most of the work, is free of order. The climb is a line of
// stations, each a few rows of the tree, and a worker locks the next before it
// unlocks the last. So batches never overtake, and every station can be busy.
type pipeline struct {
	*epoch
	blank    chan *machine.Tape // has room for every tape that may be made
	tapes    int                // how many have been; only execute uses it
	executed chan *batch        // for the workers
	ordered  chan *batch        // the same, for the timeline

	entrance sync.Mutex // the station at which a worker takes a batch
	rowLocks [(trace.MemoryHeight + rowsPerLock - 1) / rowsPerLock]sync.Mutex
	tree     *tree
}

// rowsPerLock is a compromise: more stations share out a store-heavy epoch
// better, but a worker that has caught up with another sleeps at each one.
const rowsPerLock = 4

// batch is some consecutive legs.
type batch struct {
	tape       *machine.Tape // until it is hashed
	boundaries []boundary    // at the end of each leg

	hashed chan struct{} // closed once the rest, and the boundaries' seals, are filled in
	spans  []merkle.Hash
	stores []machine.Store
	roots  [upperTiers]climb // as it entered each tier above the bottom one
}

// compute extends the timeline from its last checkpoint, whose state is given,
// until it is complete or ctx ends. It returns the state in which execution ended.
func (h *History) compute(ctx context.Context, tl *timeline, state *machine.State) (end *machine.State) {
	p, r := newPipeline(tl.epoch, state), newRecorder(tl)
	var running sync.WaitGroup
	from, stretch := tl.last, len(tl.spans)
	running.Go(func() { end = p.execute(ctx, from, stretch, state) })
	for range p.workers() {
		running.Go(func() { new(worker).run(p) })
	}
	inputs, encoded := newInputDigest(tl.epoch), []byte(nil)
	for b := range p.ordered {
		<-b.hashed
		for s := range r.segments(b) {
			tl.add(s)
			if tl.File != nil {
				encoded = appendRecord(encoded[:0], s, inputs.upTo(ctx, s.end.read))
				tl.File.Append(encoded)
			}
		}
		h.report(r.stretches, &b.boundaries[len(b.boundaries)-1])
		tl.top.grow(tl.spans)
	}
	running.Wait()
	return end
}

func newPipeline(e *epoch, state *machine.State) *pipeline {
	tapes := e.workers() + 2
	p := &pipeline{
		epoch: e, tree: new(tree),
		blank: make(chan *machine.Tape, tapes), executed: make(chan *batch, tapes), ordered: make(chan *batch, 8*tapes),
	}
	p.tree.reset(func(name machine.Node, into *machine.Tile) { readStateTile(state, name, into) })
	return p
}

// execute runs from the start of a stretch to the halt or the last leaf, and returns the state there.
func (p *pipeline) execute(ctx context.Context, from boundary, stretch int, state *machine.State) *machine.State {
	defer close(p.ordered)
	defer close(p.executed)
	var messages []merkle.Hash
	cpu, read := machine.NewCPU(p.code), from.read
	cpu.Reset(machine.Start{Registers: from.registers, Tile: state.ReadTile, Message: func(index uint32) merkle.Hash {
		read = max(read, int(index)+1)
		if read > len(messages) {
			messages = p.inbox.await(ctx, read)
		}
		return machine.Message(messages, index)
	}})
	more := func() bool { return stretch < p.stretches() && !cpu.Halted() }
	for more() {
		if p.Yield != nil {
			p.Yield()
		}
		b := &batch{tape: p.takeTape(), boundaries: make([]boundary, 0, p.batchLegs), hashed: make(chan struct{})}
		b.tape.Reset()
		for len(b.boundaries) < p.batchLegs && more() {
			leg := min(p.legStretches, p.stretches()-stretch)
			cpu.Run(b.tape, leg*p.stretchFrames())
			stretch += leg
			b.boundaries = append(b.boundaries, boundary{
				registers: b.tape.Registers[len(b.tape.Registers)-1],
				steps:     from.steps + cpu.Steps(), read: read, halted: cpu.Halted(),
			})
		}
		if ctx.Err() != nil {
			return nil // The batch may have read zeros for messages that were yet to come.
		}
		p.executed <- b
		p.ordered <- b
	}
	return cpu.End(state)
}

// takeTape makes a tape only if none is free. Each takes megabytes, and an
// epoch that is executed while its messages arrive needs only one or two.
func (p *pipeline) takeTape() *machine.Tape {
	if len(p.blank) == 0 && p.tapes < cap(p.blank) {
		p.tapes++
		frames := min(p.batchLegs*p.legStretches, p.stretches()) * p.stretchFrames()
		return &machine.Tape{Frames: make([]machine.Frame, 0, frames), Registers: make([]trace.Registers, 0, frames)}
	}
	return <-p.blank
}

// worker is one core's scratch space.
type worker struct {
	climb  climb
	roots  []merkle.Hash // at the end of each frame: first of memory, and then of the whole state
	hasher hasher
}

func (w *worker) run(p *pipeline) {
	for {
		b, ok := w.climbTree(p)
		if !ok {
			return
		}
		w.hash(p, b)
		p.blank <- b.tape
		b.tape = nil
		close(b.hashed)
	}
}

// climbTree takes the next batch, and finds the root of memory after each of its
// frames. It reports false if there are no more batches.
func (w *worker) climbTree(p *pipeline) (*batch, bool) {
	c, held := &w.climb, &p.entrance
	held.Lock()
	b, ok := <-p.executed
	if !ok {
		held.Unlock()
		return nil, false
	}
	for height := range trace.MemoryHeight {
		if next := &p.rowLocks[height/rowsPerLock]; next != held {
			next.Lock()
			held.Unlock()
			held = next
		}
		if height > 0 && height%machine.TileHeight == 0 {
			b.roots[height/machine.TileHeight-1] = climb{changes: slices.Clone(c.changes), hashes: slices.Clone(c.hashes)}
		}
		if height == 0 {
			p.tree.store(c, b.tape.Stores)
		} else {
			p.tree.lift(c)
		}
	}
	w.roots = resize(w.roots, len(b.tape.Frames))
	p.tree.finish(c, w.roots)
	held.Unlock()
	b.stores = slices.Clone(b.tape.Stores)
	return b, true
}

// framesAtOnce is enough to fill the widest batches of hashes, and few enough to stay in a core's cache.
const framesAtOnce = 64

func (w *worker) hash(p *pipeline, b *batch) {
	frameSpans := make([]merkle.Hash, 0, len(b.tape.Frames))
	for from := 0; from < len(b.tape.Frames); from += framesAtOnce {
		to := min(from+framesAtOnce, len(b.tape.Frames))
		seals := w.hasher.seals(b.tape.Registers[from:to], w.roots[from:to])
		frameSpans = append(frameSpans, w.hasher.spans(b.tape.Frames[from:to], seals)...)
		copy(w.roots[from:], seals)
	}
	for i := range b.boundaries {
		b.boundaries[i].seal = w.roots[min((i+1)*p.legStretches*p.stretchFrames(), len(w.roots))-1]
	}
	b.spans = reduce(frameSpans, p.stretchBits-trace.FrameBits)
}
