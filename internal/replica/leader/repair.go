package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// repairGate admits no more messages to an epoch that would have closed and enacted a new guest, but for a shortfall.
// They would go to the broken guest, with which a thief could take whatever is paid in to cover it.
type repairGate struct{ shut uint64 } // that epoch, or 0

// look comes before each block. The gate stays shut once the shortfall is covered, since the close takes some blocks more.
func (g *repairGate) look(l *ledger.Ledger) {
	if l.RepairIsShutOut() {
		g.shut = l.OpenEpoch()
	} else if g.shut != l.OpenEpoch() || l.PendingTerms() == nil || l.Amended().NoticeLeft > 0 {
		g.shut = 0
	}
}

func (g *repairGate) bars(m chain.Move) bool {
	switch m.(type) {
	case chain.Deposit, chain.Transfer, chain.Withdraw, chain.Call:
		return g.shut > 0
	}
	return false
}
