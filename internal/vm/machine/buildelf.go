package machine

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
)

// ELFSegment is bytes to be loaded at an address.
type ELFSegment struct {
	Address uint64
	Flags   elf.ProgFlag
	Bytes   []byte
}

const elfPageSize = 4096

// BuildELF returns the smallest static RV64 executable that the machine, and Linux,
// will run: a header and some segments, with no sections and no symbols.
func BuildELF(entry uint64, segments ...ELFSegment) []byte {
	headerSize, progSize := binary.Size(elf.Header64{}), binary.Size(elf.Prog64{})
	file := make([]byte, headerSize+progSize*len(segments))
	var headers bytes.Buffer // which never fails
	_ = binary.Write(&headers, binary.LittleEndian, elf.Header64{
		Ident:     [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:      uint16(elf.ET_EXEC),
		Machine:   uint16(elf.EM_RISCV),
		Version:   uint32(elf.EV_CURRENT),
		Entry:     entry,
		Phoff:     uint64(headerSize),
		Ehsize:    uint16(headerSize),
		Phentsize: uint16(progSize),
		Phnum:     uint16(len(segments)),
	})
	for _, s := range segments {
		// A segment must start as far into a page of the file as into one of memory.
		file = append(file, make([]byte, (s.Address-uint64(len(file)))%elfPageSize)...)
		_ = binary.Write(&headers, binary.LittleEndian, elf.Prog64{
			Type:   uint32(elf.PT_LOAD),
			Flags:  uint32(s.Flags),
			Off:    uint64(len(file)),
			Vaddr:  s.Address,
			Paddr:  s.Address,
			Filesz: uint64(len(s.Bytes)),
			Memsz:  uint64(len(s.Bytes)),
			Align:  elfPageSize,
		})
		file = append(file, s.Bytes...)
	}
	copy(file, headers.Bytes())
	return file
}
