package worklist

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// stepProofSize is the weight of the proof of any leaf but a seal.
const stepProofSize = 4 << 10

// A step's witness has a base and a path, the frame's earlier effects, and the registers. It opens the chunk of its
// instruction and at most one more, which is of memory or of the inbox. No path in either tree is longer than MemoryHeight.
const maxStepWitness = (1+31)*32 + (trace.FrameSteps-1)*trace.EffectSize + 32*8 + 2*3 + 2*(4+32+trace.MemoryHeight*32) + 32

// A true proof that outweighed its question would be refused, and a lie would win. This does not compile if one could.
const _ = uint(stepProofSize - (1 + chain.NodeSize + 4 + maxStepWitness))

// Weight is the length of the longest move of a name that the ledger could take.
func Weight(c chain.Constants, name chain.Name) int {
	switch n := name.Node; {
	case name.Kind == chain.KindSplit:
		return chain.Size(chain.Split{}) + len(chain.Span{})<<c.SplitWidth(n.Height)
	case name.Kind == chain.KindProve && !trace.IsSeal(n.Start):
		return stepProofSize
	}
	return name.Kind.MaxSize()
}
