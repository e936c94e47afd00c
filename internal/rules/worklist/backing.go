package worklist

import "github.com/kestrel-bridge/kestrel/chain"

// Executed is an epoch that a validator has executed, and so backs.
type Executed struct {
	Epoch uint64 // the epoch's own number, since a validator knows no game's id
	Start chain.StateRoot
	Inbox chain.Hash
	Span  chain.Span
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
		case e.Epoch > chain.EpochOf(g.Epoch) || e.Start != g.Inputs.Start || e.Inbox != g.Inputs.Inbox:
			return roots
		}
		roots = append(roots, g.Root(e.Span))
		g = x.children[g.Root(e.Span)]
	}
	return roots
}
