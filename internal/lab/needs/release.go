package needs

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// LastRelease is the commit of the release from which users upgrade to this one.
const LastRelease = "fb3032d8"

// Release builds the program of an earlier commit from the repository's history, and returns its path.
// The test is skipped if that history is absent, as in a shallow clone or a copy of the files.
func Release(t testing.TB, commit string) (program string) {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("they build %s, which git's history lacks; a full clone has it", commit)
	}
	// With -trimpath, the build cache serves a later build though its directory differs.
	source, program := t.TempDir(), filepath.Join(t.TempDir(), "kestrel")
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -xC "$2"
		go build -C "$2" -buildvcs=false -trimpath -o "$3" ./cmd/kestrel`
	if out, err := exec.Command("bash", "-eo", "pipefail", "-c", script, "-", commit, source, program).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return program
}
