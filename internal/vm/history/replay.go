package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// replayer runs short parts of a finished history again. It is large, and
// cheaper to move than to make, so replayers are pooled.
type replayer struct {
	*timeline
	messages []merkle.Hash

	lead   *machine.CPU        // It runs from a checkpoint to where seek stops, and then holds the memory as it is there.
	stored [machine.Tiles]bool // These are false outside advance.
	nodes  machine.TileTree

	cpu       *machine.CPU // It goes on from there.
	tape      machine.Tape
	registers trace.Registers // where seek left the CPU
	hasher    hasher

	tree  tree
	climb climb
}

func (r *replayer) setCode(code *machine.Code) {
	r.lead.SetCode(code)
	r.cpu.SetCode(code)
}

// run leaves the next frames, and only those, on the tape.
func (r *replayer) run(frames int) {
	r.tape.Reset()
	r.cpu.Run(&r.tape, frames)
}

// rewind moves the lead to a checkpoint.
func (r *replayer) rewind(checkpoint int, message func(uint32) merkle.Hash) {
	r.lead.Reset(machine.Start{Registers: r.checkpoints[checkpoint].registers, Message: message, Tile: func(id machine.TileID, into *machine.Tile) {
		r.readTile(checkpoint, machine.Tiles+machine.Node(id), into)
	}})
}

func (r *replayer) message(index uint32) merkle.Hash { return machine.Message(r.messages, index) }

// advance moves the lead to the start of a frame, which must be in the timeline, or in the first idle stretch.
// It returns the checkpoint from which it ran, and leaves the tiles that it stored to in the climb.
func (r *replayer) advance(frame int) (checkpoint int) {
	checkpoint = r.checkpointBefore(frame / r.stretchFrames())
	r.rewind(checkpoint, r.message)
	r.registers = r.checkpoints[checkpoint].registers
	c := &r.climb
	c.height, c.changes = machine.TileHeight, c.changes[:0]
	for left := frame - r.checkpoints[checkpoint].stretch*r.stretchFrames(); left > 0; left -= framesAtOnce {
		r.tape.Reset()
		r.lead.Run(&r.tape, min(left, framesAtOnce))
		r.registers = r.tape.Registers[len(r.tape.Registers)-1]
		for _, s := range r.tape.Stores {
			if id := machine.Node(s.Word / tileWords); !r.stored[id] {
				r.stored[id], c.changes = true, append(c.changes, change{node: machine.Tiles + id})
			}
		}
	}
	for _, at := range c.changes {
		r.stored[at.node-machine.Tiles] = false
	}
	return checkpoint
}

// seek moves the CPU and the tree to the start of a frame. However many stores lie on the way, it hashes each tile once.
func (r *replayer) seek(frame int) {
	checkpoint, c := r.advance(frame), &r.climb
	read := func(name machine.Node, into *machine.Tile) {
		if tile := r.lead.Tile(machine.TileID(name - machine.Tiles)); tile != nil && name >= machine.Tiles {
			*into = *tile
		} else {
			r.readTile(checkpoint, name, into)
		}
	}
	r.cpu.Reset(machine.Start{Registers: r.registers, Message: r.message, Tile: func(id machine.TileID, into *machine.Tile) {
		read(machine.Tiles+machine.Node(id), into)
	}})
	r.tree.reset(read)
	slices.SortFunc(c.changes, func(a, b change) int { return cmp.Compare(a.node, b.node) })
	c.hashes = resize(c.hashes, len(c.changes))
	for i, at := range c.changes {
		r.nodes.Build(r.lead.Tile(machine.TileID(at.node - machine.Tiles)))
		c.hashes[i] = r.nodes[1]
	}
	r.tree.finish(c, nil)
}

// replayed is all that is in one stretch, by frame.
type replayed struct {
	streamed     bool
	effects      []machine.Frame
	seals, spans []merkle.Hash
}

func (r *replayer) stretch(number int) *replayed {
	frames := r.stretchFrames()
	roots := r.frameRoots(number)
	if roots != nil {
		r.advance(number * frames)
		r.tape.Reset()
		r.lead.Run(&r.tape, frames)
	} else {
		r.seek(number * frames)
		r.run(frames)
		roots = make([]merkle.Hash, frames)
		r.tree.store(&r.climb, r.tape.Stores)
		r.tree.finish(&r.climb, roots)
	}
	s := &replayed{streamed: r.Streamed, effects: slices.Clone(r.tape.Frames), seals: slices.Clone(r.hasher.seals(r.tape.Registers, roots))}
	s.spans = slices.Clone(r.hasher.spans(r.tape.Frames, s.seals))
	return s
}

// span is of a node that starts in the stretch's frame'th frame, and ends within the stretch.
func (s *replayed) span(frame int, start uint64, height int) trace.Span {
	switch {
	case height >= trace.FrameBits:
		height -= trace.FrameBits
		return trace.Span(batchhash.Root(s.spans[frame:][:1<<height], height))
	case height > 0:
		span, _ := trace.Join(start, height, s.span(frame, start, height-1), s.span(frame, start+1<<(height-1), height-1))
		return span
	case trace.IsSeal(start):
		return trace.Span(s.seals[frame])
	}
	return s.effects[frame][start%trace.FrameLeaves].LeafAt(start, s.streamed)
}

// firstRead is the number of steps before the first load from the i'th message
// or a later one, which must come between the given checkpoint and the next.
func (r *replayer) firstRead(checkpoint, i int) uint64 {
	steps, found := uint64(r.checkpoints[checkpoint].stretch*r.stretchFrames())*trace.FrameSteps, false
	r.rewind(checkpoint, func(index uint32) merkle.Hash {
		if !found && int(index) >= i {
			steps, found = steps+r.lead.Steps(), true
		}
		return machine.Message(r.messages, index)
	})
	for s := r.checkpoints[checkpoint].stretch; s < r.checkpoints[checkpoint+1].stretch && !found; s++ {
		r.tape.Reset()
		r.lead.Run(&r.tape, r.stretchFrames())
	}
	return steps
}
