package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// plainMemory is the chunks that have been written, by index.
type plainMemory map[uint64]merkle.Hash

func (m plainMemory) write(address uint64, buf []byte) {
	for i, b := range buf {
		at := address + uint64(i)
		chunk := m[at/32]
		chunk[at%32] = b
		m[at/32] = chunk
	}
}

func (m plainMemory) root() merkle.Hash {
	for height := range trace.MemoryHeight {
		above := plainMemory{}
		for index := range m {
			halves := [2]merkle.Hash{merkle.Zero(height), merkle.Zero(height)}
			for side := range uint64(2) {
				if half, ok := m[index&^1+side]; ok {
					halves[side] = half
				}
			}
			above[index/2] = merkle.Pair(halves[0], halves[1])
		}
		m = above
	}
	return m[0]
}

// scribbled is a state with writes at the edges of memory, of tiles and of pages.
func scribbled(each func(s *State, address uint64, buf []byte)) *State {
	random, s := rand.NewChaCha8([32]byte{}), new(State)
	s.SetRegisters(trace.Registers{1, 2, 31: 3})
	for i := range uint64(30) {
		buf := make([]byte, 1+random.Uint64()%(2*TileSize))
		if i%4 != 3 {
			_, _ = random.Read(buf)
		}
		address := []uint64{abi.MemoryStart, abi.MemoryEnd - uint64(len(buf)), abi.Outbox + random.Uint64()%(8*TileSize)}[i%3]
		s.Write(address, buf)
		each(s, address, buf)
	}
	return s
}

func TestStateEqualsAPlainTree(t *testing.T) {
	plain := plainMemory{}
	scribbled(func(s *State, address uint64, buf []byte) {
		plain.write(address, buf)
		if s.Root() != trace.StateRoot(merkle.Pair(s.registers.Root(), plain.root())) {
			t.Fatalf("wrong root after writing %d bytes at %#x", len(buf), address)
		}
		got := bytes.Repeat([]byte{0xff}, len(buf)+10)
		s.Read(address-5, got)
		for i, b := range got {
			if at := address - 5 + uint64(i); b != plain[at/32][at%32] {
				t.Fatalf("wrong byte at %#x", at)
			}
		}
	})
}

func TestCloneIsIndependentAndZerosTakeNoSpace(t *testing.T) {
	s := scribbled(func(*State, uint64, []byte) {})
	root, clone := s.Root(), s.Clone()
	for id := range s.TileRoots() {
		clone.Write(id.Address(), zeroTile[:])
	}
	clone.SetRegisters(trace.Registers{})
	if s.Root() != root || *clone != (State{}) {
		t.Fatalf("the original changed, or the emptied clone is %+v", clone)
	}
}

func TestPageOpensTheSeal(t *testing.T) {
	s := scribbled(func(*State, uint64, []byte) {})
	for _, number := range []uint32{0, 1, 2, 7, 1000, abi.MaxMessages/abi.PageRecords - 1} {
		page, path := s.Page(number)
		if trace.SealWithPage(number, &page, &path) != s.Root() {
			t.Errorf("page %d does not lead to the seal", number)
		}
	}
}

func TestVersionsOfATileShareItAndStayTrue(t *testing.T) {
	random, id := rand.New(rand.NewPCG(1, 1)), TileOf(abi.Balances)
	var s State
	var tile Tile
	versions, copies := map[*State]Tile{}, map[*Tile]bool{}
	for range 500 {
		for range 8 {
			tile[8*random.IntN(TileSize/8)+7] = byte(random.IntN(3))
		}
		s.Write(id.Address(), tile[:])
		leaf, _ := s.memory.at(Tiles + Node(id))
		versions[s.Clone()], copies[leaf.tile] = tile, true
	}
	for version, want := range versions {
		var fresh State
		var whole, read Tile
		fresh.Write(id.Address(), want[:])
		version.ReadTile(id, &whole)
		if version.Read(id.Address(), read[:]); whole != want || read != want || version.Root() != fresh.Root() {
			t.Fatal("a version is not what was written")
		}
	}
	if len(copies) > 500*8/mostPatched {
		t.Errorf("500 versions keep %d copies", len(copies))
	}
}
