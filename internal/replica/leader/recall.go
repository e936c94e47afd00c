package leader

import (
	"context"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The ledger keeps no trace of a shortfall that is paid. So a leader that is elected while
// a repair waits for payouts reads the stored blocks, to learn whether its gate must be shut.

// recall tells the gate if it need not be shut. No block waits for it, and the gate stays shut if one cannot be read.
func (l *Leader) recall(ctx context.Context, gate *repairGate, w repairWait) {
	covered, err := w.followsCover(func(height uint64) (*chain.Block, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return l.Applied.Archive.Block(height)
	})
	if err != nil && ctx.Err() == nil {
		l.Log.Warn("cannot tell whether a shortfall was just covered, so no message is taken until the new guest is in force", "error", err)
	}
	gate.wasOpen.Store(err == nil && !covered)
}

// repairWait is a repair's wait for payouts, as of a block. It is zero if there is none.
type repairWait struct {
	height   uint64
	unfunded uint64 // the sum of the pages that the escrow could not cover, and has yet to pay
}

func repairWaitOf(l *ledger.Ledger) repairWait {
	if l.KeepsDebts() || !l.RepairAwaitsPayouts() {
		return repairWait{}
	}
	unpaid, _ := l.Epoch(l.PaidEpoch() + 1)
	return repairWait{l.Height(), unpaid.Unfunded}
}

// followsCover reports whether money has gone to cover a shortfall since the notice ran out, with no message after it that a shut gate refuses.
func (w repairWait) followsCover(block func(height uint64) (*chain.Block, error)) (bool, error) {
	owed := w.unfunded
	for height := w.height; height > 0; height-- {
		b, err := block(height)
		switch {
		case err != nil:
			return false, err
		case b.Outcome.Amended.NoticeLeft > 0:
			return false, nil
		case owed > b.Outcome.Escrow, slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return isTopUp(e.Move) }):
			return true, nil // The first shows a cover by deposits.
		case slices.ContainsFunc(b.Outcome.Messages, func(m chain.Message) bool { return m.Type() != abi.Deposit }):
			return false, nil
		}
		for _, p := range b.Outcome.Payouts {
			if p.Paid() {
				owed += p.Amount
			}
		}
	}
	return false, nil
}
