package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// admitQueued admits the submissions that wait now, a few at a time. It leaves in their queue those that the pool could not take before a block.
func (l *Leader) admitQueued() {
	some := make([]*Pending, 0, ledger.PrefetchMoves)
	for queued := len(l.Arrivals); queued > 0 && !l.pool.Sated(); queued -= len(some) {
		for some = some[:0]; len(some) < min(queued, cap(some), l.pool.Appetite()); {
			some = append(some, <-l.Arrivals)
		}
		l.admit(some...)
	}
}

// admit gives submissions to the pool, unless their moves are saved already.
func (l *Leader) admit(some ...*Pending) {
	moves := make([]*ledger.Prepared, 0, ledger.PrefetchMoves)
	for _, p := range some {
		moves = p.AppendMoves(moves)
	}
	l.Applied.Look(func(rules *ledger.Ledger) {
		rules.Locate(moves)
		for _, p := range some {
			if !p.answerIfSaved(rules) {
				l.addToPool(rules, p)
			}
		}
	})
}

func (l *Leader) addToPool(rules *ledger.Ledger, p *Pending) {
	for i := range p.Entries {
		if reason := l.pool.AddPrepared(rules, &p.Entries[i], ticket{p, i}); reason != chain.OK {
			l.refused = append(l.refused, pool.Answer[ticket]{Ticket: ticket{p, i}, Receipt: chain.Receipt{Reason: reason}})
		}
	}
	p.Submission = Submission{} // The pool may keep the ticket for an hour.
}
