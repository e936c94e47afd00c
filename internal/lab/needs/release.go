package needs

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// LastRelease is the commit of the release from which users upgrade to this one.
const LastRelease = "727021fe"

// BeforeAssets is the last release that knew only dollars, and founded chains of editions before 5.
const BeforeAssets = "fb3032d8"

// Source unpacks an earlier commit from the repository's history, and returns its directory.
// The test is skipped if that history is absent, as in a shallow clone or a copy of the files.
func Source(t testing.TB, commit string) (dir string) {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("they need %s, which git's history lacks; a full clone has it", commit)
	}
	dir = t.TempDir()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -xC "$2"`
	if out, err := exec.Command("bash", "-eo", "pipefail", "-c", script, "-", commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", commit, err, out)
	}
	return dir
}

// Release builds the program of a commit's Source, and returns its path.
func Release(t testing.TB, commit string) (program string) {
	t.Helper()
	// With -trimpath, the build cache serves a later build though its directory differs.
	program = filepath.Join(t.TempDir(), "kestrel")
	build := exec.Command("go", "build", "-C", Source(t, commit), "-buildvcs=false", "-trimpath", "-o", program, "./cmd/kestrel")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return program
}
