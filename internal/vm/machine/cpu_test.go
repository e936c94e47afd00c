package machine

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestZerosAreCopiedOnlyForAStore(t *testing.T) {
	code, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x001000b7, // lui x1, 0x100
		0x00200137, // lui x2, 0x200
		0x0000b183, // ld  x3, 0(x1)
		0x00013203, // ld  x4, 0(x2)
		0x0010b023, // sd  x1, 0(x1)
		0x0000b283, // ld  x5, 0(x1)
		0x00013303, // ld  x6, 0(x2)
	})
	start := new(State)
	start.Write(abi.MemoryStart, code)
	decoded, err := Decode(start, trace.Program{Entry: abi.MemoryStart, DataStart: abi.MemoryStart + uint64(len(code))})
	if err != nil {
		t.Fatal(err)
	}
	c := NewCPU(decoded)
	for range 3 { // the later runs take the tiles that the earlier ones used
		c.Reset(Start{Registers: trace.Registers{abi.MemoryStart}, Tile: start.ReadTile})
		var tape Tape
		c.Run(&tape, 1)
		if got := [4]uint64(tape.Registers[0][3:]); got != [4]uint64{0, 0, 0x100000, 0} || zeroTile != (Tile{}) {
			t.Fatalf("the loads gave %#x", got)
		}
		if c.tiles[TileOf(0x200000)] != &zeroTile {
			t.Fatal("zeros that were only read have a copy")
		}
	}
}
