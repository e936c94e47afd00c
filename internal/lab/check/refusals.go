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

// maxBusyJudged bounds the work, since each takes a pass over all submissions.
const maxBusyJudged = 200

// checkPoolRefusals judges the users' withdrawals among all the submissions.
func (c *checker) checkPoolRefusals(all []*opened) {
	if !c.Note.Complete {
		return
	}
	var busy, poor []*opened
	for _, s := range all {
		if s.timed && !s.quoted && len(s.Receipts) == 1 && s.Receipts[0].Reason == chain.Busy { // a quoted one never waits
			busy = append(busy, s)
		} else if s.timed && len(s.Receipts) == 1 && s.Receipts[0].Reason == chain.NoFunds {
			poor = append(poor, s)
		}
	}
	for i := 0; i < len(busy); i += 1 + len(busy)/maxBusyJudged {
		c.checkBusy(busy[i], all)
	}
	if len(poor) > 0 {
		c.checkNoFunds(poor, all)
	}
}

// checkBusy counts the moves that may have waited beside s with a bid at least as high.
func (c *checker) checkBusy(s *opened, all []*opened) {
	rivals, copies, settled := 0, 0, s.settledBefore(all)
	for _, other := range all {
		if other.fault != chain.OK || other.Sent.After(s.Answered) {
			continue
		}
		// An attempt that got no answer may have left a copy in the pool.
		gone := other.Attempts == 1 && other.Answered.Before(s.Sent)
		if !gone && !settled && other.tip >= s.tip && s.rivalOf(other) {
			return
		}
		if other.ids[0] == s.ids[0] && !gone {
			copies += max(other.Attempts, 1)
		} else if !gone && other.tip >= s.tip {
			rivals++
		}
	}
	if rivals < poolBids && copies <= poolCopies {
		c.report(WrongRefusal, 0, "replica %s refused withdrawal %s as busy at %s, when at most %d moves that bid as much were waiting",
			s.Replica, s.ids[0], clock(s.Answered), rivals)
	}
}

// checkNoFunds compares what a sender had at genesis with the cost of all that it ever sent.
func (c *checker) checkNoFunds(poor, all []*opened) {
	type sender struct {
		cost, funds uint64
		moves       map[chain.MoveID]uint64 // the cost of the dearest bid for each
		tipped      bool
	}
	senders := map[chain.Key]*sender{}
	for _, s := range poor {
		senders[s.sender] = &sender{moves: map[chain.MoveID]uint64{}}
	}
	for _, a := range c.Genesis.Accounts {
		if from := senders[a.Key]; from != nil {
			from.funds = a.Ledger
		}
	}
	for _, s := range all {
		if from := senders[s.sender]; from != nil && s.fault == chain.OK {
			counted := from.moves[s.ids[0]]
			from.moves[s.ids[0]] = max(counted, s.cost)
			from.cost = saturatingSum(from.cost, from.moves[s.ids[0]]-counted)
			from.tipped = from.tipped || s.tip > 0
		}
	}
	for _, s := range poor {
		from := senders[s.sender]
		if free := !from.tipped && len(from.moves) == 1; free || from.cost <= from.funds {
			c.report(WrongRefusal, 0, "replica %s refused withdrawal %s as no_funds at %s, but its sender had %d, and sent %d moves that cost at most %d",
				s.Replica, s.ids[0], clock(s.Answered), from.funds, len(from.moves), from.cost)
		}
	}
}

// mostCost is the most that an entry can take from its sender's ledger balance.
func (c *checker) mostCost(e chain.Entry) uint64 {
	if chain.Quoted(e.Move) {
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
