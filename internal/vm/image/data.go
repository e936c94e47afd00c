package image

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// A guest that was written before calls had data may take every kind of message that it does not know for a call.
// A piece of data has its caller's own bytes where a call has its sender, so anyone could then call in any account's name.

// DataTrial gives a guest single messages, each on the memory with which it starts.
type DataTrial struct {
	program  trace.Program
	memory   judge.Sparse
	blank    merkle.Hash // each chunk that memory lacks
	argument uint64
}

const (
	dataKind             = abi.Data | abi.DataSize<<abi.KindBits
	victim, other, thief = 0, 1, 100
	funds                = 100_00 // of victim, and of other
	trialSeeds           = 256
	trialSteps           = 1 << 12 // ten times what an epoch of one piece of data is allowed
)

// DataTrial loads the guest.
func (m *Image) DataTrial() DataTrial {
	memory := judge.Sparse{}
	for _, s := range m.Segments {
		for done := uint64(0); done < uint64(len(s.Data)); {
			at := s.Address + done
			done += uint64(copy(memory.Chunk(uint32(at / 32))[at%32:], s.Data[done:]))
		}
	}
	for _, account := range []int{victim, other} {
		binary.LittleEndian.PutUint64(memory.Chunk(abi.Balances / 32)[8*account:], funds)
	}
	return DataTrial{program: m.Program, memory: memory, argument: 1_00}
}

// Forges reports whether some piece of data is seen to act for the account that it names: it debits that
// account, or writes to the places that a call of that account would, and another account's would not.
// A guest spends no holdings that are not there, so it is also tried with funds in every word that starts blank.
func (t DataTrial) Forges() bool {
	funded := t
	for at := 0; at < len(funded.blank); at += 8 {
		binary.LittleEndian.PutUint64(funded.blank[at:], funds)
	}
	packed := funded
	packed.argument |= t.argument << 32 // for a guest that takes a payee and an amount from its two halves
	return t.forgesWithSomeSeed() || funded.forgesWithSomeSeed() || packed.forgesWithSomeSeed()
}

func (t DataTrial) forgesWithSomeSeed() bool {
	samePlaces := func(a, b map[trace.Word]uint64) bool {
		return maps.EqualFunc(a, b, func(_, _ uint64) bool { return true })
	}
	for seed := range uint64(trialSeeds) {
		dataPath, named := t.give(dataKind, abi.BasicAllowance, victim, seed)
		_, unnamed := t.give(dataKind, abi.BasicAllowance, other, seed)
		callPath, called := t.give(abi.Call, abi.BasicAllowance, victim, seed)
		if t.debits(seed) || slices.Equal(dataPath, callPath) && samePlaces(named, called) && !samePlaces(named, unnamed) {
			return true
		}
	}
	return false
}

// TellsDataFromCalls reports whether the guest is seen to branch on that difference alone. One that
// rejects all of the trial's messages before it looks at their kind is not, though it may be right.
func (t DataTrial) TellsDataFromCalls() bool {
	for seed := range uint64(trialSeeds) {
		for _, allowance := range []uint32{abi.BasicAllowance, 1 << 24} {
			data, _ := t.give(dataKind, allowance, victim, seed)
			if call, _ := t.give(abi.Call, allowance, victim, seed); !slices.Equal(data, call) {
				return true
			}
		}
	}
	return false
}

// debits allows for a guest that takes from the victim's account whoever is named.
func (t DataTrial) debits(seed uint64) bool {
	left := func(named chain.Account) uint64 {
		_, written := t.give(dataKind, abi.BasicAllowance, named, seed)
		if balance, ok := written[abi.Balances/8+victim]; ok {
			return balance
		}
		return funds
	}
	return left(victim) < min(funds, left(other))
}

func (t DataTrial) give(kind, allowance uint32, from chain.Account, seed uint64) (path []uint32, written map[trace.Word]uint64) {
	message := chain.Message{Kind: kind, Allowance: allowance, From: from, To: thief, Amount: t.argument, Seed: seed}
	return judge.Run(t.program, t.chunk, judge.Sparse{0: new(message.Chunk())}, trialSteps)
}

func (t DataTrial) chunk(index uint32) merkle.Hash {
	if loaded := t.memory[index]; loaded != nil {
		return *loaded
	}
	return t.blank
}
