package pool

import (
	"cmp"

	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A move that a block cannot take pays nothing, so it must hold up no other. Its queue stops only if every move there needs
// what it lacked. Otherwise it is passed, and so is each move that needs as much, since trying those would be work for nothing.

// lack is the least and the most of one resource that some moves needed in vain. It is zero if none did.
type lack struct{ least, most uint64 }

func (l lack) found() bool { return l.most > 0 }

func (l lack) and(other lack) lack {
	return lack{min(cmp.Or(l.least, other.least), cmp.Or(other.least, l.least)), max(l.most, other.most)}
}

// beyond is what the moves need of others, given what a block has left. It is at least a quarter of
// their needs. Otherwise one small move with a high tip, beside a large one that never pays, would set the rate.
func (l lack) beyond(left uint64) lack {
	rest := func(need uint64) uint64 { return max(need-min(need, left), (need+3)/4) }
	return lack{rest(l.least), rest(l.most)}
}

// need is how much of a resource the move takes.
func (m *userMove[T]) need(r ledger.Resource) uint64 {
	switch r {
	case ledger.Slots:
		return uint64(m.slots)
	case ledger.Bytes:
		return uint64(m.Size())
	case ledger.WithdrawalPlaces, ledger.CommonPlaces:
		return uint64(m.needs.Places)
	case ledger.Steps:
		return m.steps
	default:
		return 1
	}
}

// lackOf sums up what the moves of some queues have lacked of a resource.
func (f *filling[T]) lackOf(r ledger.Resource, queues ...queueID) (sum lack) {
	for _, q := range queues {
		sum = sum.and(f.queues[q].lacks[r])
	}
	return sum
}

// lackByPolicy is what a move lacks by the pool's own limits, which no draft knows.
func (f *filling[T]) lackByPolicy(m *userMove[T]) ledger.Resource {
	switch {
	case m.needs.Deposit && f.ledger.DepositsFull():
		return ledger.Deposits
	case m.steps <= f.steps && m.needsCommonSteps() <= f.commonStepsLeft():
		return ledger.NoResource
	case m.needs.Fuel:
		return ledger.Steps
	}
	return ledger.CommonPlaces
}

// knownLack is what a move lacks, as far as the block can tell without a try. Its queue's next call may have so many steps.
func (f *filling[T]) knownLack(m *userMove[T], largest uint64) ledger.Resource {
	switch at := &f.queues[m.queue]; {
	case at.tooMany > 0 && m.needs.Places >= at.tooMany:
		return m.needs.KindOfPlaces()
	case at.lacks[ledger.Bytes].found() && m.Size() > f.draft.BytesLeft():
		return ledger.Bytes
	case m.steps > largest || f.expiresBeforeItFits(m):
		return ledger.Steps
	}
	return ledger.NoResource
}

// pass leaves a move in its queue, and goes on to the next.
func (f *filling[T]) pass(m *userMove[T], lacked ledger.Resource) {
	at := &f.queues[m.queue]
	if at.passed = m; m.Expiry >= f.height {
		at.lacks[lacked] = at.lacks[lacked].and(lack{m.need(lacked), m.need(lacked)})
	}
}

// postpone passes a move that has been tried, and decides what that means for the rest of its queue.
func (f *filling[T]) postpone(m *userMove[T], lacked ledger.Resource) {
	f.pass(m, lacked)
	switch at := &f.queues[m.queue]; lacked {
	case ledger.Sales, ledger.Deposits:
		at.stopped = true
	case ledger.WithdrawalPlaces, ledger.CommonPlaces:
		at.tooMany, at.stopped = m.needs.Places, m.needs.Places == 1
	case ledger.Steps:
		if _, released := f.ledger.Room(); m.steps > released {
			f.saveFor(released)
			return
		}
		// A call whose steps are released lacks only room in this block. If it held up the
		// others, then one that is outbid in every block would do so for ever, and never pay.
		f.kept, f.steps = cmp.Or(f.kept, m.steps), min(f.steps, m.steps-1)
	default:
	}
}

// reconsider goes back to the bidders that lacked slots or bytes, once no more of those are held for others.
func (f *filling[T]) reconsider() {
	for _, q := range paying {
		if at := &f.queues[q]; !at.stopped && f.room() > 0 && (at.lacks[ledger.Slots].found() || at.lacks[ledger.Bytes].found()) {
			at.passed, at.lacks[ledger.Slots], at.lacks[ledger.Bytes] = nil, lack{}, lack{}
		}
	}
}
