package known

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

// recorder stands in for a test, so that its failure can be looked at.
type recorder struct {
	testing.TB
	failed  bool
	cleanup func()
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }
func (r *recorder) Failed() bool          { return r.failed }
func (r *recorder) Cleanup(f func())      { r.cleanup = f }

func TestAMarkedTestPassesOnlyIfItsBugShowsAndNothingElseFails(t *testing.T) {
	for _, c := range []struct{ shows, otherFailure, passes bool }{
		{shows: true, passes: true}, {}, {shows: true, otherFailure: true}, {otherFailure: true},
	} {
		r := &recorder{TB: t}
		bug := Bug(r, 1)
		if c.shows {
			bug.Errorf("as expected")
		}
		if c.otherFailure {
			r.Errorf("not expected")
		}
		r.cleanup()
		if r.failed == c.passes {
			t.Errorf("%+v, but failed is %t", c, r.failed)
		}
	}
}

func TestTheKnownIssuesAreExactlyTheBugsThatAreMarked(t *testing.T) {
	marked, listed := map[string]bool{}, map[string]bool{}
	mark, line := regexp.MustCompile(`known\.Bug\(\w+, (\d+)\)`), regexp.MustCompile(`(?m)^- \*\*Bug (\d+)\.\*\*`)
	note := func(in map[string]bool, pattern *regexp.Regexp, path string) error {
		text, err := os.ReadFile(path)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			in[string(match[1])] = true
		}
		return err
	}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "out"}, entry.Name()):
			return filepath.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			return note(marked, mark, path)
		}
		return nil
	})
	if err == nil {
		err = note(listed, line, filepath.Join(root, "README.md"))
	}
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("tests are marked for the bugs %v, and the known issues are %v", slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}
