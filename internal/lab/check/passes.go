package check

import (
	"iter"
	"runtime"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// A record may hold tens of millions of moves. So the checker keeps only an outline of each block, and a rule that needs the
// users' own entries, or the submissions, makes a pass over the record. See journal/sustained-load.md.

// ahead yields what work makes of each item, in order, while the other cores work on the next few.
func ahead[In, Out any](items []In, work func(In) Out) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		var begun []chan Out
		defer func() {
			for _, result := range begun {
				<-result
			}
		}()
		for next := 0; next < len(items) || len(begun) > 0; {
			for ; next < len(items) && len(begun) <= runtime.GOMAXPROCS(0); next++ {
				item, result := items[next], make(chan Out, 1)
				begun = append(begun, result)
				go func() { result <- work(item) }()
			}
			first := begun[0]
			if begun = begun[1:]; !yield(<-first) {
				return
			}
		}
	}
}

// fetch reads a part of the record. If it cannot, the check ends with that error, whatever it finds.
func fetch[T any](c *checker, part record.Stored[T]) T {
	v, err := part()
	if err != nil {
		c.unreadable.CompareAndSwap(nil, &err)
	}
	return v
}

// outline is a block without its charges, and without the entries of the users' lane, but for those of honest seats.
func (c *checker) outline(b *chain.Block) *chain.Block {
	brief := &chain.Block{Header: b.Header, Outcome: b.Outcome}
	brief.Outcome.Charges = nil
	for _, e := range b.Entries {
		if e.Move.Kind().Game() || c.honest[e.Sender] {
			brief.Entries = append(brief.Entries, e)
		}
	}
	return brief
}

// whole is the block of which b is the outline.
func (c *checker) whole(b *chain.Block) *chain.Block {
	if stored := c.stored[b]; stored != nil {
		if all := fetch(c, stored); all != nil {
			return all
		}
	}
	return b
}

func (c *checker) wholeBlocks() iter.Seq[*chain.Block] { return ahead(c.blocks, c.whole) }

// named is a whole block with the ids of its entries.
type named struct {
	*chain.Block
	ids   []chain.MoveID
	forms []form
}

// form is a digest of a user's move with its tip and its price, which its id leaves out. It is zero for any other move.
type form [16]byte

func formOf(e chain.Entry) (f form) {
	if !e.Move.Kind().Game() {
		digest := chain.BodyDigest([]chain.Entry{e})
		f = form(digest[:])
	}
	return f
}

func (c *checker) namedBlocks(withForms bool) iter.Seq[named] {
	return ahead(c.blocks, func(b *chain.Block) named {
		n := named{Block: c.whole(b)}
		n.ids = slices.Grow(n.ids, len(n.Entries))
		for _, e := range n.Entries {
			if n.ids = append(n.ids, e.ID(c.id)); withForms {
				n.forms = append(n.forms, formOf(e))
			}
		}
		return n
	})
}
