package appbuild

import (
	"bytes"
	"context"
	"crypto/rand"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/guest/app"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

const goModule = "github.com/kestrel-bridge/kestrel"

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
		command := func(flags string, verb ...string) *exec.Cmd {
			const uncompressed = "-d=compressinstructions=0"
			args := append(verb, "-trimpath", "-buildvcs=false", "-gcflags=all="+uncompressed, "-asmflags=all="+uncompressed)
			for _, packages := range []string{"./...", "math/bits", "slices", "cmp"} {
				args = append(args, "-gcflags="+packages+"="+uncompressed+" "+flags)
			}
			cmd := exec.CommandContext(ctx, "go", args...)
			cmd.Dir = dir
			cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64", "CGO_ENABLED=0", "GOEXPERIMENT=", "GOWORK=off", "GOFLAGS=")
			return cmd
		}
		build := func(flags string, output io.Writer) error {
			return runCompiler(command(flags, "build", "-o", "app.elf"), output)
		}
		if err := build("", diagnostics); err != nil {
			return nil, err
		}
		exports, err := command("", "list", "-export", "-deps", "-f", exportFormat).Output()
		if err != nil {
			return nil, fmt.Errorf("listing the packages: %w", err)
		}
		if err := checkState(dir, exports); err != nil {
			return nil, err
		}
		// If Go's cache has kept a package but not its listing, the build says nothing. -D is unused here, and makes it compile anew.
		if err := build("-S -D="+rand.Text(), &listing); err != nil {
			return nil, err
		}
		return os.ReadFile(filepath.Join(dir, "app.elf"))
	})
	if err != nil {
		return image, err
	}
	f, err := elf.NewFile(bytes.NewReader(linked))
	if err != nil {
		return image, err
	}
	return extractGo(f, parseListing(listing.String()))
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
