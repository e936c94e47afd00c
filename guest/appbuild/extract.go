package appbuild

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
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
	freestanding = regexp.MustCompile(`^runtime\.(memmove|memequal|memclrNoHeapPointers|duff|cmpstring)|^(main|math/bits|slices|cmp)\.|^type:\.eq\.|^` + goModule)
	initializer  = regexp.MustCompile(`^main\.init(\.\d+)?$`)
)

var errInstruction = errors.New("an instruction beyond RV64IM, which the kernel cannot run; Go's floats need such")

type extraction struct {
	file        *elf.File
	symbols     []elf.Symbol // in the order of their addresses
	longestText uint64

	code      []appabi.Instruction
	constants []byte
	zeros     uint64            // So many bytes of global variables start as zeros, and follow the constants' copy.
	moved     map[uint64]uint64 // the new address of each symbol and text, by its old
}

func extractGo(f *elf.File, longestText uint64) (image appfile.Image, err error) {
	x := &extraction{file: f, longestText: longestText, moved: map[uint64]uint64{}}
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
		set(sp, appabi.InputStart-16), Make(appabi.Jal, ra, 0, 0, 8),
		set(a0, abi.Accepted), set(a1, result+8), Make(appabi.Load+3, a2, 0, 0, result), set(a7, appabi.SysExit), {Op: appabi.Sys},
	}
	if _, err := x.newAddress(x.symbols[at].Value); err != nil {
		return image, err
	}
	image = appfile.Image{Code: Encode(append(x.code, appabi.Instruction{Op: appabi.Trap})...), Constants: x.constants}
	return image, checkSize(image)
}

// newAddress copies whatever lies at an address, unless it has been copied.
func (x *extraction) newAddress(old uint64) (_ uint64, err error) {
	after, _ := slices.BinarySearchFunc(x.symbols, old+1, func(s elf.Symbol, a uint64) int { return cmp.Compare(s.Value, a) })
	s := x.symbols[max(after, 1)-1]
	if strings.HasPrefix(s.Name, "go:string.") {
		s.Value, s.Size = old, x.longestText
	}
	if _, done := x.moved[s.Value]; !done && elf.ST_TYPE(s.Info) == elf.STT_FUNC {
		err = x.copyFunction(s)
	} else if !done {
		err = x.copyData(s)
	}
	return x.moved[s.Value] + old - s.Value, err
}

func (x *extraction) read(s elf.Symbol) ([]byte, error) {
	section, data := x.file.Sections[s.Section], make([]byte, s.Size)
	_, err := section.ReadAt(data, int64(s.Value-section.Addr))
	return data, err
}

// copyData refuses whatever may hold a pointer, which would need correcting too.
func (x *extraction) copyData(s elf.Symbol) error {
	base := uint64(appabi.Constants)
	switch section := x.file.Sections[s.Section].Name; {
	case section == ".noptrbss", s.Name == "runtime.writeBarrier":
		x.moved[s.Value], x.zeros = appabi.Globals+abi.MaxImage+x.zeros, x.zeros+(s.Size+7)&^7
		if x.zeros > appabi.Storage+appabi.StorageSize-appabi.Globals-abi.MaxImage {
			return errors.New("the global variables are too large: they may take 32 MiB")
		}
		return nil
	case strings.Contains(s.Name, "..dict."):
		x.moved[s.Value] = 0 // Most generic functions never read their dictionary, and one that does faults.
		return nil
	case section == ".noptrdata":
		base = appabi.Globals
	case !strings.HasPrefix(s.Name, "go:string.") && !strings.HasPrefix(s.Name, "$"): // The second are numbers.
		return fmt.Errorf("%s may hold a pointer; keep only numbers, and arrays and structures of them, in global variables, and use no map, interface or function value", s.Name)
	}
	data, err := x.read(s)
	x.moved[s.Value] = base + uint64(len(x.constants))
	x.constants = slices.Concat(x.constants, data, make([]byte, -len(data)&7))
	return err
}

func (x *extraction) copyFunction(s elf.Symbol) error {
	const ra, a4, a7 = 1, 14, 17
	first := len(x.code)
	x.moved[s.Value] = appabi.Text + 4*uint64(first)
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
	for i := range len(text) / 4 {
		in, err := x.convert(text[4*i:], s.Value+4*uint64(i))
		if errors.Is(err, errInstruction) && strings.HasPrefix(s.Name, "runtime.") {
			in = appabi.Instruction{Op: appabi.Trap} // The runtime uses vectors only if a variable says that it may, and that stays 0.
		} else if err != nil {
			return fmt.Errorf("in %s: %w", s.Name, err)
		}
		x.code[first+i] = in
	}
	return nil
}

// convert takes the instruction with which some text begins, and its old address.
func (x *extraction) convert(text []byte, pc uint64) (appabi.Instruction, error) {
	word := binary.LittleEndian.Uint32(text)
	in, ok := Instruction(word, 0)
	switch {
	case !ok:
		return in, fmt.Errorf("%#08x is %w", word, errInstruction)
	case in.Op >= appabi.Beq && in.Op <= appabi.Jal:
		target, err := x.newAddress(pc + 4*uint64(in.Constant))
		in.Constant = int32(target-appabi.Text) / 4
		return in, err
	case word&0x7f == opAuipc && len(text) >= 8:
		next, _ := Instruction(binary.LittleEndian.Uint32(text[4:]), 0)
		target, err := x.newAddress(pc + uint64(int32(word&^0xfff)) + uint64(next.Constant))
		in.Constant = int32(target) - next.Constant
		return in, err
	}
	return in, nil
}
