// Package rawguest works out what a raw guest made of a message (docs/raw-guests.md).
//
// The built-in guest and the kernel never stop early, and their verdicts are true. A raw guest may stop, may give no verdict,
// and may move money as it likes. So a watcher gives it one message at a time, and goes by its records and its stores to the balances.
package rawguest

import (
	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// StoppedFirst stands for abi.Unanswered among the verdicts, where 0 means that a running guest wrote none.
const StoppedFirst = 0x90

// Turn is a message that the guest has just had, and what it did with it.
type Turn struct {
	Message chain.Message
	Live    *machine.Live
	Trace   *tracer.Tracer // Its last run was of this message alone.
	// Deposits and Withdrawals count the earlier ones of the epoch that have records.
	Deposits, Withdrawals uint32
	Fee                   uint64 // The operator has declared that the guest may keep so much of a transfer.
}

// Finding is what a turn comes to.
type Finding struct {
	Verdict byte
	Refund  uint64 // The ledger will give so much of a deposit back.
	// Mishandled is empty unless money was lost or made. It then ends a sentence about the message, and Amount says how much.
	Mishandled string
	Amount     uint64
}

// Judge says what a turn comes to.
func (t Turn) Judge() Finding {
	m, number, deltas := t.Message, t.Live.Messages()-1, t.Trace.Deltas
	var status uint32 = abi.Unanswered
	if t.Trace.GaveVerdict {
		status = uint32(machine.Verdicts(t.Live, number, number+1)[0])
	}
	switch {
	case m.Refundable():
		status = machine.DepositStatus(t.Live, m.Seed, t.Deposits)
	case m.Type() == abi.Withdraw:
		if recorded := t.recordedStatus(); recorded != abi.Unanswered || t.Live.Ended() || status == abi.Accepted {
			status = recorded
		}
	case t.Live.Ended() && m.Type() == abi.Transfer && deltas[m.To] == tracer.Delta{Gain: m.Amount}:
		status = abi.Accepted // It moved the money before it stopped.
	case t.Live.Ended():
		status = abi.Unanswered // It may have stopped between a verdict and what that promises.
	}
	status = min(status, abi.Invalid)
	var f Finding
	if m.Type() == abi.Deposit {
		f.Verdict = t.judgeDeposit(status, &f)
	} else {
		f.Verdict = t.judgeOther(status, &f)
	}
	return f
}

// recordedStatus is that of a withdrawal's record, which is what the ledger goes by. One that will not pay it in full does not accept it.
func (t Turn) recordedStatus() uint32 {
	m := t.Message
	status := machine.Status(t.Live, m.Seed, t.Withdrawals)
	if to, amount := machine.Payee(t.Live, t.Withdrawals); status == abi.Accepted && (chain.Account(to) != m.To || amount < m.Amount) {
		return abi.Invalid
	}
	return status
}

// judgeOther returns the verdict on a message that is no deposit, and notes if its sender has paid for nothing.
func (t Turn) judgeOther(status uint32, f *Finding) byte {
	m, deltas, stopped := t.Message, t.Trace.Deltas, t.Live.Ended()
	undelivered := status == abi.Accepted && m.Type() == abi.Transfer && m.From != m.To && m.Amount > 0 && deltas[m.To].Gain == 0 && !t.spentOnFee()
	if undelivered {
		status = abi.Invalid
	}
	// A guest need give no verdict, but a withdrawal with no record is not paid.
	if status == abi.Accepted || status == abi.Unanswered && !stopped && m.Type() != abi.Withdraw {
		return byte(status)
	}
	// A guest that runs on may take a part of the amount as a fee.
	if taken := deltas[m.From].Loss; m.Type() != abi.Call && taken > 0 && (stopped || taken >= m.Amount) {
		f.Mishandled, f.Amount = "was taken from its sender, and is not paid to its recipient", taken
	} else if undelivered {
		f.Mishandled, f.Amount = "was called accepted, but its recipient got nothing", m.Amount
	}
	for account, d := range deltas {
		if d != (tracer.Delta{}) && (stopped || account == m.From) {
			return byte(api.StatusLost + status)
		}
	}
	if status == abi.Unanswered {
		return StoppedFirst
	}
	return byte(status)
}

// spentOnFee reports whether the fee that the operator has declared explains a transfer whose recipient got nothing.
// A fee makes no money, and its sender gains nothing by it.
func (t Turn) spentOnFee() bool {
	var sum tracer.Delta
	for _, d := range t.Trace.Deltas {
		sum = sum.Plus(d)
	}
	return t.Message.Amount <= t.Fee && sum.Gain == 0 && t.Trace.Deltas[t.Message.From].Gain == 0
}

// judgeDeposit returns a deposit's verdict, and notes if the money is neither credited nor refunded, or is both.
func (t Turn) judgeDeposit(status uint32, f *Finding) byte {
	m, recipient, stopped := t.Message, t.Trace.Deltas[t.Message.To], t.Live.Ended()
	complain := func(what string) { f.Mishandled, f.Amount = what, m.Amount }
	switch {
	case status == abi.Accepted:
		if m.Refundable() && recipient != (tracer.Delta{Gain: m.Amount}) {
			complain("is recorded as accepted, so it will not be refunded, but was not credited as it should be")
			if stopped && recipient == (tracer.Delta{}) {
				return api.StatusLost + abi.Unanswered
			}
		}
		return abi.Accepted
	case m.Refundable():
		if recipient != (tracer.Delta{}) {
			complain("is not recorded as accepted, so it will be refunded, and yet changed its recipient's balance")
		}
		f.Refund = m.Amount
		return byte(api.StatusRefunded + status)
	case recipient.Gain >= m.Amount:
		return abi.Accepted
	}
	complain("was not credited, and this chain's program does not provide for refunds")
	return byte(api.StatusLost + status)
}
