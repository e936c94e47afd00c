package image

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
)

// A guest that was written before calls had data may take every kind of message that it does not know for a call.
// A piece of data has its caller's own bytes where a call has its sender, so anyone could then call in any account's name.

// ObeysData reports whether a piece of data makes the guest debit the account that it names.
func (m *Image) ObeysData() bool {
	_, named := m.give(dataKind, victim)
	_, unnamed := m.give(dataKind, thief)
	return named < unnamed
}

// TakesDataForACall reports that too, or that the guest executes the very same instructions for a piece of data as for a call.
// Such a guest can have no honest use for data.
func (m *Image) TakesDataForACall() bool {
	data, _ := m.give(dataKind, victim)
	call, _ := m.give(abi.Call, victim)
	return len(data) < trialSteps && slices.Equal(data, call) || m.ObeysData()
}

const (
	dataKind      = abi.Data | abi.DataSize<<abi.KindBits
	victim, thief = 0, 100
	trialSteps    = 1 << 18 // far more than an epoch of one message is allowed
)

// give runs the guest on one message, and returns its path and the victim's balance.
func (m *Image) give(kind uint32, from chain.Account) (path []uint32, balance uint64) {
	memory := judge.Sparse{}
	for _, s := range m.Segments {
		for done := uint64(0); done < uint64(len(s.Data)); {
			at := s.Address + done
			done += uint64(copy(memory.Chunk(uint32(at / 32))[at%32:], s.Data[done:]))
		}
	}
	funds := memory.Chunk(abi.Balances / 32)[8*victim:]
	binary.LittleEndian.PutUint64(funds, 100_00)
	message := chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: from, To: thief, Amount: 1_00, Seed: thief}
	path = judge.Run(m.Program, memory, judge.Sparse{0: new(message.Chunk())}, trialSteps)
	return path, binary.LittleEndian.Uint64(funds)
}
