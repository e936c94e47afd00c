package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
)

// edit replaces one stretch of a file.
type edit struct {
	// name is the function, and then the edited line with «old → new» in it. It has no
	// file name and no line number, so it stays the same when the code moves.
	name     string
	function string
	place    string // the file and line, for people

	path       string
	source     []byte
	start, end int
	text       string
}

func (e *edit) apply() []byte {
	return slices.Concat(e.source[:e.start], []byte(e.text), e.source[e.end:])
}

// editor collects the edits of one file. Its operators are in operators.go.
type editor struct {
	*types.Info
	root   string
	file   *token.File
	source []byte

	function string         // that is being walked
	seen     map[string]int // how often each name has come up
	edits    []*edit
}

func (e *editor) walk(file *ast.File) {
	for _, declaration := range file.Decls {
		switch d := declaration.(type) {
		case *ast.FuncDecl:
			if e.function = d.Name.Name; d.Recv != nil {
				receiver, _, _ := strings.Cut(strings.TrimPrefix(e.text(d.Recv.List[0].Type), "*"), "[")
				e.function = receiver + "." + e.function
			}
			if d.Body != nil {
				ast.Inspect(d.Body, e.visit)
			}
		case *ast.GenDecl:
			for _, spec := range d.Specs {
				if v, ok := spec.(*ast.ValueSpec); ok {
					e.function = v.Names[0].Name
					ast.Inspect(v, e.visit)
				}
			}
		}
	}
}

func (e *editor) text(n ast.Node) string {
	return string(e.source[e.file.Offset(n.Pos()):e.file.Offset(n.End())])
}

// replace adds an edit that puts text in the place of a node.
func (e *editor) replace(n ast.Node, text string) { e.add(n.Pos(), n.End(), text, text) }

// add adds an edit. Its name shows a plainer form of the new text, which often
// has to keep the old text in it so that no variable is left unused.
func (e *editor) add(from, to token.Pos, text, shown string) {
	start, end := e.file.Offset(from), e.file.Offset(to)
	old := string(e.source[start:end])
	if text == old {
		return
	}
	before := string(e.source[bytes.LastIndexByte(e.source[:start], '\n')+1 : start])
	after, _, _ := strings.Cut(string(e.source[end:]), "\n")
	after, _, _ = strings.Cut(after, " //")
	name := strings.Join(strings.Fields(fmt.Sprintf("%s: %s«%s → %s»%s", e.function, before, firstLine(old), firstLine(shown), after)), " ")
	if e.seen[name]++; e.seen[name] > 1 {
		name = fmt.Sprintf("%s (%d)", name, e.seen[name])
	}
	relative, _ := filepath.Rel(e.root, e.file.Name()) // both are absolute
	e.edits = append(e.edits, &edit{
		name: name, function: e.function, place: fmt.Sprintf("%s:%d", relative, e.file.Line(from)),
		path: e.file.Name(), source: e.source, start: start, end: end, text: text,
	})
}

func firstLine(text string) string {
	if line, _, more := strings.Cut(text, "\n"); more {
		return line + " …"
	}
	return text
}
