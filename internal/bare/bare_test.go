package bare

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/elfimage"
)

func TestRun(t *testing.T) {
	text, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x06400293, // li   t0, 100
		0x00550533, // add  a0, a0, t0
		0xfff28293, // addi t0, t0, -1
		0xfe029ce3, // bnez t0, the add
		0x00100073, // ebreak
	})
	file := elfimage.Build(0x10000, elfimage.Segment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: text})

	got, err := Run(t.Context(), file, Options{MaxBits: 32, ProveAll: true})
	want := Report{Steps: 301, Registers: [32]uint64{2: abi.MemoryEnd, 10: 5050}, PC: 0x10010, HaltedAt: "ebreak", Root: got.Root, Proved: 512}
	if err != nil || got != want {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	if _, err := Run(t.Context(), file, Options{MaxBits: 8}); !errors.Is(err, ErrNoHalt) {
		t.Fatalf("with too few leaves: %v", err)
	}
}
