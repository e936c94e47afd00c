package applied

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// needs has the first block that each user of the archive needs. One that cannot be worked out just now is 1, which keeps everything.
// A payout is described by its withdrawal, so whoever needs the block that pays one needs the epoch that saved it.
type needs struct {
	ledger uint64 // The ledger itself needs these, to go on.

	retention uint64 // It is the first block of the retention.
	unpaid    uint64 // The epochs from here on were unpaid in that block.
	owed      uint64 // The epochs from here on had debts in that block.
	migration uint64 // A migration has yet to read these.

	keepFrom   uint64 // The operator has given up the blocks before this, whatever the retention. It is 0 if none are.
	owedAcross uint64 // The epochs from here on had debts that outlasted that block.
}

// floor is the lowest of the needs, but keep_from overrides those of the retention. holdBack is as Chain.HoldBack.
func (n needs) floor(holdBack func(uint64) uint64) uint64 {
	retained := min(n.retention, n.unpaid, n.owed)
	if holdBack != nil {
		retained = holdBack(retained)
	}
	return min(n.ledger, max(min(retained, n.migration), min(n.keepFrom, n.owedAcross)))
}

// AllowPruningBefore lets the retention drop the blocks before a height. Until it is called, a chain drops only what
// it had dropped before it was opened, and what keep_from names. So a migration can read the others first.
func (a *Chain) AllowPruningBefore(height uint64) { a.pruneLimit.Store(height) }

// Prune tells the archive what it need no longer keep.
func (a *Chain) Prune() {
	a.Archive.Prune(a.needs().floor(a.HoldBack))
	_, _ = a.epochBelow(a.Archive.Floor()) // This is for FirstWholeEpoch. After an error the next block tries again.
}

func (a *Chain) needs() needs {
	var n needs
	var oldestListed uint64
	var forgets, mayOwe bool
	a.Look(func(l *ledger.Ledger) {
		n.ledger, n.retention = FirstKept(l, shortest), FirstKept(l, a.Retention)
		oldestListed = l.Height() - min(l.Height(), a.Retention.Span(l.Constants()))
		forgets, mayOwe = l.Constants().RecordEpochs > 0, l.KeepsDebts()
	})
	n.migration, n.keepFrom = a.pruneLimit.Load(), min(a.KeepFrom, n.ledger)
	n.unpaid, n.owed, n.owedAcross = n.retention, n.retention, n.keepFrom
	if forgets {
		n.unpaid = a.withUnpaid(n.retention)
	}
	if mayOwe && n.retention > 1 { // Any later debt is of an epoch that was unpaid then.
		n.owed = a.withOwed(oldestListed)
	}
	if mayOwe && n.keepFrom > a.Archive.KeptFrom() {
		n.owedAcross = a.withOwedAcross(n.keepFrom)
	}
	return n
}

// withUnpaid goes back from a block to the opening of the oldest epoch that was unpaid before it. It is 1 if the archive cannot tell just now.
func (a *Chain) withUnpaid(height uint64) uint64 {
	if height <= 1 {
		return 1
	}
	b, err := a.Archive.Block(height)
	if err != nil {
		return 1
	}
	oldest := max(b.Outcome.Progress.Paid, b.Recorded) + 1
	for _, e := range b.Entries {
		if page, ok := e.Move.(chain.PayPage); ok {
			oldest = min(oldest, page.Epoch)
		}
	}
	e, err := a.Epoch(oldest)
	if err != nil {
		return 1
	}
	return min(e.OpenedAt, height)
}

// withOwed goes back from a block to the opening of the oldest epoch that had a debt in it. It is 1 if the archive cannot tell just now.
func (a *Chain) withOwed(height uint64) uint64 {
	b, err := a.Archive.Block(height)
	if err != nil {
		return 1
	} else if b.Outcome.Debts.Oldest == 0 {
		return height
	}
	e, err := a.Epoch(b.Outcome.Debts.Oldest)
	if err != nil {
		return 1
	}
	return min(e.OpenedAt, height)
}

// withOwedAcross goes back from a block to the oldest epoch with a debt that was still owed once the block's own epoch had been paid.
// It goes past no block that is lost, since keep_from is the only way to give one up.
func (a *Chain) withOwedAcross(height uint64) uint64 {
	b, err := a.Archive.Block(height)
	if err != nil {
		return 1
	}
	paid, err := a.Archive.PaidAt(b.Outcome.Epoch, height)
	if err != nil || paid == 0 {
		return 1
	}
	first := min(a.withOwed(height), a.withOwed(paid))
	if first == height {
		return height
	}
	return max(a.Archive.AboveLost(archive.Range{First: first, Last: height - 1}), min(a.Archive.Floor(), height))
}
