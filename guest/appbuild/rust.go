package appbuild

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed rust/kestrel.rs
var rustInterface string

// ErrNoRust says what is missing.
var ErrNoRust = errors.New("install Rust 1.95 or later, with its component rust-src, which `rustup component add rust-src` fetches")

// GCC's library and include/library.inc have all that this crate would, so it is empty.
const rustBuiltins = "#![allow(internal_features)]\n#![feature(compiler_builtins)]\n#![compiler_builtins]\n#![no_std]\n"

// Overflow is checked, since these programs count money.
var rustFlags = []string{
	"--edition=2024", "--target=riscv64im-unknown-none-elf", "-Copt-level=2", "-Cpanic=abort", "-Coverflow-checks=on", "-Cdebuginfo=1", "-Ccode-model=small",
}

// CompileRust is Compile for one Rust file, which may name others as modules. It links with GCC, and needs no Cargo and no network.
func CompileRust(ctx context.Context, compiler, source string, diagnostics io.Writer) ([]byte, error) {
	if err := findCompiler(compiler); err != nil {
		return nil, err
	}
	sysroot, err := rustSysroot(ctx, diagnostics)
	if err != nil {
		return nil, err
	}
	return inTempDir(func(dir string) ([]byte, error) {
		archive := filepath.Join(dir, "app.a")
		if err := rustc(ctx, diagnostics, nil, "--sysroot", sysroot, "--extern=kestrel", "--crate-name=app", "--crate-type=staticlib", "-Clto", "-o", archive, source); err != nil {
			return nil, err
		}
		return link(ctx, compiler, dir, diagnostics, "-Wl,--undefined=_start", archive)
	})
}

// rustSysroot returns a directory with the crates core and kestrel. No toolchain ships any for this target, so the first build makes them.
func rustSysroot(ctx context.Context, diagnostics io.Writer) (string, error) {
	version, versionErr := exec.CommandContext(ctx, "rustc", "-vV").Output()
	toolchain, err := exec.CommandContext(ctx, "rustc", "--print=sysroot").Output()
	if err := errors.Join(versionErr, err); err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoRust, err)
	}
	core := filepath.Join(strings.TrimSpace(string(toolchain)), "lib/rustlib/src/rust/library/core/src/lib.rs")
	if _, err := os.Stat(core); err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoRust, err)
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	sysroot := filepath.Join(cache, "kestrel", fmt.Sprintf("rust-%.8x", sha256.Sum256(fmt.Append(version, rustFlags, rustBuiltins, rustInterface))))
	if _, err := os.Stat(sysroot); err == nil {
		return sysroot, nil
	}
	fmt.Fprintln(diagnostics, "Building Rust's core library for the kernel, once.")
	return sysroot, buildSysroot(ctx, sysroot, core, diagnostics)
}

// buildSysroot renames it into place, so that a build that is stopped leaves none.
func buildSysroot(ctx context.Context, sysroot, core string, diagnostics io.Writer) error {
	if err := os.MkdirAll(filepath.Dir(sysroot), 0o700); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(sysroot), "draft")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	libraries, builtins, kestrel := filepath.Join(draft, "lib/rustlib/riscv64im-unknown-none-elf/lib"), filepath.Join(draft, "builtins.rs"), filepath.Join(draft, "kestrel.rs")
	if err := errors.Join(os.MkdirAll(libraries, 0o700), os.WriteFile(builtins, []byte(rustBuiltins), 0o600), os.WriteFile(kestrel, []byte(rustInterface), 0o600)); err != nil {
		return err
	}
	for _, crate := range [][2]string{{"core", core}, {"compiler_builtins", builtins}, {"kestrel", kestrel}} {
		// A stable compiler takes its own library's source only with RUSTC_BOOTSTRAP.
		if err := rustc(ctx, diagnostics, []string{"RUSTC_BOOTSTRAP=1"},
			"--sysroot", draft, "--crate-type=rlib", "--cap-lints=allow", "--crate-name", crate[0], "--out-dir", libraries, crate[1]); err != nil {
			return err
		}
	}
	if err := os.Rename(draft, sysroot); err != nil && !errors.Is(err, os.ErrExist) { // Another build may have been quicker.
		return err
	}
	return nil
}

func rustc(ctx context.Context, diagnostics io.Writer, env []string, args ...string) error {
	cmd := exec.CommandContext(ctx, "rustc", slices.Concat(rustFlags, args)...)
	cmd.Env = append(os.Environ(), env...)
	return runCompiler(cmd, diagnostics)
}
