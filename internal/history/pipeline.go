package history

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// pipeline computes stretches on several cores.
//
// A worker takes one batch all the way: it executes it, carries its stores up
// the memory's tree, and then hashes its seals and leaves. Only that last part,
// which is most of the work, is free of order. The rest is a line of stations,
// the CPU and then each few rows of the tree, and a worker locks the next before
// it unlocks the last. So batches never overtake, and every station can be busy.
type pipeline struct {
	*epoch
	batches chan chan *batch // promised in order, kept in any order

	cpuLock  sync.Mutex
	cpu      *machine.CPU
	executed int  // stretches
	from     mark // where the CPU started
	read     int  // as in mark
	messages []merkle.Hash

	rowLocks [(trace.MemoryHeight + rowsPerLock - 1) / rowsPerLock]sync.Mutex
	tree     *tree
}

// rowsPerLock is a compromise: more stations share out a store-heavy epoch
// better, but a worker that has caught up with another sleeps at each one.
const rowsPerLock = 4

// batch is what is left of some consecutive stretches once they are hashed.
type batch struct {
	marks       []mark // at the end of each
	spans       []merkle.Hash
	stores      []machine.Store
	tileChanges []change
	tileRoots   []merkle.Hash
}

// compute extends the archive from its last checkpoint, whose state is given,
// until it is complete or ctx ends.
func (h *History) compute(ctx context.Context, a *archive, state *machine.State, file *file) {
	p := newPipeline(ctx, a, state)
	var workers sync.WaitGroup
	for range p.Cores {
		workers.Go(func() { new(worker).run(ctx, p) })
	}
	go func() {
		workers.Wait()
		close(p.batches)
	}()
	r := newRecorder(a)
	for promise := range p.batches {
		b := <-promise
		for s := range r.segments(b) {
			a.add(s)
			file.append(ctx, s)
		}
		h.report(r.stretches, &b.marks[len(b.marks)-1])
	}
}

func newPipeline(ctx context.Context, a *archive, state *machine.State) *pipeline {
	p := &pipeline{
		epoch: a.epoch, batches: make(chan chan *batch, 16*a.Cores),
		cpu: machine.NewCPU(a.code), executed: len(a.spans), from: a.last, read: a.last.read,
		tree: newTree(),
	}
	p.cpu.Reset(machine.Start{Registers: a.last.registers, Tile: state.ReadTile, Message: func(index uint32) merkle.Hash {
		p.read = max(p.read, int(index)+1)
		if p.read > len(p.messages) {
			p.messages = p.inbox.await(ctx, p.read)
		}
		return machine.Message(p.messages, index)
	}})
	var c climb
	c.startAtTiles()
	for id, root := range state.TileRoots() {
		c.addTile(id, root)
	}
	p.tree.readTile = state.ReadTile
	p.tree.finish(&c, nil)
	return p
}

// worker is one core's scratch space.
type worker struct {
	tape   machine.Tape
	climb  climb
	roots  []merkle.Hash // of memory, at the end of each frame
	hasher hasher
}

func (w *worker) run(ctx context.Context, p *pipeline) {
	for {
		p.cpuLock.Lock()
		b := w.execute(p)
		if len(b.marks) == 0 || ctx.Err() != nil {
			p.cpuLock.Unlock()
			return
		}
		promise := make(chan *batch, 1)
		p.batches <- promise
		w.climbTree(p, b, &p.cpuLock)
		w.hash(p, b)
		promise <- b
	}
}

// execute runs the next batch, which is empty after the halt or the last leaf.
func (w *worker) execute(p *pipeline) *batch {
	b := new(batch)
	w.tape.Reset()
	for len(b.marks) < p.batchStretches && p.executed < p.stretches() && !p.cpu.Halted() {
		if b.marks == nil {
			b.marks = make([]mark, 0, p.batchStretches)
		}
		p.cpu.Run(&w.tape, p.stretchFrames())
		p.executed++
		b.marks = append(b.marks, mark{
			registers: w.tape.Registers[len(w.tape.Registers)-1],
			steps:     p.from.steps + p.cpu.Steps(), read: p.read, halted: p.cpu.Halted(),
		})
	}
	return b
}

// climbTree finds the root of memory after each frame. It takes over the lock
// of the station that the worker is at.
func (w *worker) climbTree(p *pipeline, b *batch, held *sync.Mutex) {
	c := &w.climb
	if p.coarse {
		w.coarsen(p)
	}
	for height := range trace.MemoryHeight {
		if next := &p.rowLocks[height/rowsPerLock]; next != held {
			next.Lock()
			held.Unlock()
			held = next
		}
		if height == machine.TileHeight {
			b.tileChanges, b.tileRoots = slices.Clone(c.changes), slices.Clone(c.hashes)
		}
		if height == 0 {
			p.tree.store(c, w.tape.Stores)
		} else {
			p.tree.lift(c)
		}
	}
	w.roots = resize(w.roots, len(w.tape.Frames))
	p.tree.finish(c, w.roots)
	held.Unlock()
	b.stores = slices.Clone(w.tape.Stores)
}

func (w *worker) hash(p *pipeline, b *batch) {
	if p.coarse {
		w.sealStretches(p, b)
		return
	}
	frames := p.stretchFrames()
	frameSpans := make([]merkle.Hash, 0, len(w.tape.Frames))
	for i := range b.marks {
		from, to := i*frames, (i+1)*frames
		seals := w.hasher.seals(w.tape.Registers[from:to], w.roots[from:to])
		b.marks[i].seal = seals[frames-1]
		frameSpans = append(frameSpans, w.hasher.spans(w.tape.Frames[from:to], seals)...)
	}
	b.spans = reduce(frameSpans, p.stretchBits-trace.FrameBits)
}
