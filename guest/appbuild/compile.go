// Package appbuild turns C, Rust or Go into an application's image. It compiles for RV64IM with the files
// in include/, and converts the result. Nothing trusts it, since the kernel can safely run any image.
package appbuild

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// Compiler is the usual name of GCC for bare RISC-V.
const Compiler = "riscv64-unknown-elf-gcc"

//go:embed include
var include embed.FS

// Compile builds C files into an ELF file that Convert takes. The compiler's warnings and errors go to diagnostics.
// The file has debugging information, so addr2line can find the place of a fault in it.
func Compile(ctx context.Context, compiler string, sources []string, diagnostics io.Writer) ([]byte, error) {
	if err := findCompiler(compiler); err != nil {
		return nil, err
	}
	for _, name := range sources {
		if text, err := os.ReadFile(name); err != nil {
			return nil, err
		} else if bytes.ContainsRune(text, 0) { // The compiler would complain of every line.
			return nil, fmt.Errorf("%s has zero bytes, so it is no C source, or is in UTF-16; save it as UTF-8", name)
		}
	}
	return inTempDir(func(dir string) ([]byte, error) {
		return link(ctx, compiler, dir, diagnostics, append([]string{"-x", "c"}, sources...)...)
	})
}

func findCompiler(name string) error {
	if _, err := exec.LookPath(name); err != nil {
		return fmt.Errorf("there is no C compiler for RISC-V; on Debian, install gcc-riscv64-unknown-elf: %w", err)
	}
	return nil
}

func inTempDir(build func(dir string) ([]byte, error)) ([]byte, error) {
	dir, err := os.MkdirTemp("", "kestrel-app")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	return build(dir)
}

// link has GCC compile some inputs, and join them with the library at an application's addresses.
func link(ctx context.Context, compiler, dir string, diagnostics io.Writer, inputs ...string) ([]byte, error) {
	if err := os.CopyFS(dir, include); err != nil {
		return nil, err
	}
	headers, linked := filepath.Join(dir, "include"), filepath.Join(dir, "app.elf")
	cmd := exec.CommandContext(ctx, compiler, slices.Concat([]string{
		"-march=rv64im", "-mabi=lp64", "-mno-relax", "-mstrict-align", "-O2", "-g", "-Wall",
		// Without this, the loop in a memset would become a call to memset.
		"-fno-tree-loop-distribute-patterns",
		"-ffreestanding", "-fbuiltin", "-nostdlib", "-ffunction-sections", "-fdata-sections", "-Wl,--gc-sections",
		"-I", headers, "-T", filepath.Join(headers, "app.ld"), "-o", linked,
	}, inputs, []string{"-x", "c", filepath.Join(headers, "library.inc"), "-lgcc"})...)
	if err := runCompiler(cmd, diagnostics); err != nil {
		return nil, err
	}
	return os.ReadFile(linked)
}

func runCompiler(cmd *exec.Cmd, diagnostics io.Writer) error {
	cmd.Stdout, cmd.Stderr = diagnostics, diagnostics
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the program does not compile: %s: %w", cmd.Args[0], err)
	}
	return nil
}
