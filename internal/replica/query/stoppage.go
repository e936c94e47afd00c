package query

import (
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Stoppage says whether withdrawals can be paid, as of this replica's last block. It passes no barrier.
func (q *Service) Stoppage() forecast.Stoppage {
	var view forecast.View
	q.Applied.Look(func(l *ledger.Ledger) { view = q.forecast(l) })
	return view.Stoppage()
}
