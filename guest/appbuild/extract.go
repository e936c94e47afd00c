package appbuild

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

// Go's linker always adds the runtime, and cannot put a program at an application's addresses. So this file copies out
// what main can reach, and corrects each address in it. Code names an address only by jal, or by auipc and the next instruction.

var (
	// Only a bug in the program reaches these, so each becomes a trap. The stack never seems full, and no collector runs.
	trapped = regexp.MustCompile(`^runtime\.(panic|goPanic|gopanic|morestack|gcWriteBarrier|wb)`)
	// These need nothing else of the runtime.
	freestanding = regexp.MustCompile(`^runtime\.(memmove|memequal|memclrNoHeapPointers|duff|cmpstring|decoderune)|^compare$|^(main|math/bits|slices|cmp)\.|^type:\.eq\.|^` + goModule)
	initializer  = regexp.MustCompile(`^main\.init(\.\d+)?$`)
	// These variables may hold pointers, but zeros will do. The errors are read only for a panic.
	zeroed = regexp.MustCompile(`^runtime\.(writeBarrier|overflowError|divideError)$`)
)

// nowhere is added to the address of a type. Types then still differ from each other, but to read one is a fault.
const nowhere = 1 << 30

// nilTrap is the index of the instruction to which a nil pointer leads. The function main follows it.
const nilTrap = 8

var errInstruction = errors.New("an instruction beyond RV64IM, which the kernel cannot run; Go's floats need such")

type extraction struct {
	file    *elf.File
	symbols []elf.Symbol // in the order of their addresses
	listing map[string]listed

	code      []appabi.Instruction
	constants []byte
	zeros     uint64            // So many bytes of global variables start as zeros, and follow the constants' copy.
	moved     map[extent]uint64 // the new address of each symbol
}

// extent is a symbol's old place. An empty one can have the address of another.
type extent struct{ address, size uint64 }

func extentOf(s elf.Symbol) extent { return extent{s.Value, s.Size} }

func extractGo(f *elf.File, listing map[string]listed) (image appfile.Image, err error) {
	x := &extraction{file: f, listing: listing, moved: map[extent]uint64{}}
	if x.symbols, err = f.Symbols(); err != nil {
		return image, err
	}
	if slices.ContainsFunc(x.symbols, func(s elf.Symbol) bool { return initializer.MatchString(s.Name) }) {
		return image, errors.New("the kernel runs no init function, so a global variable's first value must be a constant; do the rest in main")
	}
	slices.SortStableFunc(x.symbols, func(a, b elf.Symbol) int { return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.Size, b.Size)) })
	at := slices.IndexFunc(x.symbols, func(s elf.Symbol) bool { return s.Name == "main.main" })
	if at < 0 {
		return image, errors.New("the program has no function main")
	}
	const ra, sp, a0, a1, a2, a7, g, result = 1, 2, 10, 11, 12, 17, 27, appabi.StackEnd - 64
	set := func(register uint32, v int32) appabi.Instruction { return Make(appabi.AddConstant, register, 0, 0, v) }
	x.code = []appabi.Instruction{
		set(g, result-24), // Each function reads the stack's limit 16 bytes after this, and finds 0.
		set(sp, appabi.InputStart-16), Make(appabi.Jal, ra, 0, 0, nilTrap+1),
		set(a0, abi.Accepted), set(a1, result+8), Make(appabi.Load+3, a2, 0, 0, result), set(a7, appabi.SysExit), {Op: appabi.Sys},
		nilTrap: {Op: appabi.Trap},
	}
	if _, err := x.newAddress(x.symbols[at].Value, reference{}); err != nil {
		return image, err
	}
	image = appfile.Image{Code: Encode(append(x.code, appabi.Instruction{Op: appabi.Trap})...), Constants: x.constants}
	return image, checkSize(image)
}

// newAddress copies whatever a reference names, unless that has been copied. It is given the address that the linker made of it.
// The runtime is not listed, so its references are empty.
func (x *extraction) newAddress(old uint64, to reference) (uint64, error) {
	if to.name == "type:string" { // A panic with a text names this.
		return nowhere + old, nil
	}
	s, err := x.symbolAt(old-uint64(to.offset), to.name)
	if err != nil {
		return 0, err
	}
	if _, done := x.moved[extentOf(s)]; !done && elf.ST_TYPE(s.Info) == elf.STT_FUNC {
		err = x.copyFunction(s)
	} else if !done {
		err = x.copyData(s)
	}
	return x.moved[extentOf(s)] + old - s.Value, err
}

// symbolAt refuses an address unless the compiler or the linker says what lies there.
func (x *extraction) symbolAt(address uint64, name string) (elf.Symbol, error) {
	if isType(name) || strings.HasPrefix(name, "go:itab.") {
		return elf.Symbol{}, fmt.Errorf("it needs %s, and an application has no maps or interfaces, and cannot allocate", name)
	}
	if l := x.listing[name]; l.readOnly {
		section := slices.IndexFunc(x.file.Sections, func(s *elf.Section) bool { return s.Flags&elf.SHF_ALLOC != 0 && address-s.Addr < s.Size })
		return elf.Symbol{Name: name, Value: address, Size: l.size, Section: elf.SectionIndex(max(section, 0))}, nil
	}
	after, _ := slices.BinarySearchFunc(x.symbols, address+1, func(s elf.Symbol, a uint64) int { return cmp.Compare(s.Value, a) })
	if s := x.symbols[max(after, 1)-1]; address-s.Value < max(s.Size, 1) {
		return s, nil
	}
	return elf.Symbol{}, fmt.Errorf("it needs the runtime's data at %#x, and an application has no runtime", address)
}

