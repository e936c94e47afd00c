package parts_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// sample has a short part, two that are equal, a whole one, and one at the end of memory.
func sample() (*machine.State, map[parts.ID][]byte) {
	s, noise := new(machine.State), make([]byte, parts.Span)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	s.SetRegisters(trace.Registers{4, 5, 31: 6})
	s.Write(abi.MemoryStart, []byte{1, 2, 3})
	s.Write(abi.Balances, noise)
	s.Write(abi.Scratch, noise[:5000])
	s.Write(abi.Outbox, noise[:5000])
	s.Write(abi.MemoryEnd-1, []byte{9})
	all := map[parts.ID][]byte{parts.IndexOf(s.Root()): s.Index().Encode()}
	for _, e := range s.Index().Entries {
		all[e.ID()] = s.Part(e.Place)
	}
	return s, all
}

func TestAStateIsAssembledFromItsParts(t *testing.T) {
	s, all := sample()
	x, err := parts.DecodeIndex(s.Root(), all[parts.IndexOf(s.Root())])
	if err != nil || len(x.Entries) != 5 || len(x.IDs()) != 4 {
		t.Fatalf("the index is %v, %v", x, err)
	}
	assembled, err := machine.Assemble(x, func(id parts.ID) []byte { return all[id] })
	if err != nil {
		t.Fatal(err)
	}
	want, got := make([]byte, abi.MemoryEnd), make([]byte, abi.MemoryEnd)
	s.Read(0, want)
	assembled.Read(0, got)
	if !bytes.Equal(want, got) || assembled.Root() != s.Root() {
		t.Error("the assembled state differs")
	}
	if _, err := machine.Assemble(x, func(parts.ID) []byte { return all[x.IDs()[0]] }); !errors.Is(err, parts.ErrFalse) {
		t.Errorf("assembling from the wrong parts gave %v", err)
	}
}

func TestOnlyTheOneEncodingOfAPartPasses(t *testing.T) {
	_, all := sample()
	for id, data := range all {
		if err := id.Check(data, merkle.Root); err != nil {
			t.Fatalf("%s: %v", id, err)
		}
		for at := 0; at < len(data); at += 1 + len(data)/500 {
			flipped := slices.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			if err := id.Check(flipped, merkle.Root); err == nil || errors.Is(err, wire.ErrVersion) != (at == 0) {
				t.Fatalf("%s with a bit flipped in byte %d gave %v", id, at, err)
			}
		}
		for _, wrong := range [][]byte{nil, data[:1], data[:len(data)-1], append(slices.Clone(data), 0), append(slices.Clone(data), 1)} {
			if id.Check(wrong, merkle.Root) == nil {
				t.Errorf("%s passes at %d bytes in place of %d", id, len(wrong), len(data))
			}
		}
	}
}

func TestAnIndexListsEachPlaceOnceAndNoZeros(t *testing.T) {
	s, _ := sample()
	for name, change := range map[string]func([]parts.Entry) []parts.Entry{
		"out of order": func(e []parts.Entry) []parts.Entry { slices.Reverse(e); return e },
		"overwritten":  func(e []parts.Entry) []parts.Entry { return slices.Insert(e, 0, parts.Entry{Hash: merkle.Hash{1}}) },
		"beyond":       func(e []parts.Entry) []parts.Entry { return append(e, parts.Entry{Place: parts.Places}) },
		"zeros": func(e []parts.Entry) []parts.Entry {
			return slices.Insert(e, 1, parts.Entry{Place: 1, Hash: merkle.Zero(parts.Height)})
		},
	} {
		x := s.Index()
		x.Entries = change(x.Entries)
		if parts.IndexOf(s.Root()).Check(x.Encode(), merkle.Root) == nil {
			t.Errorf("an index passes with an entry that is %s", name)
		}
	}
}

// Were a part named by its hash alone, this index could be stored in its place.
func TestAnIndexCannotStandInForAPartWithTheSameHash(t *testing.T) {
	s, all := sample()
	id := s.Index().Entries[1].ID()
	var chunks []merkle.Hash
	for chunk := range slices.Chunk(all[id][1:], 32) {
		chunks = append(chunks, merkle.Hash(chunk))
	}
	var forged parts.Index
	for i := range forged.Registers {
		node := merkle.Root(chunks[i/4*256:][:256], 8)
		forged.Registers[i] = binary.LittleEndian.Uint64(node[i%4*8:])
	}
	for place, chunk := range chunks[parts.Places:] {
		forged.Entries = append(forged.Entries, parts.Entry{Place: uint32(place), Hash: chunk})
	}
	if forged.Root() != trace.StateRoot(id.Hash) || len(forged.Encode()) > parts.MaxSize {
		t.Fatal("the forgery has another hash, or the largest index is larger than a part")
	}
	if id.Check(forged.Encode(), merkle.Root) == nil {
		t.Error("an index passes for a part of memory")
	}
}

func FuzzCheck(f *testing.F) {
	s, all := sample()
	small := s.Index().Entries[0].ID()
	f.Add(all[small])
	f.Add(all[parts.IndexOf(s.Root())])
	f.Fuzz(func(t *testing.T, data []byte) {
		for id, want := range all {
			if (id.Check(data, merkle.Root) == nil) != bytes.Equal(data, want) {
				t.Errorf("%s is misjudged", id)
			}
		}
	})
}
