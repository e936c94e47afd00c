package guesttest

import (
	"debug/elf"
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Minting is a faulty guest, for testing the alarms. Whatever a message says, it
// gives account 0 a dollar, and writes no verdict.
func Minting() []byte {
	const entry = 0x10000
	var text []byte
	for _, instruction := range []uint32{
		abi.Inbox | 0x2b7,    // lui t0, inbox
		abi.Balances | 0x337, // lui t1, balances
		0x0002a383,           // next: lw t2, 0(t0)
		0x00038c63,           // beqz t2, end
		0x00033e03,           // ld t3, 0(t1)
		0x064e0e13,           // addi t3, t3, 100
		0x01c33023,           // sd t3, 0(t1)
		0x02028293,           // addi t0, t0, 32
		0xfe9ff06f,           // j next
		0x00000073,           // end: ecall
	} {
		text = binary.LittleEndian.AppendUint32(text, instruction)
	}
	return machine.BuildELF(entry, machine.ELFSegment{Address: entry, Flags: elf.PF_R | elf.PF_X, Bytes: text})
}
