package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The file has a record for each segment. A restart takes them up to the first whose checksum fails or whose
// inputs are not this epoch's. The memory that they add up to must give the last one's seal, or all are dropped.
// Change fileFormat whenever the same inputs would give other bytes.
const fileFormat = "kestrel history 6"

var (
	errDamaged = errors.New("a record is damaged")
	errStale   = errors.New("a record belongs to another start state or inbox")
)

// savedSegment is a segment as a record of the file holds it.
type savedSegment struct {
	segment
	inputs merkle.Hash // see inputDigest
}

// inputDigest is a digest of everything on which the history depends, up to
// some checkpoint: the format, the program, the start state, and the part of
// the inbox that had been read, with the zeros past its end. A record that
// holds the right digest is right however the rest of the inbox turns out.
type inputDigest struct {
	inbox *inbox
	hash  hash.Hash
	read  int
}

func newInputDigest(e *epoch) *inputDigest {
	d := &inputDigest{inbox: e.inbox, hash: sha256.New()}
	fmt.Fprintln(d.hash, fileFormat, e.Bits, e.stretchBits, e.program.Entry, e.program.DataStart, e.start.Root())
	if e.Streamed {
		fmt.Fprintln(d.hash, "streamed")
	}
	return d
}

// upTo waits for the first `read` messages, which must be no fewer than last time.
func (d *inputDigest) upTo(ctx context.Context, read int) (sum merkle.Hash) {
	messages := d.inbox.await(ctx, read)
	for ; d.read < read; d.read++ {
		sum = machine.Message(messages, uint32(d.read))
		d.hash.Write(sum[:])
	}
	d.hash.Sum(sum[:0])
	return sum
}

func appendRecord(b []byte, s *segment, inputs merkle.Hash) []byte {
	w := wire.Writer(b)
	w.B32(inputs)
	w.B32(s.end.seal)
	for _, value := range &s.end.registers {
		w.U64(value)
	}
	w.U64(s.end.steps)
	w.U32(uint32(s.end.read))
	w.Bool(s.end.halted)
	wire.WriteList(&w, s.spans, writeHash)
	wire.WriteList(&w, s.words, func(word entry[trace.Word, uint64], w *wire.Writer) {
		w.U32(uint32(word.key))
		w.U64(word.value)
	})
	wire.WriteList(&w, s.roots, func(root entry[machine.Node, merkle.Hash], w *wire.Writer) {
		w.U32(uint32(root.key))
		w.B32(root.value)
	})
	wire.WriteList(&w, s.frameRoots, writeHash)
	return w
}

func parseRecord(b []byte) (*savedSegment, error) {
	from := wire.NewReader(b)
	r := &savedSegment{inputs: from.B32()}
	r.end.seal = from.B32()
	for i := range r.end.registers {
		r.end.registers[i] = from.U64()
	}
	r.end.steps, r.end.read, r.end.halted = from.U64(), int(from.U32()), from.Bool()
	r.spans = wire.ReadList(from, 32, readHash)
	r.words = wire.ReadList(from, 4+8, readWord)
	r.roots = wire.ReadList(from, 4+32, readRoot)
	r.frameRoots = wire.ReadList(from, 32, readHash)
	if from.Done() != nil || len(r.spans) == 0 {
		return nil, errDamaged
	}
	return r, nil
}

func writeHash(h merkle.Hash, w *wire.Writer) { w.B32(h) }

func readHash(from *wire.Reader) merkle.Hash { return from.B32() }

func readWord(from *wire.Reader) entry[trace.Word, uint64] {
	w := entry[trace.Word, uint64]{trace.Word(from.U32()), from.U64()}
	if !w.key.IsMemory() {
		from.Fail()
	}
	return w
}

func readRoot(from *wire.Reader) entry[machine.Node, merkle.Hash] {
	root := entry[machine.Node, merkle.Hash]{machine.Node(from.U32()), from.B32()}
	if root.key >= 2*machine.Tiles {
		from.Fail()
	}
	return root
}
