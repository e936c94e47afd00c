package watcher

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// Under the built-in guest a verdict says all that a message did to the balances. An application or a raw guest can move
// money in other ways, so a feed needs those changes too. Package tracer finds them.

// change is what a guest did to a balance, where that does not follow from a message's verdict.
type change struct {
	account chain.Account
	// turn is 1 for the first message, and so on. The guest's start has 0, and its end follows the last message.
	turn  uint32
	named bool   // The message names the account, so the ledger lists it in the account's feed.
	app   uint16 // This is the number of the application that the message called, if any.
	tracer.Delta
	height uint64 // This is the block of the turn. It and the time are 0 until place has set them.
	time   int64
}

// mostChanges take 150 MB. After so many in an epoch, the changes to an account by messages that do not name it are
// summed up into one at the epoch's end. So there is at most one more for each account, and two for each message.
const mostChanges = 3 << 20

// plainDelta is what the built-in guest does to an account for a message with some verdict.
func plainDelta(m chain.Message, verdict byte, account chain.Account) tracer.Delta {
	var in, out uint64
	if verdict == abi.Accepted && m.To == account && (m.Type() == abi.Deposit || m.Type() == abi.Transfer) {
		in = m.Amount
	}
	if verdict == abi.Accepted && m.From == account && (m.Type() == abi.Withdraw || m.Type() == abi.Transfer) {
		out = m.Amount
	}
	return tracer.Between(out, in)
}

// note keeps what a turn did to the balances, as far as its verdict does not say so.
func (e *epoch) note(turn uint32, m chain.Message, verdict byte, deltas map[chain.Account]tracer.Delta) {
	named := func(a chain.Account) bool { return m.Type() != abi.End && (a == m.From || a == m.To) }
	accounts := slices.AppendSeq([]chain.Account{m.From, m.To}, maps.Keys(deltas))
	slices.Sort(accounts)
	for _, account := range slices.Compact(accounts) {
		switch {
		case deltas[account] == plainDelta(m, verdict, account):
		case len(e.changes) >= mostChanges && !named(account):
			if e.summed == nil {
				e.summed = map[chain.Account]tracer.Delta{}
			}
			e.summed[account] = e.summed[account].Plus(deltas[account])
		default:
			e.changes = append(e.changes, change{account: account, turn: turn, named: named(account), app: uint16(m.App()), Delta: deltas[account]})
		}
	}
}

// noteEnd is note for the turn after the last message. That also gets the changes that have been summed up.
func (e *epoch) noteEnd(turn uint32, deltas map[chain.Account]tracer.Delta) {
	e.note(turn, chain.Message{}, 0, deltas)
	for _, account := range slices.Sorted(maps.Keys(e.summed)) {
		if sum := e.summed[account]; sum != (tracer.Delta{}) {
			e.changes = append(e.changes, change{account: account, turn: turn, Delta: sum})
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
