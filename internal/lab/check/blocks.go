package check

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// linkBlocks picks the chain to judge: of the blocks that descend from the
// genesis, the longest line. Any other block is a fork.
func (c *checker) linkBlocks() {
	linked := map[chain.Hash]*chain.Block{}
	var tip *chain.Block
	for _, b := range c.Blocks {
		if err := b.Verify(); err != nil {
			c.report(Fork, b.Height, "a replica served a block that does not match its header %s", b.Hash())
		}
		parent := linked[b.Parent]
		if b.Height == 1 && b.Parent == chain.Hash(c.id) || parent != nil && parent.Height+1 == b.Height {
			linked[b.Hash()], tip = b, b
		}
	}
	for b := tip; b != nil; b = linked[b.Parent] {
		c.blocks = append(c.blocks, b)
	}
	slices.Reverse(c.blocks)
	for _, b := range c.Blocks {
		if !c.holds(b.Height, b.Hash()) {
			c.report(Fork, b.Height, "block %s, with parent %s, is not on the longest chain from the genesis", b.Hash(), b.Parent)
		}
	}
}

// holds reports whether the chain has this header at this height.
func (c *checker) holds(height uint64, header chain.Hash) bool {
	return height >= 1 && height <= c.height() && c.block(height).Hash() == header
}

// checkReplicas returns the highest block that each replica served.
func (c *checker) checkReplicas() map[string]uint64 {
	served := map[string]uint64{}
	for _, client := range c.Clients {
		for _, s := range client.Served {
			served[s.Replica] = max(served[s.Replica], s.Height)
			if !c.holds(s.Height, s.Hash) && !c.setAside(s.Height) {
				c.report(Fork, s.Height, "replica %s served header %s at %s, which the chain does not hold", s.Replica, s.Hash, clock(s.At))
			}
		}
	}
	return served
}

// epoch is what the blocks say of one epoch.
type epoch struct {
	number                    uint64
	opened, closed, confirmed uint64 // heights, each 0 until it has come
	lastPage                  uint64 // the last block that took one of its pages
	terms                     *terms
	messages                  []chain.Message
	confirmation              *chain.Confirmation
}

// splitEpochs lists the epochs from the first to the one that is open.
func (c *checker) splitEpochs() []*epoch {
	epochs, confirmed := []*epoch{{number: 1, opened: 1, terms: c.terms[0]}}, 0
	for _, b := range c.blocks {
		o, open := &b.Outcome, epochs[len(epochs)-1]
		open.messages = append(open.messages, o.Messages...)
		for _, won := range o.Confirmations() {
			if confirmed < len(epochs)-1 {
				epochs[confirmed].confirmed, epochs[confirmed].confirmation = b.Height, &won
				confirmed++
			}
		}
		for _, e := range b.Entries {
			if page, ok := e.Move.(chain.PayPage); ok && page.Epoch-1 < uint64(len(epochs)) {
				epochs[page.Epoch-1].lastPage = b.Height
			}
		}
		if o.Closed != nil {
			open.closed = b.Height
			epochs = append(epochs, &epoch{number: open.number + 1, opened: b.Height + 1, terms: c.terms.of(open.number + 1)})
		}
	}
	return epochs
}

// movePosition is where the blocks hold a move.
type movePosition struct {
	height uint64
	epoch  uint64 // that was open
	number uint32 // among the epoch's withdrawals, if it is one
	kind   chain.Kind
}

// indexMoves finds each applied move by its id.
func (c *checker) indexMoves() map[chain.MoveID]movePosition {
	applied := map[chain.MoveID]movePosition{}
	for _, b := range c.blocks {
		number := b.Outcome.FirstWithdrawal
		for _, e := range b.Entries {
			id, kind := e.ID(c.id), e.Move.Kind()
			if first, ok := applied[id]; ok {
				c.report(AppliedTwice, b.Height, "%s %s was applied in block %d already", kind, id, first.height)
			} else {
				applied[id] = movePosition{b.Height, b.Outcome.Epoch, number, kind}
			}
			if kind == chain.KindWithdraw {
				number++
			}
		}
	}
	return applied
}
