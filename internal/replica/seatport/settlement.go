package seatport

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// SettlementOf is what a head says of a ledger's closed epochs.
func SettlementOf(l *ledger.Ledger) seatwire.Settlement {
	closed := func(number uint64) seatwire.Epoch {
		e, ok := l.Epoch(number)
		if !ok { // It is the genesis.
			return seatwire.Epoch{End: l.Standing().State}
		}
		inputs := seatwire.Inputs{Start: e.Start, Inbox: chain.Inbox{Epoch: number, Messages: e.Messages, Root: e.Inbox}}
		return seatwire.Epoch{Inputs: inputs, Terms: l.EnactmentOf(number), End: e.End, Withdrawals: e.Withdrawals}
	}
	s := seatwire.Settlement{Confirmed: l.ConfirmedEpoch(), Paid: l.PaidEpoch(), Target: l.TargetEpoch(), Escrow: l.Totals().Escrow}
	s.Escrow -= min(s.Escrow, l.DebtSum()) // A validator sets the rest against the balances.
	s.TargetEnd, s.Latest = closed(s.Target).End, closed(s.Confirmed)
	latest, _ := l.EpochHeader(s.Confirmed)
	s.Before = latest.Before
	for number := s.Confirmed + 1; number < l.OpenEpoch(); number++ {
		s.Pending = append(s.Pending, closed(number))
	}
	for i, number := range l.SupersededEpochs() {
		e, _ := l.Epoch(number)
		if old := (seatwire.Previous{Back: l.RecordedEpoch() - number, Root: e.End}); i == 0 {
			s.Previous = old
		} else {
			s.Between = append(s.Between, old)
		}
	}
	Announce(&s, l)
	return s
}
