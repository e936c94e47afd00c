package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
)

// module is the code under test. Its packages do not change once it is open.
type module struct {
	root     string
	packages []goPackage
	// scratch holds the edited files, their programs, and a build cache of this
	// run's own, since thousands of builds would swamp the user's.
	scratch string

	slots    chan struct{} // holds a token for each edit that is being tried
	building sync.Mutex
	unedited sync.Map // by a package's name, a function that runs its tests once and gives its suite
}

// goPackage is a record that "go list" prints.
type goPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func openModule(ctx context.Context, root string, jobs int) (m *module, err error) {
	m = &module{slots: make(chan struct{}, max(1, jobs))}
	if m.root, err = filepath.Abs(root); err != nil {
		return nil, err
	}
	if m.packages, err = m.list(ctx, "./..."); err != nil {
		return nil, err
	}
	m.scratch, err = os.MkdirTemp("", "mutate")
	return m, err
}

func (m *module) close() { os.RemoveAll(m.scratch) }

func (m *module) list(ctx context.Context, args ...string) (packages []goPackage, err error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", append([]string{"list", "-json=ImportPath,Dir,Export,GoFiles"}, args...)...)
	cmd.Dir, cmd.Stderr = m.root, &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("listing packages: %w\n%s", err, &complaint)
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			return nil, fmt.Errorf("reading the list of packages: %w", err)
		}
		packages = append(packages, p)
	}
	return packages, nil
}

func (m *module) find(name string) (goPackage, error) {
	var found []goPackage
	for _, p := range m.packages {
		if path.Base(p.ImportPath) == name {
			found = append(found, p)
		}
	}
	if len(found) != 1 {
		return goPackage{}, fmt.Errorf("%s has %d packages named %s", m.root, len(found), name)
	}
	return found[0], nil
}

// edits lists every wrong edit of a package, in the order of its source.
func (m *module) edits(ctx context.Context, p goPackage) ([]*edit, error) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	info, err := m.typesOf(ctx, p, positions, files)
	if err != nil {
		return nil, fmt.Errorf("working out its types: %w", err)
	}
	var all []*edit
	for _, file := range files {
		if ast.IsGenerated(file) {
			continue
		}
		e := &editor{Info: info, file: positions.File(file.Pos()), root: m.root, seen: map[string]int{}}
		if e.source, err = os.ReadFile(e.file.Name()); err != nil {
			return nil, err
		}
		e.walk(file)
		all = append(all, e.edits...)
	}
	return all, nil
}

func (m *module) typesOf(ctx context.Context, p goPackage, positions *token.FileSet, files []*ast.File) (*types.Info, error) {
	imported, err := m.list(ctx, "-deps", "-export", p.ImportPath)
	if err != nil {
		return nil, err
	}
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) {
		for _, p := range imported {
			if p.ImportPath == path {
				return os.Open(p.Export)
			}
		}
		return nil, errors.New("go list does not know it")
	})}
	info := &types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{},
		Selections: map[*ast.SelectorExpr]*types.Selection{},
	}
	_, err = config.Check(p.ImportPath, positions, files, info)
	return info, err
}
