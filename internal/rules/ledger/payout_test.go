package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// fourPages makes an end state in which the first record of each page pays Bob one of the amounts.
func fourPages(amounts [4]uint64) (story, []chain.PayPage) {
	var pages []chain.PayPage
	var roots []chain.Hash
	for number, amount := range amounts {
		_, m := outbox(1, accepted(1, amount))
		m.Number = uint32(number)
		var chunks []chain.Hash
		for chunk := range slices.Chunk(m.Page[:], 32) {
			chunks = append(chunks, chain.Hash(chunk))
		}
		pages, roots = append(pages, m), append(roots, merkle.Root(chunks, trace.PageHeight))
	}
	for i := range pages {
		pages[i].Path[0], pages[i].Path[1] = roots[i^1], merkle.Pair(roots[i&2^2], roots[i&2^3])
	}
	return story{small().TraceBits, trace.SealWithPage(0, pages[0].Page, &pages[0].Path)}, pages
}

// The guest has made money. After every block the world compares the pages that the ledger
// would pay, and the sum that is unfunded, with what the blocks have told.
func TestPagesThatTheEscrowCannotCoverAreEachPaidOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := disputing(t, small(), 3*abi.PageRecords+1)
		amounts := [4]uint64{1, 100, 200, 3*funds - 10}
		random.Shuffle(len(amounts), func(i, j int) { amounts[i], amounts[j] = amounts[j], amounts[i] })
		minted, pages := fourPages(amounts)
		w.expect(chain.OK, honest, minted.claim(1))
		w.until(confirmed)
		var paid uint64
		for w.Stage() == chain.Paying {
			first, second := pages[random.IntN(4)], pages[random.IntN(4)]
			b, _ := w.try(w.entry(stranger, first), w.entry(stranger, second))
			payouts := b.Outcome.Payouts
			if len(payouts) > abi.PageRecords && payouts[0].Number != first.Number*abi.PageRecords {
				t.Fatalf("seed %d: the payouts are not in the order of their pages", seed)
			}
			for _, p := range payouts {
				paid += p.Amount
			}
			w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 40})
		}
		if paid != 3*funds+291 {
			t.Fatalf("seed %d: %d was paid", seed, paid)
		}
	}
}

func TestARejectedRecordKeepsItsReasonWhomeverItNames(t *testing.T) {
	w := disputing(t, small(), 1)
	rejected := chain.Record{Status: abi.Overdraft, To: 99, Amount: 5}
	if got := w.settle(rejected).Outcome.Payouts[0].Record; got != rejected {
		t.Fatalf("it is settled as %+v", got)
	}
}