func isType(name string) bool {
	return strings.HasPrefix(name, "type:") && !strings.HasPrefix(name, "type:.eq.")
}

func (x *extraction) read(s elf.Symbol) ([]byte, error) {
	section, data := x.file.Sections[s.Section], make([]byte, s.Size)
	_, err := section.ReadAt(data, int64(s.Value-section.Addr))
	return data, err
}

// copyData refuses a variable that may hold a pointer, since that could outlast the stack to which it points.
func (x *extraction) copyData(s elf.Symbol) error {
	base := uint64(appabi.Constants)
	switch section := x.file.Sections[s.Section].Name; {
	case section == ".noptrbss", zeroed.MatchString(s.Name):
		x.moved[extentOf(s)], x.zeros = appabi.Globals+abi.MaxImage+x.zeros, x.zeros+(s.Size+7)&^7
		if x.zeros > appabi.Storage+appabi.StorageSize-appabi.Globals-abi.MaxImage {
			return errors.New("the global variables are too large: they may take 32 MiB")
		}
		return nil
	case section == ".noptrdata":
		base = appabi.Globals
	case !x.listing[s.Name].readOnly && !strings.HasPrefix(s.Name, "$"): // The second are numbers.
		return fmt.Errorf("%s may hold a pointer; keep only numbers, and arrays and structures of them, in global variables", s.Name)
	}
	data, err := x.read(s)
	if err != nil {
		return err
	}
	first := uint64(len(x.constants))
	x.moved[extentOf(s)] = base + first
	x.constants = slices.Concat(x.constants, data, make([]byte, -len(data)&7))
	references := x.listing[s.Name].references
	for _, offset := range slices.Sorted(maps.Keys(references)) {
		old, to := binary.LittleEndian.Uint64(data[offset:]), references[offset]
		address := nowhere + old // A generic function's dictionary names its types, which only the runtime reads.
		if !isType(to.name) || !strings.Contains(s.Name, "..dict.") {
			if address, err = x.newAddress(old, to); err != nil {
				return err
			}
		}
		binary.LittleEndian.PutUint64(x.constants[first+offset:], address)
	}
	return nil
}

func (x *extraction) copyFunction(s elf.Symbol) error {
	const ra, a4, a7 = 1, 14, 17
	first := len(x.code)
	x.moved[extentOf(s)] = appabi.Text + 4*uint64(first)
	switch {
	case s.Name == goModule+"/guest/app.system":
		x.code = append(x.code, Make(appabi.AddConstant, a7, a4, 0, 0), appabi.Instruction{Op: appabi.Sys}, Make(appabi.Jalr, 0, ra, 0, 0))
		return nil
	case trapped.MatchString(s.Name):
		x.code = append(x.code, appabi.Instruction{Op: appabi.Trap})
		return nil
	case !freestanding.MatchString(s.Name):
		return fmt.Errorf("it needs %s, and an application has no runtime and next to no library", s.Name)
	}
	text, err := x.read(s)
	if err != nil {
		return err
	}
	x.code = append(x.code, make([]appabi.Instruction, len(text)/4)...)
	isRuntime := strings.HasPrefix(s.Name, "runtime.") || s.Name == "compare"
	for i := range len(text) / 4 {
		in, err := x.convert(text[4*i:], s.Value+4*uint64(i), x.listing[s.Name].references[4*uint64(i)])
		if errors.Is(err, errInstruction) && (isRuntime || countsOnes(text[4*i:])) {
			in = appabi.Instruction{Op: appabi.Trap} // Go uses an extension there only if a variable says that it may, and that stays 0.
		} else if err != nil {
			return fmt.Errorf("in %s: %w", s.Name, err)
		}
		x.code[first+i] = in
	}
	return nil
}

// countsOnes reports whether some text begins with cpop or cpopw.
func countsOnes(text []byte) bool { return binary.LittleEndian.Uint32(text)&0xfff0_7077 == 0x6020_1013 }

// convert takes the instruction with which some text begins, its old address, and any reference that it makes.
func (x *extraction) convert(text []byte, pc uint64, to reference) (appabi.Instruction, error) {
	word := binary.LittleEndian.Uint32(text)
	in, ok := Instruction(word, 0)
	switch {
	case !ok:
		return in, fmt.Errorf("%#08x is %w", word, errInstruction)
	case in.Op >= appabi.Beq && in.Op <= appabi.Jal:
		target, err := x.newAddress(pc+4*uint64(in.Constant), to)
		in.Constant = int32(target-appabi.Text) / 4
		return in, err
	case word&0xfff == opLoad: // Go checks a pointer by loading into x0, which the kernel cannot do.
		return Make(appabi.Beq, 0, word>>15&31, 0, nilTrap), nil
	case word&0x7f == opAuipc && len(text) >= 8:
		next, _ := Instruction(binary.LittleEndian.Uint32(text[4:]), 0)
		target, err := x.newAddress(pc+uint64(int32(word&^0xfff))+uint64(next.Constant), to)
		in.Constant = int32(target) - next.Constant
		return in, err
	}
	return in, nil
}
