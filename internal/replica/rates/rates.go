// Package rates works out what a move must bid to get into the next block.
//
// Only the leader has a pool, and it loses that with its term. So the rates are
// worked out from committed blocks, and are the same at every replica. The pool
// serves the highest bids first, so whatever a full block left waiting bid no
// more than the lowest that it took, and one cent more is enough.
//
// The package is pure.
package rates

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

const (
	// Lookback is how many blocks the rates look back on. It is more than the
	// largest call waits for its steps at the reference constants.
	Lookback = 32
	// slotLookback is the same for slots. It outlasts a change of leader, whose
	// first blocks may be empty, and is short enough for rates to fall soon.
	slotLookback = 8
)

// Rates are tips in cents; see api.RatesResponse.
type Rates struct{ Slot, CallUnit, UrgentSlot uint64 }

// Block is what the rates need to know of a block.
type Block struct {
	full     bool   // it had no slot left
	messages uint64 // that it put in the inbox
	slot     uint64 // the rate that outbids whatever it may have left waiting
	inbox    uint64 // the same, for what may have been left waiting for room in the inbox
	urgent   uint64 // the rate that would have done with the least room

	// Transfers and deposits have less room than withdrawals, so they may be left waiting when those are not.
	transfer     uint64 // the rate that outbids the lowest of them, or 0 if it has none
	lastTransfer uint64 // how many of its messages came up to and with the last of them

	closes   bool   // it closed an epoch
	leftOver uint64 // at most so many more messages would have fitted in that epoch

	callSteps uint64
	callUnit  uint64 // the rate that outbids its lowest call
}

// Summarize reads a whole block.
func Summarize(c chain.Constants, b *chain.Block) Block {
	s := Block{full: uint64(len(b.Entries)) >= c.BlockMoves, messages: uint64(len(b.Outcome.Messages))}
	if closed := b.Outcome.Closed; closed != nil {
		s.closes, s.leftOver = true, left(c.EpochMessages(), uint64(closed.Messages))
	}
	var bids []uint64
	var forSlots, forInbox []uint64 // These had to beat the others that wanted the same.
	untipped := 0                   // withdrawals, which are free unless their senders have had their free ones
	charges := b.Outcome.Charges    // There is one for each user's move.
	for _, e := range b.Entries {
		if e.Move.Kind().Game() {
			continue
		}
		feeless := charges[0].Fee <= e.Tip
		charges = charges[1:]
		if e.Move.Kind() == chain.KindWithdraw && e.Tip == 0 && !chain.Quoted(e.Move) {
			untipped++
			continue
		}
		bid := e.Tip / chain.Units(e.Move)
		bids = append(bids, bid)
		if e.Move.Kind() != chain.KindRekey || !feeless { // A free rekey goes before all the bids.
			forSlots = append(forSlots, bid)
		}
		if e.Move.Kind().Message() {
			forInbox = append(forInbox, bid)
		}
		if kind := e.Move.Kind(); kind == chain.KindTransfer || kind == chain.KindDeposit {
			if s.transfer == 0 || bid < s.transfer {
				s.transfer = bid + 1
			}
			s.lastTransfer = uint64(len(forInbox) + untipped)
		}
		if call, ok := e.Move.(chain.Call); ok {
			if s.callSteps == 0 || bid < s.callUnit {
				s.callUnit = bid + 1
			}
			s.callSteps += uint64(call.Allowance)
		}
	}
	slices.Sort(bids)
	s.slot, s.inbox = outbid(forSlots, untipped), outbid(forInbox, untipped)
	if least := max(int(c.BlockMoves-c.LaneMoves)/2, 1); len(bids) >= least {
		s.urgent = bids[len(bids)-least] + 1
	}
	return s
}

// outbid is the rate that beats whatever lost to some bids, and to so many withdrawals with no tip.
func outbid(bids []uint64, untipped int) uint64 {
	// Free withdrawals get more than their half only when no bidder is left.
	if len(bids) == 0 || untipped > len(bids)+1 {
		return 1
	}
	return slices.Min(bids) + 1
}

// Room is what the open epoch's steps leave for the next block.
type Room struct {
	Withdrawals uint64 // how many would fit
	Transfers   uint64 // the same, of transfers and deposits
	CallSteps   uint64 // released, and not yet used
}

// Going gives the rates after some blocks, which come oldest first.
func Going(c chain.Constants, blocks []Block, room Room) (r Rates) {
	inbox := room // Each block is judged by what is left of its own epoch.
	for _, b := range slices.Backward(blocks[max(len(blocks)-slotLookback, 0):]) {
		if b.closes {
			inbox = Room{Withdrawals: b.leftOver, Transfers: left(b.leftOver, c.PlacesReserve())}
		}
		if b.full {
			r.Slot = max(r.Slot, b.slot)
		}
		if b.messages > 0 && b.messages >= inbox.Withdrawals {
			r.Slot = max(r.Slot, b.inbox)
		}
		// A block that ran out of room for transfers leaves the next only one block's
		// reserve for them, less the withdrawals that it went on to take.
		if inbox.Transfers <= max(b.lastTransfer, left(c.PlacesReserve(), b.messages-b.lastTransfer)) {
			r.Slot = max(r.Slot, b.transfer)
		}
		// The block before is judged by the room that it left, and not by what this one has made of that.
		inbox.Transfers = left(inbox.Transfers+b.messages, c.PlacesReserve())
		r.UrgentSlot = max(r.UrgentSlot, r.Slot, b.urgent)
	}
	r.CallUnit = max(r.Slot, callRate(c, blocks, room))
	return r
}

func left(all, taken uint64) uint64 { return all - min(all, taken) }

// callRate is 0 unless calls may be waiting for steps. One call can be alone in
// its block, so it goes by the lowest bid in several, or every caller would raise
// the rate for the next.
func callRate(c chain.Constants, blocks []Block, room Room) uint64 {
	var used uint64
	var lowest []uint64
	crowded := room.CallSteps < c.BlockSteps
	for i, b := range blocks {
		if b.callSteps > 0 {
			used, lowest = used+b.callSteps, append(lowest, b.callUnit)
		}
		crowded = crowded || i >= len(blocks)-slotLookback && 2*b.callSteps > c.BlockSteps
	}
	if !crowded || used == 0 || 2*used < min(c.ReleasedSteps(uint64(len(blocks))), c.BlockSteps) {
		return 0
	}
	return slices.Min(lowest[max(len(lowest)-slotLookback, 0):])
}
