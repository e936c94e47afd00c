package check

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The pool may refuse a valid withdrawal as busy or as no_funds because of what
// else is waiting, and the blocks do not show that. But a record of everyone's
// submissions bounds it, so these refusals are wrong if even the bound does not excuse them.

// The least that must wait in the pool before a withdrawal can be refused as busy.
const (
	poolBids   = 65_536
	poolCopies = 16
)

// maxBusyJudged bounds the work, since each is compared with all submissions.
const maxBusyJudged = 200

// poolRefusals gathers the users' withdrawals that were refused so. It keeps an even sample of the busy ones.
type poolRefusals struct {
	busy, poor    []opened
	seen, halving int // It has seen so many that are busy, and keeps one in 2^halving.
}

func (p *poolRefusals) add(s *opened) {
	switch {
	case !s.timed || len(s.Receipts) != 1:
	case s.Receipts[0].Reason == chain.NoFunds:
		p.poor = append(p.poor, s.kept())
	case s.Receipts[0].Reason == chain.Busy && !s.quoted: // a quoted one never waits
		if p.seen%(1<<p.halving) == 0 {
			p.busy = append(p.busy, s.kept())
		}
		if p.seen++; len(p.busy) == 2*maxBusyJudged {
			for i := range maxBusyJudged {
				p.busy[i] = p.busy[2*i]
			}
			p.busy, p.halving = p.busy[:maxBusyJudged], p.halving+1
		}
	}
}

// checkPoolRefusals judges them among all the submissions.
func (c *checker) checkPoolRefusals(p *poolRefusals, all []*sheaf) {
	if !c.Note.Complete || len(p.busy)+len(p.poor) == 0 {
		return
	}
	type compared struct {
		submissions []opened
		crowds      []crowd
	}
	crowds, senders := make([]crowd, len(p.busy)), c.sendersOf(p.poor)
	for some := range ahead(all, func(sh *sheaf) compared {
		found := compared{c.open(sh), make([]crowd, len(p.busy))}
		for i := range p.busy {
			found.crowds[i] = crowdOf(&p.busy[i], found.submissions)
		}
		return found
	}) {
		for i, more := range some.crowds {
			crowds[i].add(more)
		}
		for i := range some.submissions {
			senders.add(&some.submissions[i])
		}
	}
	for i, s := range p.busy {
		if beside := crowds[i]; (!beside.sameReference || beside.settled) && beside.rivals < poolBids && beside.copies <= poolCopies {
			c.report(WrongRefusal, 0, "replica %s refused withdrawal %s as busy at %s, when at most %d moves that bid as much were waiting",
				s.Replica, s.ids[0], clock(s.Answered), beside.rivals)
		}
	}
	for _, s := range p.poor {
		from := senders[s.sender]
		if free := !from.tipped && len(from.moves) == 1; free || from.cost <= from.funds {
			c.report(WrongRefusal, 0, "replica %s refused withdrawal %s as no_funds at %s, but its sender had %d, and sent %d moves that cost at most %d",
				s.Replica, s.ids[0], clock(s.Answered), from.funds, len(from.moves), from.cost)
		}
	}
}

// crowd is what may have waited in the pool beside a withdrawal, with a bid at least as high.
type crowd struct {
	rivals, copies int
	sameReference  bool // One is another move for the same payment.
	settled        bool // The payment was known to be made before.
}

func (all *crowd) add(more crowd) {
	*all = crowd{all.rivals + more.rivals, all.copies + more.copies, all.sameReference || more.sameReference, all.settled || more.settled}
}

func crowdOf(s *opened, others []opened) (beside crowd) {
	for i := range others {
		other := &others[i]
		beside.settled = beside.settled || s.settledBy(other)
		// An attempt that got no answer may have left a copy in the pool.
		if other.fault != chain.OK || other.Sent.After(s.Answered) || other.Attempts == 1 && other.Answered.Before(s.Sent) {
			continue
		}
		beside.sameReference = beside.sameReference || other.tip >= s.tip && s.rivalOf(other)
		if other.ids[0] == s.ids[0] {
			beside.copies += max(other.Attempts, 1)
		} else if other.tip >= s.tip {
			beside.rivals++
		}
	}
	return beside
}

// spending is what a sender had at genesis, and the cost of all that it ever sent.
type spending struct {
	cost, funds uint64
	moves       map[chain.MoveID]uint64 // the cost of the dearest bid for each
	tipped      bool
}

type spenders map[chain.Key]*spending

func (c *checker) sendersOf(poor []opened) spenders {
	senders := spenders{}
	for _, s := range poor {
		senders[s.sender] = &spending{moves: map[chain.MoveID]uint64{}}
	}
	for _, a := range c.Genesis.Accounts {
		if from := senders[a.Key]; from != nil && a.Asset == 0 {
			from.funds = a.Ledger
		}
	}
	return senders
}

func (senders spenders) add(s *opened) {
	if from := senders[s.sender]; from != nil && s.fault == chain.OK {
		counted := from.moves[s.ids[0]]
		from.moves[s.ids[0]] = max(counted, s.cost)
		from.cost = saturatingSum(from.cost, from.moves[s.ids[0]]-counted)
		from.tipped = from.tipped || s.tip > 0
	}
}

// mostCost is the most that an entry can take from its sender's ledger balance.
func (c *checker) mostCost(e chain.Entry) uint64 {
	if chain.Quoted(e.Move) && chain.SumOf(e.Move).Asset.IsZero() {
		return 0
	}
	var fee uint64
	for _, t := range c.terms {
		raise(&fee, t.Constants.MoveFee)
	}
	cost := saturatingSum(fee*chain.Units(e.Move), saturatingSum(e.Tip, max(chain.ExtrasOf(e.Move).MaxAccountFee, chain.RoomOf(e.Move).MaxFee)))
	switch m := e.Move.(type) {
	case chain.Pay:
		return saturatingSum(saturatingSum(cost, m.Amount), m.MaxAccountFee)
	case chain.Deposit, chain.Stake:
		_, amount := chain.Money(m)
		return saturatingSum(cost, amount)
	}
	return cost
}

func saturatingSum(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
