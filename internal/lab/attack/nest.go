package attack

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// nest is some claims that share their first false leaf, and part from one
// another only after it. The honest side answers them all with one path, but
// they can fill the game lane by disputing one another.
//
// They part two by two, at a few seals that are called forks. So n claims have
// 2(n - 1) rivaled nodes at nearly every height, which is the most that any n
// claims can have. Each fork ends a forged frame, whose seal the judge accepts
// from one of each two rivals. A nest is safe for concurrent use.
type nest struct {
	frame  *forgedFrame
	forks  []uint64        // from the last to the first
	shared func() *forgery // the false leaf and the forged frames
}

// newNest reports false if no frame fits after the leaf that the claims share.
func newNest(t *truth, at, salt uint64, claims int) (*nest, bool) {
	// The last fork parts the most claims, so it gets the history's second half
	// to itself, the one before it the second quarter, and so on. A part needs
	// two frames, since its last seal is where the next forged frame starts from.
	n := &nest{frame: largestFrame(t.Inputs().Streamed)}
	for height := t.bits - 1; height > trace.FrameBits && len(n.forks) < bits.Len(uint(claims-1)); height-- {
		if start := (at>>height | 1) << height; start > at+1 {
			n.forks = append(n.forks, start+trace.FrameSteps)
		}
	}
	n.shared = sync.OnceValue(func() *forgery {
		f := &forgery{truth: t, sketch: sketch{kind: HistoryOnly, at: at}}
		f.leaves = map[uint64]chain.Span{at: altered(at, t.Span(at, 0), salt)}
		for _, fork := range n.forks {
			n.frame.write(f.leaves, fork)
		}
		f.buildSpans()
		return f
	})
	return n, len(n.forks) > 0
}

// ownLeaves are the seals in which the nest's i'th claim differs from its first.
// Each fork shows one bit of i, and the earliest shows all that are left.
func (n *nest) ownLeaves(i int) map[uint64]chain.Span {
	leaves := map[uint64]chain.Span{}
	for k, fork := range n.forks {
		variant := uint64(i >> k)
		if k < len(n.forks)-1 {
			variant %= 2
		}
		if variant > 0 {
			leaves[fork] = altered(fork, n.frame.after, variant)
		}
	}
	return leaves
}

// provable reports whether the judge accepts a leaf of one of the nest's claims
// as the end of a forged frame.
func (n *nest) provable(leaf chain.Node) bool {
	return slices.Contains(n.forks, leaf.Start) && leaf.Span == n.frame.after
}

// forgedFrame is a frame that no program executed. Under a false base that does
// not matter: the judge checks only that a seal follows from the seal and the
// effects before it.
type forgedFrame struct {
	streamed      bool
	effects       []trace.Effect
	before, after chain.Span // the seals
}

// largestFrame stores to chunks that lie evenly apart, so that its seal has the
// largest witness that there is.
func largestFrame(streamed bool) *forgedFrame {
	f := &forgedFrame{streamed: streamed}
	var chunks []uint32
	for i := range uint32(trace.FrameSteps) {
		chunk := i<<(trace.MemoryHeight-trace.FrameBits) + abi.MemoryStart/32
		chunks = append(chunks, chunk)
		f.effects = append(f.effects, trace.Effect{Word: trace.Word(4 * chunk), Value: uint64(i)})
	}
	memory := merkle.Prove(forgedMemory, trace.MemoryHeight, chunks)
	seal := func() chain.Span {
		root, _ := memory.Root(trace.MemoryHeight)
		return trace.SealOf(new(trace.Registers), root, streamed)
	}
	f.before = seal()
	for i, e := range f.effects {
		binary.LittleEndian.PutUint64(memory.Chunks[i][:], e.Value)
	}
	f.after = seal()
	return f
}

// forgedMemory is noise. It is no tree, but a witness never shows a node together
// with its children.
func forgedMemory(height int, index uint64) merkle.Hash {
	return sha256.Sum256(fmt.Append(nil, height, index))
}

// write puts the frame among a history's leaves, so that it ends at a position.
func (f *forgedFrame) write(leaves map[uint64]chain.Span, end uint64) {
	start := end - trace.FrameSteps
	leaves[start-1], leaves[end] = f.before, f.after
	for i, e := range f.effects {
		leaves[start+uint64(i)] = e.LeafAt(uint64(i), f.streamed)
	}
}

// witness proves the frame's seal, at a position of the history that holds it.
func (f *forgedFrame) witness(in *forgery, at uint64) []byte {
	epoch := in.truth.Inputs()
	return trace.NewWitness(epoch, at, trace.Source{
		Span: in.Span, Effects: f.effects, Memory: forgedMemory,
		Inbox: func(int, uint64) merkle.Hash { return epoch.Inbox }, // a seal shows only the root
	}).Bytes()
}
