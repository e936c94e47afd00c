package provider

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The built-in guest never stops early, and a verdict says all that a message did to the balances. Any other guest
// may stop, and may move money as it likes. So it is given one message at a time, and its stores to the balances are watched.

// change is what a guest did to a balance, where that does not follow from a message's verdict.
type change struct {
	account chain.Account
	// turn is 1 for the first message, and so on. The guest's start has 0, and its end follows the last message.
	turn  uint32
	named bool   // The message names the account, so the ledger lists it in the account's feed.
	app   uint16 // This is the number of the application that the message called, if any.
	delta
	height uint64 // This is the block of the turn. It and the time are 0 until place has set them.
	time   int64
}

// delta is a rise or a fall. At most one of the two is positive.
type delta struct{ gain, loss uint64 }

func between(before, after uint64) delta { return delta{less(after, before), less(before, after)} }

// plus returns the sum of two changes to one balance.
func (d delta) plus(next delta) delta {
	return between(less(d.loss, next.gain)+less(next.loss, d.gain), less(d.gain, next.loss)+less(next.gain, d.loss))
}

// mostChanges take 150 MB. After so many in an epoch, the changes to an account by messages that do not name it are
// summed up into one at the epoch's end. So there is at most one more for each account, and two for each message.
const mostChanges = 3 << 20

// stoppedFirst stands for abi.Unanswered among the verdicts, where 0 means that a running guest wrote none.
const stoppedFirst = 0x90

// plainDelta is what the built-in guest does to an account for a message with some verdict.
func plainDelta(m chain.Message, verdict byte, account chain.Account) delta {
	var in, out uint64
	if verdict == abi.Accepted && m.To == account && (m.Type() == abi.Deposit || m.Type() == abi.Transfer) {
		in = m.Amount
	}
	if verdict == abi.Accepted && m.From == account && (m.Type() == abi.Withdraw || m.Type() == abi.Transfer) {
		out = m.Amount
	}
	return between(out, in)
}

// tracer runs a guest and says how the balances changed in each run.
type tracer struct {
	live   *machine.Live
	start  balances
	since  map[chain.Account]uint64 // It has the balances that have been stored to since the start.
	deltas map[chain.Account]delta  // It is of the last run.
	fee    uint64                   // See Watching.GuestFee.
	// These say whether the last run stored the newest message's verdict, and a result's length. Otherwise memory holds older ones.
	gaveVerdict, gaveResult bool
}

func newTracer(live *machine.Live, start balances) *tracer {
	return &tracer{live: live, start: start, since: map[chain.Account]uint64{}}
}

func (t *tracer) run(ctx context.Context) error {
	return t.watch(func() error { return t.live.CatchUp(ctx) })
}

// watch is run for a function that has the guest catch up.
func (t *tracer) watch(catchUp func() error) error {
	t.deltas = map[chain.Account]delta{}
	t.live.OnBalance = func(account uint32) { t.deltas[chain.Account(account)] = delta{} }
	t.gaveVerdict, t.gaveResult = false, false
	verdictWord := (abi.Verdicts + uint64(t.live.Messages()) - 1) &^ 7
	t.live.OnAnswer = func(address uint64) {
		t.gaveVerdict, t.gaveResult = t.gaveVerdict || address == verdictWord, t.gaveResult || address == abi.Result
	}
	err := catchUp()
	for account := range t.deltas {
		before, stored := t.since[account]
		if !stored {
			before = t.start.of(account)
		}
		t.since[account] = machine.Balance(t.live, uint32(account))
		t.deltas[account] = between(before, t.since[account])
	}
	return err
}

// spentOnFee reports whether the fee that the operator has declared explains a transfer whose recipient got nothing.
// A fee makes no money, and its sender gains nothing by it.
func (t *tracer) spentOnFee(m chain.Message) bool {
	var sum delta
	for _, d := range t.deltas {
		sum = sum.plus(d)
	}
	return m.Amount <= t.fee && sum.gain == 0 && t.deltas[m.From].gain == 0
}

// executeEach is execute for a guest other than the built-in one.
func (e *executor) executeEach(ctx context.Context, messages []chain.Hash) error {
	t := newTracer(e.live, e.balances)
	t.fee = e.guestFee
	for _, chunk := range messages {
		if e.live.Messages() == 0 {
			if err := t.run(ctx); err != nil {
				return err
			}
			e.open.note(0, chain.Message{}, 0, t.deltas)
		}
		e.live.Append(chunk)
		if err := t.run(ctx); err != nil {
			return err
		}
		m := chain.ParseMessage(chunk)
		if !m.NamesAccounts() {
			m = chain.Message{}
		}
		if t.gaveResult {
			e.noteResult(m)
		}
		verdict := e.verdictOn(m, t)
		e.open.count(e.live.Messages()-1, m)
		e.open.verdicts = append(e.open.verdicts, verdict)
		e.open.note(e.live.Messages(), m, verdict, t.deltas)
	}
	return nil
}

// verdictOn is called once the guest has had its last message, which is not yet counted.
func (e *executor) verdictOn(m chain.Message, t *tracer) byte {
	number, deltas := e.live.Messages()-1, t.deltas
	var status uint32 = abi.Unanswered
	if t.gaveVerdict {
		status = uint32(machine.Verdicts(e.live, number, number+1)[0])
	}
	switch {
	case m.Refundable():
		status = machine.DepositStatus(e.live, m.Seed, uint32(len(e.open.deposits)))
	case m.Type() == abi.Withdraw:
		if recorded := e.recordedStatus(m); recorded != abi.Unanswered || e.live.Ended() || status == abi.Accepted {
			status = recorded
		}
	case e.live.Ended() && m.Type() == abi.Transfer && deltas[m.To] == delta{gain: m.Amount}:
		status = abi.Accepted // It moved the money before it stopped.
	case e.live.Ended():
		status = abi.Unanswered // It may have stopped between a verdict and what that promises.
	}
	status = min(status, abi.Invalid)
	if m.Type() == abi.Deposit {
		return e.open.judgeDeposit(number, m, status, deltas[m.To], e.live.Ended())
	}
	return e.open.judgeOther(number, m, status, t)
}

