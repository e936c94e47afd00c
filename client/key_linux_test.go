package client

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// A limit on the size of files stands for a full disk. It binds a whole process, so the first try has its own (bug 2643).
func TestAKeyThatCouldNotBeWrittenLeavesNoFile(t *testing.T) {
	const variable = "KESTREL_TEST_UNWRITABLE_KEY"
	if path := os.Getenv(variable); path != "" {
		var before syscall.Rlimit
		if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before); err != nil {
			t.Fatal(err)
		}
		limiting := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: before.Max})
		_, err := NewKey(path)
		if limiting = errors.Join(limiting, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before)); limiting != nil || !errors.Is(err, syscall.EFBIG) {
			t.Fatal(limiting, err)
		}
		return
	}
	path := filepath.Join(t.TempDir(), "key")
	first := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	first.Env = append(os.Environ(), variable+"="+path)
	if out, err := first.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if _, err := NewKey(path); err != nil {
		t.Error(err)
	}
}
