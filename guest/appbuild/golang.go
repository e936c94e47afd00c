package appbuild

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/kestrel-bridge/kestrel/guest/app"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

const goModule = "github.com/kestrel-bridge/kestrel"

// The linker joins all texts into one symbol, so only the compiler's listing has their lengths.
var listedText = regexp.MustCompile(`(?m)^go:string\..* SRODATA .*size=(\d+)`)

// BuildGo makes an image of the files of a package main, which uses package app.
func BuildGo(ctx context.Context, sources []string, diagnostics io.Writer) (image appfile.Image, _ error) {
	if _, err := exec.LookPath("go"); err != nil {
		return image, fmt.Errorf("install Go 1.26: %w", err)
	}
	var listing bytes.Buffer
	linked, err := inTempDir(func(dir string) ([]byte, error) {
		if err := writeGoModule(dir, sources); err != nil {
			return nil, err
		}
		build := func(flags string, output io.Writer) error {
			cmd := exec.CommandContext(ctx, "go", "build", "-o", "app.elf", "-trimpath", "-buildvcs=false",
				"-gcflags=all=-d=compressinstructions=0", "-asmflags=all=-d=compressinstructions=0", "-gcflags=./...=-d=compressinstructions=0 "+flags)
			cmd.Dir = dir
			cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64", "CGO_ENABLED=0", "GOEXPERIMENT=", "GOWORK=off", "GOFLAGS=")
			return runCompiler(cmd, output)
		}
		if err := build("", diagnostics); err != nil {
			return nil, err
		}
		if err := build("-S", &listing); err != nil {
			return nil, err
		}
		return os.ReadFile(filepath.Join(dir, "app.elf"))
	})
	if err != nil {
		return image, err
	}
	var longestText uint64
	for _, match := range listedText.FindAllSubmatch(listing.Bytes(), -1) {
		size, _ := strconv.ParseUint(string(match[1]), 10, 32) // It has only digits, and one that is too large is refused later.
		longestText = max(longestText, size)
	}
	f, err := elf.NewFile(bytes.NewReader(linked))
	if err != nil {
		return image, err
	}
	return extractGo(f, longestText)
}

func writeGoModule(dir string, sources []string) error {
	err := errors.Join(
		os.MkdirAll(filepath.Join(dir, "guest/app"), 0o700),
		os.WriteFile(filepath.Join(dir, "guest/app/app.go"), []byte(app.Source), 0o600),
		os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module "+goModule+"\n\ngo 1.26\n"), 0o600),
	)
	for i, name := range sources {
		text, readErr := os.ReadFile(name)
		// The comment keeps the file's own name in the compiler's messages.
		text = append(fmt.Appendf(nil, "//line %s:1:1\n", filepath.Base(name)), text...)
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(dir, fmt.Sprintf("source%d.go", i)), text, 0o600))
	}
	return err
}
