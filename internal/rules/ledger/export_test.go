package ledger

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Sold lists the sales whose pages are still to be paid, in no order.
func (l *Ledger) Sold() []chain.Sale { return slices.Collect(maps.Values(l.market.sold)) }
