package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A client that moves on to another replica leaves a ticket behind for each of its moves. Once those had used up the
// room for copies, whoever sent a waiting move again was told that it was refused, although a block then took it.
func TestAbandonedCopiesDoNotKeepASenderFromItsAnswer(t *testing.T) { // bug 3820
	const moves, tries = maxCopies / 2, 6
	m := newMarket(t, chain.Reference(), moves)
	var entries []chain.Entry
	for i := range moves {
		entries = append(entries, m.entry(1+i%50, 1, pay))
	}
	for try := 1; try <= tries; try++ {
		ticket := map[int]string{1: "first", tries: "latest"}[try]
		for _, e := range entries {
			if reason := m.pool.Add(m.ledger, e, ticket); reason != chain.OK {
				t.Fatalf("try %d of a move that waits is answered %v", try, reason)
			}
		}
	}
	saved := map[string]int{}
	for m.pool.Len() > 0 {
		b, answers := m.pool.Build(m.ledger, 0)
		if err := m.ledger.Apply(b); err != nil {
			t.Fatal(err)
		}
		for _, a := range answers {
			if a.Receipt.Saved() {
				saved[a.Ticket]++
			}
		}
	}
	if saved["first"] != moves || saved["latest"] != moves {
		t.Errorf("of %d moves, so many tries hear of a block: %v", moves, saved)
	}
}
