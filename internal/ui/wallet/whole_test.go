package wallet

import (
	"os"
	"path/filepath"
	"testing"
)

// A reader that has opened a trace stands for one that comes in the middle of a write.
func TestATraceIsNeverSeenHalfWritten(t *testing.T) { // bug 578
	first, _ := realPath(t.TempDir())
	path := filepath.Join(t.TempDir(), "trace")
	writeTrace(path, first)
	opened := path + ".opened"
	if err := os.Link(path, opened); err != nil {
		t.Fatal(err)
	}
	second, _ := realPath(t.TempDir())
	writeTrace(path, second)
	if was, is := readTrace(opened).shelf, readTrace(path).shelf; was != first || is != second {
		t.Errorf("the trace was written in place: the old one says %q, and the new one %q", was, is)
	}
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) != 2 {
		t.Errorf("it has left %v", left)
	}
}
