package needs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

type goTest struct{ dir, name string }

// allTests reads the tests of the repository from their source. A directory is given as a job would name it.
func allTests(t *testing.T) (tests []goTest) {
	isTest := regexp.MustCompile(`^(Test|Fuzz|Example)`)
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "node_modules", "testdata", "out", "bin"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(root, path), nil, parser.SkipObjectResolution)
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil && isTest.MatchString(f.Name.Name) && f.Name.Name != "TestMain" {
				tests = append(tests, goTest{"./" + filepath.Dir(path), f.Name.Name})
			}
		}
		return err
	})
	if err != nil || len(tests) == 0 {
		t.Fatalf("found %d tests: %v", len(tests), err)
	}
	return tests
}

func output(t *testing.T, command ...string) string {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir = root
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	return string(out)
}

// A job that skips nothing must run each test, so tools/test does not count. And a job must not name a test that is gone, or it would pass idly.
func TestEveryGoTestIsRunByCI(t *testing.T) {
	tests, jobs := allTests(t), output(t, ".ci/long", "--list")
	names := regexp.MustCompile(`\bTest\w+`)
	leftOut, run := names.FindAllString(jobs, -1), map[goTest]bool{}
	for job := range strings.Lines(jobs) {
		words := strings.Fields(strings.ReplaceAll(job, "'", ""))[2:]
		var pattern string
		if i := slices.Index(words, "-run"); i >= 0 {
			pattern, _, _ = strings.Cut(words[i+1], "/")
		}
		selects := regexp.MustCompile(pattern)
		var selected []string
		for _, test := range tests {
			whole := words[0] == "long" && !slices.Contains(leftOut, test.name)
			if slices.Contains(words, test.dir) && (whole || pattern != "" && selects.MatchString(test.name)) {
				run[test], selected = true, append(selected, test.name)
			}
		}
		for _, name := range names.FindAllString(job, -1) {
			if !slices.ContainsFunc(selected, func(found string) bool { return strings.HasPrefix(found, name) }) {
				t.Errorf("a job of .ci/long names %s, which its package does not have", name)
			}
		}
		for _, word := range words {
			if _, err := os.Stat(filepath.Join(root, word)); err != nil && (strings.HasPrefix(word, "tools/") || strings.HasPrefix(word, "./")) {
				t.Errorf("a job of .ci/long names %s: %v", word, err)
			}
		}
	}

	quick, err := os.ReadFile(filepath.Join(root, ".ci/quick.txt"))
	if err != nil || !strings.Contains(string(quick), "go test -C tools -count=1 ./...\n") {
		t.Fatalf(".ci/run does not test the module in tools (%v)", err)
	}
	inTools := strings.Fields(output(t, "go", "list", "-C", "tools", "-e", "-f", "{{.ImportPath}}", "./..."))
	for _, test := range tests {
		if !run[test] && !slices.Contains(inTools, "github.com/kestrel-bridge/kestrel"+test.dir[1:]) {
			t.Errorf("neither .ci/run nor .ci/long runs %s of %s", test.name, test.dir)
		}
	}
}
