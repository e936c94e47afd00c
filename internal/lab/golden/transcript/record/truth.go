package main

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// truth makes up the end state of a closed epoch, once. It has one page of withdrawals, and one of deposits.
// The first record of each is accepted, so other withdrawals are not paid, and other deposits are refunded.
func (w *world) truth(epoch uint64, o odds) chain.StateRoot {
	if end, made := w.truths[epoch]; made {
		return end
	}
	e, _ := w.Epoch(epoch)
	record := chain.Record{Status: abi.Accepted, To: user, Amount: 5}
	if w.chance(o.mint) {
		record.Amount = 1 << 30
	}
	page := new(chain.Page)
	copy(page[:], record.Append(nil, e.Stamp()))

	// The two pages are equal, and so are the subtrees in which each lies alone. Those are siblings.
	var chunks [1 << trace.PageHeight]merkle.Hash
	for i := range chunks {
		chunks[i] = merkle.Hash(page[32*i:])
	}
	m, level := chain.PayPage{Page: page}, bits.TrailingZeros64(chain.FirstDepositPage)
	m.Path[level] = merkle.Climb(merkle.Root(chunks[:], trace.PageHeight), 0, m.Path[:level])

	end := trace.SealWithPage(0, page, &m.Path)
	w.truths[epoch], w.pages[end] = end, m
	return end
}