// recordedStatus is that of a withdrawal's record, which is what the ledger goes by. One that will not pay it in full does not accept it.
func (e *executor) recordedStatus(m chain.Message) uint32 {
	status := machine.Status(e.live, m.Seed, e.open.withdrawals)
	if to, amount := machine.Payee(e.live, e.open.withdrawals); status == abi.Accepted && (chain.Account(to) != m.To || amount < m.Amount) {
		return abi.Invalid
	}
	return status
}

// judgeOther returns the verdict on a message that is no deposit, and notes if its sender has paid for nothing.
func (e *epoch) judgeOther(number uint32, m chain.Message, status uint32, t *tracer) byte {
	deltas, stopped := t.deltas, t.live.Ended()
	belied := status == abi.Accepted && m.Type() == abi.Transfer && m.From != m.To && m.Amount > 0 && deltas[m.To].gain == 0 && !t.spentOnFee(m)
	if belied {
		status = abi.Invalid
	}
	// A guest need give no verdict, but a withdrawal with no record is not paid.
	if status == abi.Accepted || status == abi.Unanswered && !stopped && m.Type() != abi.Withdraw {
		return byte(status)
	}
	// A guest that runs on may take a part of the amount as a fee.
	if taken := deltas[m.From].loss; m.Type() != abi.Call && taken > 0 && (stopped || taken >= m.Amount) {
		e.mishandle(deposit{number, taken}, "was taken from its sender, and is not paid to its recipient")
	} else if belied {
		e.mishandle(deposit{number, m.Amount}, "was called accepted, but its recipient got nothing")
	}
	for account, d := range deltas {
		if d != (delta{}) && (stopped || account == m.From) {
			return byte(api.StatusLost + status)
		}
	}
	if status == abi.Unanswered {
		return stoppedFirst
	}
	return byte(status)
}

// judgeDeposit returns a deposit's verdict, and notes if the money is neither credited nor refunded, or is both.
func (e *epoch) judgeDeposit(number uint32, m chain.Message, status uint32, recipient delta, stopped bool) byte {
	complain := func(what string) { e.mishandle(deposit{number, m.Amount}, what) }
	switch {
	case status == abi.Accepted:
		if m.Refundable() && recipient != (delta{gain: m.Amount}) {
			complain("is recorded as accepted, so it will not be refunded, but was not credited as it should be")
			if stopped && recipient == (delta{}) {
				return api.StatusLost + abi.Unanswered
			}
		}
		return abi.Accepted
	case m.Refundable():
		if recipient != (delta{}) {
			complain("is not recorded as accepted, so it will be refunded, and yet changed its recipient's balance")
		}
		e.refunds += m.Amount
		return byte(api.StatusRefunded + status)
	case recipient.gain >= m.Amount:
		return abi.Accepted
	}
	complain("was not credited, and this chain's program does not provide for refunds")
	return byte(api.StatusLost + status)
}

// note keeps what a turn did to the balances, as far as its verdict does not say so.
func (e *epoch) note(turn uint32, m chain.Message, verdict byte, deltas map[chain.Account]delta) {
	named := func(a chain.Account) bool { return m.Type() != abi.End && (a == m.From || a == m.To) }
	accounts := slices.AppendSeq([]chain.Account{m.From, m.To}, maps.Keys(deltas))
	slices.Sort(accounts)
	for _, account := range slices.Compact(accounts) {
		switch {
		case deltas[account] == plainDelta(m, verdict, account):
		case len(e.changes) >= mostChanges && !named(account):
			if e.summed == nil {
				e.summed = map[chain.Account]delta{}
			}
			e.summed[account] = e.summed[account].plus(deltas[account])
		default:
			e.changes = append(e.changes, change{account: account, turn: turn, named: named(account), app: uint16(m.App()), delta: deltas[account]})
		}
	}
}

// noteEnd is note for the turn after the last message. That also gets the changes that have been summed up.
func (e *epoch) noteEnd(turn uint32, deltas map[chain.Account]delta) {
	e.note(turn, chain.Message{}, 0, deltas)
	for _, account := range slices.Sorted(maps.Keys(e.summed)) {
		if sum := e.summed[account]; sum != (delta{}) {
			e.changes = append(e.changes, change{account: account, turn: turn, delta: sum})
		}
	}
	e.summed = nil
}

// place gives their block to the changes up to the end of that block. No copy of the epoch may have been shown since they were noted.
func (e *epoch) place(b *chain.Block) {
	if b.Outcome.Epoch != e.number {
		return
	}
	last := b.Outcome.FirstMessage + uint32(len(b.Outcome.Messages))
	if b.Outcome.Closed != nil {
		last++
	}
	for ; last > 0 && e.placed < len(e.changes) && e.changes[e.placed].turn <= last; e.placed++ {
		e.changes[e.placed].height, e.changes[e.placed].time = b.Height, b.Time
	}
}

// needsBlocks reports whether a change has yet to be placed that no event of the ledger's stands for.
func (e *epoch) needsBlocks() bool {
	return slices.ContainsFunc(e.changes[e.placed:], func(c change) bool { return !c.named })
}
