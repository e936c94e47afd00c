package check

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file models the ledger's rules for applications, which docs/kernel.md states.

const (
	heapCells    = 48<<20/32 - 1
	largestImage = 64 << 10
	leastFuel    = 768
)

// heap is what the ledger remembers of the kernel.
type heap struct {
	numbers map[chain.AppID]uint32
	sold    uint64
	clock   int64

	time int64 // of the block being replayed, which the caller sets
	told int   // the accounts in that block's last Block message, or 0
}

// purchase is what a move asks of the kernel.
type purchase struct {
	messages []chain.Message // The move's own is the last.
	units    uint64
	cells    uint64
	maxFee   uint64
}

func basic(kind, app uint32, amount uint64) chain.Message {
	return chain.Message{Kind: kind + 256*app, Allowance: abi.BasicAllowance, Amount: amount}
}

// piecesOfImage is nil if a file is no image.
func piecesOfImage(file string) (pieces []chain.Message) {
	if len(file) < 8 || len(file) > largestImage || file[:4] != "KAPP" {
		return nil
	}
	body, code := []byte(file[8:]), 8*uint64(binary.LittleEndian.Uint32([]byte(file[4:8])))
	if code == 0 || code > uint64(len(body)) {
		return nil
	}
	for i, part := range [][]byte{body[:code], body[code:]} {
		for piece := range slices.Chunk(part, 24) {
			chunk := chain.Hash{0: abi.Code + byte(i), 4: abi.BasicAllowance}
			copy(chunk[8:], piece)
			pieces = append(pieces, chain.ParseMessage(chunk))
		}
	}
	return pieces
}

// slotsOf is how many of a block's places a move takes.
func slotsOf(move chain.Move) uint64 {
	switch move := move.(type) {
	case chain.Call:
		slots := 1 + uint64(len(piecesOf(move))) + min(move.Room.Cells, 1)
		if move.Payee != (chain.Holder{}) {
			slots++
		}
		return slots
	case chain.Deploy:
		return 1 + uint64(len(piecesOfImage(move.Image)))
	}
	return 1
}

var unknownApplication = broke(IllegalMove, "it names no application that is deployed")

func (m *model) purchaseOf(from chain.Account, move chain.Move) (p purchase, _ *breach) {
	switch move := move.(type) {
	case chain.Deploy:
		pieces := piecesOfImage(move.Image)
		if pieces == nil {
			return p, broke(IllegalMove, "its file is no image")
		}
		image := 1 + roundUp(24*uint64(len(pieces)), 32)
		p = purchase{units: slotsOf(move), cells: max(32, saturatingSum(image, move.Room.Cells)), maxFee: move.Room.MaxFee}
		p.messages = append(pieces, basic(abi.Deploy, uint32(len(m.numbers)+1), p.cells-image))
	case chain.BuyRoom:
		if m.numbers[move.App] == 0 || move.Room.Cells == 0 {
			return p, broke(IllegalMove, "it names no application that is deployed, or buys nothing")
		}
		p = purchase{[]chain.Message{basic(abi.Room, m.numbers[move.App], move.Room.Cells)}, 1, move.Room.Cells, move.Room.MaxFee}
	case chain.Call:
		app, before := m.numbers[move.App], slotsOf(move)-1
		switch {
		case app == 0:
			return p, unknownApplication
		case uint64(move.Allowance) < leastFuel+before*abi.BasicAllowance:
			return p, broke(IllegalMove, "its allowance is only %d", move.Allowance)
		}
		p = purchase{units: roundUp(uint64(move.Allowance), 1<<14) + before, cells: move.Room.Cells, maxFee: move.Room.MaxFee}
		if p.cells > 0 {
			p.messages = append(p.messages, basic(abi.Room, app, p.cells))
		}
		if payee, exists := m.accountOf(move.Payee); exists {
			p.messages = append(p.messages, chain.Message{Kind: payeeMessage, Allowance: abi.BasicAllowance, To: payee})
		} else if move.Payee != (chain.Holder{}) {
			return p, broke(IllegalMove, "its payee has no account")
		}
		fuel := move.Allowance - uint32(before)*abi.BasicAllowance
		own := chain.Message{Kind: abi.Call + 256*app, Allowance: fuel, From: m.ownerOf(from), To: from, Amount: chain.SumOf(move).Units, Seed: move.Argument}
		p.messages = append(append(p.messages, piecesOf(move)...), own)
	}
	return p, nil
}

// toKernel admits a deployment, a purchase of room or a call, which may have opened its payee at a price.
// It leaves it to its caller to take the messages back after a breach.
func (m *model) toKernel(e chain.Entry, from chain.Account, opening uint64, newPurse bool) *breach {
	if m.BlockFuel == 0 {
		return broke(IllegalMove, "the guest is not the kernel")
	}
	p, b := m.purchaseOf(from, e.Move)
	if b != nil {
		return b
	}
	if p.cells > heapCells-m.sold {
		return broke(Overfull, "it buys %d cells, and %d are sold", p.cells, m.sold)
	}
	var price, steps uint64
	for cell := m.sold; cell < m.sold+p.cells; cell++ {
		price += 1 << (cell >> 17)
	}
	for _, message := range p.messages {
		steps += uint64(message.Allowance)
	}
	switch {
	case price > p.maxFee:
		return broke(IllegalMove, "its cells cost %d, and it will pay only %d", price, p.maxFee)
	case m.callSteps+steps > m.BlockSteps:
		return broke(Overfull, "it brings the steps of the block's calls to %d", m.callSteps+steps)
	case steps > m.bucket:
		return broke(Overfull, "the bucket holds only %d steps", m.bucket)
	}
	told, clock := m.told, m.clock
	if e.Move.Kind() == chain.KindCall && told != len(m.balances) {
		told, clock = len(m.balances), max(clock, m.time)
		block := chain.Message{Kind: abi.Block, Allowance: abi.BasicAllowance, From: chain.Account(told), Amount: m.height, Seed: uint64(clock)}
		p.messages = slices.Insert(p.messages, 0, block)
	}
	if newPurse {
		p.messages = slices.Insert(p.messages, 0, m.openingOf())
	}
	if b := m.admitAll(p.messages, from, m.MoveFee*p.units+price+opening+e.Tip); b != nil {
		return b
	}
	m.told, m.clock, m.sold, m.callSteps = told, clock, m.sold+p.cells, m.callSteps+steps
	switch e.Move.Kind() {
	case chain.KindDeploy:
		m.numbers[chain.AppID(e.ID(m.id))] = uint32(len(m.numbers) + 1)
	case chain.KindCall:
		m.noteSent(p.messages[len(p.messages)-1])
	}
	return nil
}

func (m *model) admitAll(messages []chain.Message, from chain.Account, fee uint64) *breach {
	for _, message := range messages {
		if b := m.roomFor(message); b != nil {
			return b
		}
		m.append(message)
	}
	if steps := m.load().steps; steps > m.EpochSteps()/8*5 {
		return broke(Overfull, "it brings the unrecorded steps to %d, which is over five eighths of a history", steps)
	}
	return m.charge(from, fee, 0)
}

// kernelMayFollow has the rules of an amendment that concern the kernel.
func kernelMayFollow(old, next *terms) bool {
	was, is := old.Program.Contract == abi.KernelContract, next.Program.Contract == abi.KernelContract
	clears := len(next.Image) > 0 && !next.KeepScratch
	switch {
	case is != (next.Constants.BlockFuel > 0), is && next.NoData:
		return false
	case was:
		return is && !clears
	case is:
		return clears && chain.IsPlainGuest(old.Guest)
	}
	return true
}
