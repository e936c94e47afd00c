package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// These match the function of a call, and an operand of a comparison.
	predicate = regexp.MustCompile(`\.(Has|Continuous|Pipelined|MayResign|Streamed|refunds)$`)
	operand   = regexp.MustCompile(`(\.Rules|\.RecordEpochs|\.Contract|\.CloseBlocks|\.PipelineTicks)$`)

	comparisons = []token.Token{token.EQL, token.NEQ, token.LSS, token.LEQ, token.GTR, token.GEQ}
)

// theSwitch is added to each package that has a condition. FORCED holds an id and a value, such as "7 true".
const theSwitch = `package %s

import (
	"fmt"
	"os"
)

var forcedID, forcedValue = func() (id int, value bool) {
	id = -1
	fmt.Sscan(os.Getenv("FORCED"), &id, &value)
	return id, value
}()

func forced(id int, value bool) bool {
	if id == forcedID {
		return forcedValue
	}
	return value
}
`

func isCondition(n ast.Node) bool {
	switch n := n.(type) {
	case *ast.CallExpr:
		return predicate.MatchString(types.ExprString(n.Fun))
	case *ast.BinaryExpr:
		return slices.Contains(comparisons, n.Op) && (operand.MatchString(types.ExprString(n.X)) || operand.MatchString(types.ExprString(n.Y)))
	}
	return false
}

// addSwitches names each condition below some directories, and returns the files that put a switch on each.
func addSwitches(roots ...string) (sites []string, edited map[string]string) {
	edited = map[string]string{}
	for _, root := range roots {
		must(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
				sites = addSwitchesTo(path, sites, edited)
			}
			return err
		}))
	}
	return sites, edited
}

func addSwitchesTo(path string, sites []string, edited map[string]string) []string {
	source, err := os.ReadFile(path)
	must(err)
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, 0)
	must(err)
	var out strings.Builder
	copied := 0
	for _, decl := range file.Decls {
		function, ok := decl.(*ast.FuncDecl)
		if !ok {
			continue
		}
		ast.Inspect(function, func(n ast.Node) bool {
			if !isCondition(n) {
				return true
			}
			from, to := files.Position(n.Pos()).Offset, files.Position(n.End()).Offset
			fmt.Fprintf(&out, "%sforced(%d, %s)", source[copied:from], len(sites), source[from:to])
			sites, copied = append(sites, fmt.Sprintf("%s: %s: %s", strings.TrimPrefix(path, "internal/rules/"), function.Name, source[from:to])), to
			return false
		})
	}
	if copied > 0 {
		edited[path] = out.String() + string(source[copied:])
		edited[filepath.Join(filepath.Dir(path), "forced.go")] = fmt.Sprintf(theSwitch, file.Name)
	}
	return sites
}
