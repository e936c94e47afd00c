package attack

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// truth is a finished epoch, with all that a forger needs to know of it.
type truth struct {
	*history.History
	outbox
	terms   terms.Epoch
	wrong   map[Kind]*history.History // by the wrong guests, if it is next to a change of guest
	epoch   uint64
	bits    int
	span    chain.Span
	thief   chain.Account
	founded []genesis.Account
	held    uint64 // the money in Kestrel afterwards: escrow that no payout will ask for
}

// outbox is an end state and its epoch's withdrawals.
type outbox struct {
	end         *machine.State
	withdrawals []int    // the index in the inbox of each
	accepted    []uint32 // the numbers of those that are to be paid
	failed      []int    // the index of each call to an application that was not accepted
	deposits    uint32   // how many have records
}

// readOutbox also returns what the epoch pays out.
func readOutbox(epoch uint64, end *machine.State, inbox []chain.Message) (o outbox, out uint64) {
	o.end = end
	var page chain.Page
	for i, m := range inbox {
		if m.Refundable() {
			o.deposits++
		}
		if m.App() > 0 && machine.Verdicts(end, uint32(i), uint32(i+1))[0] != abi.Accepted {
			o.failed = append(o.failed, i)
		}
		if m.Type() != abi.Withdraw {
			continue
		}
		number := len(o.withdrawals)
		if number%abi.PageRecords == 0 {
			end.Read(abi.Outbox+uint64(number)*abi.RecordSize, page[:])
		}
		if r := chain.RecordAt(&page, number%abi.PageRecords, epoch); r.Status == abi.Accepted {
			o.accepted, out = append(o.accepted, uint32(number)), out+r.Amount
		}
		o.withdrawals = append(o.withdrawals, i)
	}
	return o, out
}

// inOtherAsset is another account that the genesis gives to the same key. Failing that it is any of another asset, or else the thief's.
func (t *truth) inOtherAsset(a chain.Account) chain.Account {
	var own genesis.Account
	if int(a) < len(t.founded) {
		own = t.founded[a]
	}
	found := t.thief
	for i, other := range t.founded {
		if other.Asset == own.Asset {
			continue
		}
		if found = chain.Account(i); other.Key == own.Key {
			break
		}
	}
	return found
}

func (t *truth) lastLeaf() uint64 { return 1<<t.bits - 1 }

func (t *truth) pages() []uint32 { return chain.PagesOf(uint32(len(t.withdrawals)), t.deposits) }

// payPage is the move that pays a page of the true outbox.
func (t *truth) payPage(number uint32) chain.PayPage {
	page, path := t.end.Page(number)
	return chain.PayPage{Epoch: t.epoch, Number: number, Page: &page, Path: path}
}

// loot is what a page pays the thief.
func (t *truth) loot(m chain.PayPage) (sum uint64) {
	for i := range min(abi.PageRecords, len(t.withdrawals)-int(m.Number)*abi.PageRecords) {
		if r := chain.RecordAt(m.Page, i, t.epoch); r.Status == abi.Accepted && r.To == t.thief {
			sum += r.Amount
		}
	}
	return sum
}

// pcAt is the pc with which the leaf at a position is reached.
func (t *truth) pcAt(at uint64) uint32 {
	if at == 0 {
		return uint32(t.Inputs().Program.Entry)
	}
	if at--; trace.IsSeal(at) {
		at--
	}
	effect, _ := trace.ParseEffect(t.Span(at, 0))
	return effect.PC
}

// sealBefore is the state in which the frame of the leaf at a position starts.
func (t *truth) sealBefore(at uint64) chain.Span {
	if at < trace.FrameLeaves {
		return t.Inputs().Start.Seal()
	}
	return t.Span(at&^trace.FrameSteps-1, 0)
}

// ending is an end state that differs from the true one in at most its
// registers and one page of its outbox. It is held as the proof of that page,
// which is enough to prove all the others.
type ending chain.PayPage

// ending rewrites the record of the pick'th accepted withdrawal. The salt goes
// into a register, so that no two endings are alike.
func (t *truth) ending(pick, salt uint64, rewrite func(*chain.Record)) *ending {
	var number uint32
	if len(t.accepted) > 0 {
		number = t.accepted[pick%uint64(len(t.accepted))]
	}
	e := ending(t.payPage(number / abi.PageRecords))
	slot := int(number % abi.PageRecords)
	record := chain.RecordAt(e.Page, slot, t.epoch)
	rewrite(&record)
	copy(e.Page[slot*abi.RecordSize:], record.Append(nil, t.epoch))

	registers := t.end.Registers()
	registers[scratchRegister] += salt + 1
	e.Path[len(e.Path)-1] = registers.Root()
	return &e
}

func (e *ending) root() chain.StateRoot { return trace.SealWithPage(e.Number, e.Page, &e.Path) }

// payPage turns the true proof of a page into one against the ending. Only the
// registers change, and the sibling under which the rewritten page lies.
func (e *ending) payPage(m chain.PayPage) chain.PayPage {
	if m.Number == e.Number {
		return chain.PayPage(*e)
	}
	var chunks [1 << trace.PageHeight]chain.Hash
	for i := range chunks {
		chunks[i] = chain.Hash(e.Page[32*i:])
	}
	const firstPage = abi.Outbox / uint64(len(chain.Page{}))
	height := bits.Len32(m.Number^e.Number) - 1
	m.Path[height] = merkle.Climb(merkle.Root(chunks[:], trace.PageHeight), firstPage+uint64(e.Number), e.Path[:height])
	m.Path[len(m.Path)-1] = e.Path[len(e.Path)-1]
	return m
}
