package image

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// readELF fills in the segments.
func (m *Image) readELF(file []byte, limit uint64) (program trace.Program, err error) {
	f, err := elf.NewFile(bytes.NewReader(file))
	if err != nil {
		return program, err
	}
	if f.Class != elf.ELFCLASS64 || f.Data != elf.ELFDATA2LSB || f.Machine != elf.EM_RISCV {
		return program, fmt.Errorf("it is %v code for %v; build it for little-endian 64-bit RISC-V", f.Class, f.Machine)
	}
	segments, err := segmentsOf(f, uint64(len(file)), limit)
	if err != nil {
		return program, err
	}
	for _, p := range segments {
		m.Segments = append(m.Segments, Segment{p.Vaddr, file[p.Off : p.Off+p.Filesz]})
	}
	program.Entry = f.Entry
	program.DataStart, err = dataStart(f, segments)
	if err != nil {
		return program, err
	}
	if usesCompressed(f, file) {
		return program, errors.New("it holds compressed instructions; build it with -march=rv64im -mabi=lp64")
	}
	if !program.IsCode(program.Entry) {
		return program, fmt.Errorf("its entry point %#x is not an aligned address in its code, %#x to %#x",
			program.Entry, abi.MemoryStart, program.DataStart)
	}
	return program, nil
}

// segmentsOf lists the segments to load, having checked that they lie in the
// file, and in memory in rising order.
func segmentsOf(f *elf.File, fileSize, limit uint64) (segments []*elf.Prog, err error) {
	if f.Type != elf.ET_EXEC {
		return nil, fmt.Errorf("it is of type %v; link it as an executable, with -static -no-pie", f.Type)
	}
	var end uint64
	for _, p := range f.Progs {
		switch {
		case p.Type == elf.PT_INTERP:
			return nil, errors.New("it needs a dynamic linker; link it with -static")
		case p.Type != elf.PT_LOAD || p.Memsz == 0:
			continue
		case p.Vaddr < abi.MemoryStart || p.Vaddr > limit || p.Memsz > limit-p.Vaddr:
			return nil, fmt.Errorf("its segment of %d bytes at %#x lies outside %#x to %#x; link it at 0x10000, the default",
				p.Memsz, p.Vaddr, abi.MemoryStart, limit)
		case p.Filesz > p.Memsz || p.Off > fileSize || p.Filesz > fileSize-p.Off:
			return nil, fmt.Errorf("its segment at %#x is cut short", p.Vaddr)
		case p.Vaddr < end:
			return nil, fmt.Errorf("its segment at %#x starts before the end of the one before it", p.Vaddr)
		}
		segments, end = append(segments, p), p.Vaddr+p.Memsz
	}
	if len(segments) == 0 {
		return nil, errors.New("it has nothing to load")
	}
	return segments, nil
}

// dataStart is the address that parts code from data: that of the first
// writable byte of the image, or else the image's end.
func dataStart(f *elf.File, segments []*elf.Prog) (uint64, error) {
	last := segments[len(segments)-1]
	start, codeEnd := (last.Vaddr+last.Memsz+7)&^7, uint64(0)
	note := func(address, size uint64, writable, executable bool) {
		if writable {
			start = min(start, address)
		}
		if executable {
			codeEnd = max(codeEnd, address+size)
		}
	}
	for _, p := range segments {
		writable, executable := p.Flags&elf.PF_W != 0, p.Flags&elf.PF_X != 0
		if !writable || !executable || len(f.Sections) == 0 {
			note(p.Vaddr, p.Memsz, writable, executable)
			continue
		}
		// Only the sections tell apart a segment that is both, such as ld -N makes.
		for _, s := range f.Sections {
			if s.Flags&elf.SHF_ALLOC != 0 && s.Size > 0 && s.Addr-p.Vaddr < p.Memsz {
				isCode := s.Flags&elf.SHF_EXECINSTR != 0
				note(s.Addr, s.Size, s.Flags&elf.SHF_WRITE != 0 && !isCode, isCode)
			}
		}
	}
	if codeEnd > start {
		return 0, fmt.Errorf("its code ends at %#x, above its writable data at %#x; code is read-only and must come first", codeEnd, start)
	}
	return start &^ 3, nil
}

// usesCompressed reports whether the file both declares the C extension and
// holds a 2-byte instruction, at which the machine would only halt.
func usesCompressed(f *elf.File, file []byte) bool {
	const flagsOffset, flagRVC = 48, 1
	if file[flagsOffset]&flagRVC == 0 {
		return false
	}
	for _, s := range f.Sections {
		if s.Flags&elf.SHF_EXECINSTR == 0 || s.Offset > uint64(len(file)) {
			continue
		}
		text := file[s.Offset:]
		for i := uint64(0); i < min(s.Size, uint64(len(text))); i += 4 {
			if text[i] != 0 && text[i]&3 != 3 {
				return true
			}
		}
	}
	return false
}
