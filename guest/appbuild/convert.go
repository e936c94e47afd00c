package appbuild

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

// Convert makes an image of a program that was linked with app.ld.
func Convert(file []byte) (image appfile.Image, err error) {
	f, err := elf.NewFile(bytes.NewReader(file))
	if err != nil {
		return image, err
	}
	if f.Machine != elf.EM_RISCV || f.Class != elf.ELFCLASS64 {
		return image, fmt.Errorf("the compiler made %v code for %v, and not for 64-bit RISC-V", f.Class, f.Machine)
	}
	if f.Entry != appabi.Text || f.Section(".text") == nil || f.Section(".text").Size == 0 {
		return image, errors.New("the program has no entry point; it must include kestrel.h, and define on_call")
	}
	for _, s := range f.Sections {
		if s.Flags&elf.SHF_ALLOC == 0 || s.Size == 0 || s.Name == ".bss" {
			continue
		}
		base, known := sectionBases[s.Name]
		if !known {
			return image, fmt.Errorf("the program has a section %s, which the kernel cannot load", s.Name)
		}
		data, err := s.Data()
		if err != nil {
			return image, err
		}
		if s.Name != ".text" {
			gap := s.Addr - base - uint64(len(image.Constants))
			if gap > abi.MaxImage { // It has wrapped if the section lies before its place.
				return image, fmt.Errorf("the program's section %s lies at %#x, where the kernel cannot load it", s.Name, s.Addr)
			}
			image.Constants = slices.Concat(image.Constants, make([]byte, gap), data)
		} else if image.Code, err = convertText(f, data); err != nil {
			return image, err
		}
	}
	return image, checkSize(image)
}

func checkSize(image appfile.Image) error {
	if len(image.File()) > abi.MaxImage {
		return fmt.Errorf("the application is too large: its code takes %d bytes and its constants %d, and an image may have %d",
			len(image.Code), len(image.Constants), abi.MaxImage)
	}
	return nil
}

// sectionBases gives the address that each section's place in the image is counted from.
var sectionBases = map[string]uint64{".text": appabi.Text, ".rodata": appabi.Constants, ".data": appabi.Globals}

// convertText ends the code with a trap, since the kernel overwrites the last instruction.
func convertText(f *elf.File, text []byte) ([]byte, error) {
	var code []appabi.Instruction
	for ; len(text) >= 4; text = text[4:] {
		word, index := binary.LittleEndian.Uint32(text), int32(len(code))
		in, ok := Instruction(word, index)
		if !ok {
			return nil, fmt.Errorf("%s has the unsupported instruction %#08x; the kernel runs only RV64IM",
				functionAt(f, appabi.Text+4*uint64(index)), word)
		}
		code = append(code, in)
	}
	return Encode(append(code, appabi.Instruction{Op: appabi.Trap})...), nil
}

func functionAt(f *elf.File, address uint64) string {
	symbols, _ := f.Symbols() // A file without symbols still has the address.
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && address-s.Value < s.Size {
			return fmt.Sprintf("the function %s, at %#x,", s.Name, address)
		}
	}
	return fmt.Sprintf("the code at %#x", address)
}
