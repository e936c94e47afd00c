package check

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// linkBlocks picks the chain to judge: of the blocks that descend from the
// genesis, the longest line. Any other block is a fork.
func (c *checker) linkBlocks() error {
	served := c.outlineBlocks()
	if len(served) == 0 || served[0].Height != 1 {
		return cmp.Or(c.readError(), ErrNoBlocks)
	}
	linked := map[chain.Hash]*chain.Block{}
	var tip *chain.Block
	for _, b := range served {
		parent := linked[b.Parent]
		if b.Height == 1 && b.Parent == chain.Hash(c.id) || parent != nil && parent.Height+1 == b.Height {
			linked[b.Hash()], tip = b, b
		}
	}
	for b := tip; b != nil; b = linked[b.Parent] {
		c.blocks = append(c.blocks, b)
	}
	slices.Reverse(c.blocks)
	for _, b := range slices.CompactFunc(served, func(a, b *chain.Block) bool { return a.Header == b.Header }) {
		if !c.holds(b.Height, b.Hash()) {
			c.report(Fork, b.Height, "block %s, with parent %s, is not on the longest chain from the genesis", b.Hash(), b.Parent)
		}
	}
	return c.readError()
}

// outlineBlocks holds each block that was served to its header, and returns their outlines by height.
func (c *checker) outlineBlocks() (served []*chain.Block) {
	type outlined struct {
		*chain.Block
		stored record.Stored[*chain.Block]
		sound  bool
	}
	c.stored = map[*chain.Block]record.Stored[*chain.Block]{}
	for b := range ahead(c.AllBlocks(), func(stored record.Stored[*chain.Block]) (o outlined) {
		if b := fetch(c, stored); b != nil {
			o = outlined{c.outline(b), stored, b.Verify() == nil}
		}
		return o
	}) {
		if b.Block == nil {
			return nil
		}
		if !b.sound {
			c.report(Fork, b.Height, "a replica served a block that does not match its header %s", b.Hash())
		}
		served, c.stored[b.Block] = append(served, b.Block), b.stored
	}
	slices.SortStableFunc(served, func(a, b *chain.Block) int { return cmp.Compare(a.Height, b.Height) })
	return served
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
	arrivals                  [][]chain.Message // its inbox, block by block
	confirmation              *chain.Confirmation
}

// messages yields the epoch's inbox.
func (e *epoch) messages(yield func(chain.Message) bool) {
	for _, some := range e.arrivals {
		for _, m := range some {
			if !yield(m) {
				return
			}
		}
	}
}

// splitEpochs lists the epochs from the first to the one that is open.
func (c *checker) splitEpochs() []*epoch {
	epochs, confirmed := []*epoch{{number: 1, opened: 1, terms: c.terms[0]}}, 0
	for _, b := range c.blocks {
		o, open := &b.Outcome, epochs[len(epochs)-1]
		open.arrivals = append(open.arrivals, o.Messages)
		if o.Closed != nil {
			open.closed = b.Height
			epochs = append(epochs, &epoch{number: open.number + 1, opened: b.Height + 1, terms: c.terms.of(open.number + 1)})
		}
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

// appliedMove is a move that the blocks hold, and what the submissions say of it. It has no pointer, which spares the collector.
type appliedMove struct {
	movePosition
	form form
	fate
}

// moveIndex finds each applied move by its id.
type moveIndex struct {
	numbers map[chain.MoveID]uint32
	moves   []appliedMove
	paid    payments
}

// find is nil if no block holds the move.
func (x *moveIndex) find(id chain.MoveID) *appliedMove {
	if i, ok := x.numbers[id]; ok {
		return &x.moves[i]
	}
	return nil
}

func (c *checker) indexMoves() *moveIndex {
	var about int
	for _, b := range c.blocks {
		about += len(b.Entries) + len(b.Outcome.Messages)
	}
	x := &moveIndex{make(map[chain.MoveID]uint32, about), make([]appliedMove, 0, about), payments{}}
	for b := range c.namedBlocks(true) {
		number := b.Outcome.FirstWithdrawal
		for i, e := range b.Entries {
			id, kind := b.ids[i], e.Move.Kind()
			if first := x.find(id); first != nil {
				c.report(AppliedTwice, b.Height, "%s %s was applied in block %d already", kind, id, first.height)
			} else {
				x.numbers[id] = uint32(len(x.moves))
				x.moves = append(x.moves, appliedMove{movePosition: movePosition{b.Height, b.Outcome.Epoch, number, kind}, form: b.forms[i]})
			}
			if kind == chain.KindWithdraw {
				number++
			}
		}
		c.indexPayments(x.paid, b.Block)
	}
	return x
}
