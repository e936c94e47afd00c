// Package image lays out the state in which a program starts, from its ELF file.
//
// It holds no interpreter. So the replicas, which never execute an epoch, can make a
// chain's first state with it, and no validator depends on another or on its own disk for that.
package image

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ErrELF is the error for a file that the machine cannot load.
var ErrELF = errors.New("not an ELF file that fits the machine")

// Image is a state that no step has changed yet.
type Image struct {
	Program   trace.Program
	Registers trace.Registers
	Segments  []Segment // They lie in memory in rising order, and all the rest is zero.
}

// Segment is some bytes at an address.
type Segment struct {
	Address uint64
	Data    []byte
}

// Load is how a bare RV64IM program starts: its segments in memory,
// sp at the end of memory, and everything else zero.
func Load(file []byte) (*Image, error) { return load(file, abi.MemoryEnd) }

// Genesis is the first state of a chain: its guest, loaded, a balance for each account, and their assets if any is a purse.
func Genesis(file []byte, balances []uint64, assets ...chain.AssetNumber) (*Image, error) {
	if len(balances) > abi.MaxAccounts {
		return nil, fmt.Errorf("%d accounts, but the machine holds %d", len(balances), abi.MaxAccounts)
	}
	m, err := load(file, abi.Balances)
	if err != nil {
		return nil, err
	}
	m.Program.Contract = m.declaredContract()
	if m.Program.Contract > abi.KernelContract {
		return nil, fmt.Errorf("%w: it declares contract %d, and this release knows those up to %d", ErrELF, m.Program.Contract, abi.KernelContract)
	}
	table := make([]byte, 0, 8*len(balances))
	for _, balance := range balances {
		table = binary.LittleEndian.AppendUint64(table, balance)
	}
	m.Segments = append(m.Segments, Segment{abi.Balances, table})
	if len(assets) > 0 {
		table = make([]byte, 0, 2*len(assets))
		for _, asset := range assets {
			table = binary.LittleEndian.AppendUint16(table, uint16(asset))
		}
		m.Segments = append(m.Segments, Segment{abi.AssetOf, table})
	}
	return m, nil
}

// declaredContract reads the instruction at the entry point.
func (m *Image) declaredContract() uint32 {
	for _, s := range m.Segments {
		if at := m.Program.Entry - s.Address; m.Program.Entry >= s.Address && at+4 <= uint64(len(s.Data)) {
			if first := binary.LittleEndian.Uint32(s.Data[at:]); first%(1<<abi.DeclarationShift) == abi.Declaration {
				return first >> abi.DeclarationShift
			}
		}
	}
	return abi.FirstContract
}

// load loads a program that must end at or below limit.
func load(file []byte, limit uint64) (m *Image, err error) {
	m = &Image{Registers: trace.FreshRegisters()}
	m.Program, err = m.readELF(file, limit)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrELF, err)
	}
	return m, nil
}

// Parts returns the state's root, and all of its parts.
func (m *Image) Parts() (trace.StateRoot, map[parts.ID][]byte) {
	index, all := parts.Index{Registers: m.Registers}, map[parts.ID][]byte{}
	var memory [parts.Span]byte
	chunks := make([]merkle.Hash, parts.Span/32)
	for place := range uint32(parts.Places) {
		if !m.read(uint64(place)*parts.Span, &memory) {
			continue
		}
		for i := range chunks {
			chunks[i] = merkle.Hash(memory[32*i:])
		}
		entry := parts.Entry{Place: place, Hash: batchhash.Root(chunks, parts.Height)}
		if entry.Hash != merkle.Zero(parts.Height) {
			index.Entries, all[entry.ID()] = append(index.Entries, entry), parts.Encode(&memory)
		}
	}
	root := index.Root()
	all[parts.IndexOf(root)] = index.Encode()
	return root, all
}

// read fills in the memory from an address, and reports whether any segment reaches into it. If none does, it writes nothing.
func (m *Image) read(address uint64, into *[parts.Span]byte) (reached bool) {
	for _, s := range m.Segments {
		from, to := max(s.Address, address), min(s.Address+uint64(len(s.Data)), address+parts.Span)
		if from < to {
			if !reached {
				clear(into[:])
			}
			copy(into[from-address:], s.Data[from-s.Address:to-s.Address])
			reached = true
		}
	}
	return reached
}
