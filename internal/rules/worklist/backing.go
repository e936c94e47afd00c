package worklist

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Executed is an epoch that a validator has executed, and so backs.
type Executed struct {
	Epoch uint64 // the epoch's own number, since a validator knows no game's id
	Start chain.StateRoot
	Inbox chain.Hash
	Span  chain.Span
	// Setup is SetupOf the inputs, or 0 if the seat does not say.
	Setup uint64
}

// SetupOf is a digest of all that decides a history besides its start and its inbox: the guest, its installation and the form of the trace.
// A restore can give an epoch the same start and inbox again, under other terms.
func SetupOf(in trace.EpochInputs) uint64 {
	var w wire.Writer
	in.Start, in.Inbox = chain.StateRoot{}, chain.Hash{}
	writeInputs(&w, in)
	sum := sha256.Sum256(w)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

func (e Executed) ranOn(in trace.EpochInputs) bool {
	return e.Start == in.Start && e.Inbox == in.Inbox && (e.Setup == 0 || e.Setup == SetupOf(in))
}

// Follow walks a backing of consecutive epochs down from the confirmed state, and returns the root that it backs in each game on the
// way. All but the last have been claimed. Under lists what is due under them, and CanClaim says whether to ask for the last.
//
// It passes over epochs that are confirmed, so a backing outlives a confirmation or a close. It stops at inputs that
// are not the ledger's, so a stale backing cannot spend a bond. And it reaches no game that builds on a rival, whatever that ends in.
func (x *Index) Follow(backing []Executed) (roots []chain.Node) {
	g := x.children[chain.Node{}]
	for _, e := range backing {
		switch {
		case g == nil:
			return roots
		case e.Epoch < chain.EpochOf(g.Epoch):
			continue
		case e.Epoch > chain.EpochOf(g.Epoch) || !e.ranOn(g.Inputs):
			return roots
		}
		roots = append(roots, g.Root(e.Span))
		g = x.children[g.Root(e.Span)]
	}
	return roots
}
