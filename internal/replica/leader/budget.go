package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// endingOf bounds what the leader will add to a block after the users' moves. The ledger shows the seats' moves, and no user's yet.
func endingOf(l *ledger.Ledger, lane hearing.Lane) (e pool.Ending) {
	for _, vote := range lane.Votes {
		e.Bytes += chain.Entry{Move: vote.Move}.Size()
	}
	if !lane.MaySettle {
		return e
	}
	for _, page := range lane.EarlyPages {
		if page.Epoch > l.PaidEpoch() {
			e.Pages++
		}
	}
	if open, _ := l.Epoch(l.OpenEpoch()); takesAppendices(l) && open.Messages == 0 {
		e.OfferMessages = seatwire.MaxOfferMessages
	}
	return e
}

// takeBack follows a block that will never be committed. None of its answers need be true, so their senders are told to try again.
func (l *Leader) takeBack(answers []pool.Answer[ticket]) {
	for _, a := range answers {
		l.refused = append(l.refused, pool.Answer[ticket]{Ticket: a.Ticket, Receipt: chain.Receipt{Reason: chain.Busy}})
	}
}
