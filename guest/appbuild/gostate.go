package appbuild

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// exportFormat has `go list` print, for each package that is imported, its path and the file that describes its types.
// For the application it prints "main" and the sources that are built, which are those whose build constraints hold.
const exportFormat = `{{if .DepOnly}}{{.ImportPath}} {{.Export}}{{else}}main {{join .GoFiles " "}}{{end}}`

// checkState refuses an application whose lasting state can hold a pointer. That would point into one call's memory,
// which the next call overwrites. The sources in dir have been compiled, and exports is the list in exportFormat.
func checkState(dir string, exports []byte) error {
	exported := map[string]string{}
	for line := range bytes.Lines(exports) {
		path, file, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		exported[path] = file
	}
	names := strings.Fields(exported["main"])
	positions, files := token.NewFileSet(), make([]*ast.File, len(names))
	for i, name := range names {
		var err error
		if files[i], err = parser.ParseFile(positions, filepath.Join(dir, name), nil, parser.SkipObjectResolution); err != nil {
			return err
		}
	}
	open := func(path string) (io.ReadCloser, error) { return os.Open(exported[path]) }
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", open), Sizes: types.SizesFor("gc", "riscv64")}
	info := types.Info{Instances: map[*ast.Ident]types.Instance{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := config.Check("main", positions, files, &info); err != nil {
		return err
	}
	for name, instance := range info.Instances {
		if used := info.Uses[name]; used.Name() != "State" || used.Pkg().Path() != goModule+"/guest/app" {
			continue
		}
		if held := pointerIn(instance.TypeArgs.At(0)); held != nil {
			at := positions.Position(name.Pos())
			return fmt.Errorf("%s:%d: the state has a %s, which can hold a pointer, and the next call would overwrite what that points to; "+
				"keep only numbers, booleans, and arrays and structures of them", filepath.Base(at.Filename), at.Line, held)
		}
	}
	return nil
}

// pointerIn returns a part of a type that can hold a pointer, or nil. A type parameter may stand for anything.
func pointerIn(t types.Type) types.Type {
	switch under := t.Underlying().(type) {
	case *types.Basic:
		if under.Info()&(types.IsNumeric|types.IsBoolean) != 0 {
			return nil
		}
	case *types.Array:
		return pointerIn(under.Elem())
	case *types.Struct:
		for field := range under.Fields() {
			if held := pointerIn(field.Type()); held != nil {
				return held
			}
		}
		return nil
	}
	return t
}
