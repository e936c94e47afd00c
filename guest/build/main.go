// Build compiles a guest's package and writes its ELF file to the path
// that it is given. `go generate ./guest` runs it.
//
// The Go linker always adds its runtime, 1.5 MB that the guest never runs. So
// only the program's own functions are kept, which leaves a few KB of code
// to audit and makes the result independent of changes to the runtime.
package main

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const origin = 0x1_0100 // where the code is loaded; just past the file's headers, so the file needs little padding

func main() {
	if len(os.Args) != 3 || strings.HasPrefix(os.Args[1], "-") || strings.HasPrefix(os.Args[2], "-") {
		fmt.Fprintln(os.Stderr, "usage: build PACKAGE FILE.elf")
		os.Exit(2)
	}
	if err := build(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "build:", err)
		os.Exit(1)
	}
}

func build(program, out string) error {
	dir, err := os.MkdirTemp("", "kestrel-guest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	linked := filepath.Join(dir, "linked.elf")
	cmd := exec.Command("go", "build", "-o", linked, "-trimpath", "-buildvcs=false", "-ldflags=-E _start",
		"-gcflags=all=-d=compressinstructions=0", "-asmflags=all=-d=compressinstructions=0", program)
	cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64", "CGO_ENABLED=0", "GOEXPERIMENT=")
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("compiling the guest: %w", err)
	}
	code, entry, err := ownCode(linked)
	if err != nil {
		return err
	}
	if err := checkSelfContained(code); err != nil {
		return err
	}
	image := machine.BuildELF(origin+entry, machine.ELFSegment{Address: origin, Flags: elf.PF_R | elf.PF_X, Bytes: code})
	return os.WriteFile(out, image, 0o644)
}

// ownCode is the stretch of text that holds package main's functions, and the
// offset of the entry point in it.
func ownCode(path string) (code []byte, entry uint64, err error) {
	f, err := elf.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	symbols, err := f.Symbols()
	if err != nil {
		return nil, 0, err
	}
	start, end := uint64(math.MaxUint64), uint64(0)
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && (s.Name == "_start" || strings.HasPrefix(s.Name, "main.")) {
			start, end = min(start, s.Value), max(end, s.Value+s.Size)
		}
	}
	if f.Entry < start || f.Entry >= end {
		return nil, 0, errors.New("the entry point is not _start")
	}
	text := f.Section(".text")
	code = make([]byte, end-start)
	_, err = text.ReadAt(code, int64(start-text.Addr))
	return code, f.Entry - start, err
}

// checkSelfContained makes sure that code refers to nothing that was left out.
// The linker reaches data and distant functions with auipc, and near ones with jal.
func checkSelfContained(code []byte) error {
	const auipc, jal = 0x17, 0x6f
	for at := 0; at < len(code); at += 4 {
		word := int32(binary.LittleEndian.Uint32(code[at:]))
		target := at + int(word>>31<<20|word&0xff000|word>>9&0x800|word>>20&0x7fe)
		if word&0x7f == auipc || word&0x7f == jal && (target < 0 || target >= len(code)) {
			return fmt.Errorf("the instruction at offset %#x refers to the runtime, a global or a 64-bit constant", at)
		}
	}
	return nil
}
