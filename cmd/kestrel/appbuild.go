package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

type appNewCmd struct {
	File string `arg:"" optional:"" default:"app.c" help:"The file to write, in C, or in Rust or Go if it ends in .rs or .go. It gets .c if it has no extension."`
}

func (c *appNewCmd) Run() error {
	if filepath.Ext(c.File) == "" {
		c.File += ".c"
	}
	template, known := map[string]string{".c": appbuild.Template, ".rs": appbuild.RustTemplate, ".go": appbuild.GoTemplate}[filepath.Ext(c.File)]
	if !known {
		return fmt.Errorf("there is no template for %s; name a file that ends in .c, .rs or .go", c.File)
	}
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(template)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Build it with: kestrel app build %s\n", c.File, c.File)
	return nil
}

type appBuildCmd struct {
	Sources []string `arg:"" name:"file" type:"existingfile" help:"C files, of which one includes kestrel.h and defines on_call. Or one Rust file, or the Go files of a package main."`
	Out     string   `short:"o" env:"-" placeholder:"FILE.app" help:"The image to write; by default the first file's name with .app."`
	ELF     string   `name:"elf" env:"-" placeholder:"FILE.elf" help:"Also keep the linked program, in which addr2line finds the place of a fault."`
	CC      string   `name:"cc" default:"riscv64-unknown-elf-gcc" help:"GCC for bare RISC-V."`
	jsonFlag
}

func (c *appBuildCmd) Run(ctx context.Context) error {
	if c.Out == "" {
		c.Out = strings.TrimSuffix(c.Sources[0], filepath.Ext(c.Sources[0])) + ".app"
	}
	if err := c.checkOutputs(); err != nil {
		return err
	}
	image, err := c.build(ctx)
	if err != nil {
		return err
	}
	file := image.File()
	if err := writeOutput(c.Out, file, c.Sources...); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"file": c.Out, "bytes": len(file), "cells": image.Cells()})
	}
	fmt.Printf("Wrote %s: %d bytes, which take %d cells. Deploy it with: kestrel app deploy %s\n", c.Out, len(file), image.Cells(), c.Out)
	return nil
}

func (c *appBuildCmd) build(ctx context.Context) (image appfile.Image, _ error) {
	if filepath.Ext(c.Sources[0]) == ".go" {
		if c.ELF != "" {
			return image, errors.New("--elf is for C and Rust, since a Go program is moved after it is linked")
		}
		return appbuild.BuildGo(ctx, c.Sources, os.Stderr)
	}
	linked, err := c.compile(ctx)
	if err == nil {
		image, err = appbuild.Convert(linked)
	}
	if err == nil && c.ELF != "" {
		err = writeOutput(c.ELF, linked, c.Sources...)
	}
	return image, err
}

func (c *appBuildCmd) compile(ctx context.Context) ([]byte, error) {
	isRust := func(name string) bool { return filepath.Ext(name) == ".rs" }
	switch {
	case !slices.ContainsFunc(c.Sources, isRust):
		return appbuild.Compile(ctx, c.CC, c.Sources, os.Stderr)
	case len(c.Sources) > 1:
		return nil, errors.New("name only the Rust file that has kestrel::entry!, and have it name the others as modules")
	}
	return appbuild.CompileRust(ctx, c.CC, c.Sources[0], os.Stderr)
}

// checkOutputs comes before the build, so that one output is not written if the other is refused.
func (c *appBuildCmd) checkOutputs() error {
	if c.ELF == "" {
		return checkOutput(c.Out, c.Sources...)
	}
	return errors.Join(checkOutput(c.Out, c.Sources...), checkOutput(c.ELF, c.Sources...))
}
