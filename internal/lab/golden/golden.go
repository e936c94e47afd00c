// Package golden holds what each release stored, for the tests which show that every later release still opens it.
// tools/golden/freeze made each zip in testdata, with that release's own program. A zip is never changed.
package golden

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

//go:embed testdata/*.zip
var zips embed.FS

// Release is a release whose files are kept.
type Release struct {
	Name   string
	digest string // the SHA-256 of its zip, so that nobody renews that by mistake
}

// Releases lists them, the oldest first.
var Releases = []Release{
	{"a70a977", "19bfef3c7e63af54ed8710b0eea2d44e58adb9bb0e6041810a42a5fd3915ca51"},
	{"1bacc1fe", "3cf453d475f7ee7cc13fac09703a977fff1b43a56129f0b9fd5493b792e909aa"},
}

// Stored is a copy of a release's files. Its directory holds
//
//	cluster/       five replicas, a validator, a watcher and a provider, as kestrel init laid them out, killed in mid-dispute.
//	               Replica 2 has pruned its first blocks, and the log of replica 3 is ahead of its archive.
//	backup/        an earlier backup of replica 1
//	user/, home/   a user's keys, orders and references
//	answers.jsonl  questions about settled matters, with that release's answers
type Stored struct {
	Dir string

	Chain    chain.Hash
	Height   uint64    // of a block that was committed just before the kill
	Epoch    uint64    // the one in dispute. The liars have moved, and the honest validator has yet to answer.
	Defender chain.Key // the owner of the honest seat

	// Each of these accounts was opened with $1, and is the recipient of one withdrawal by user/user.key.
	Disputed chain.Key // $40, in the disputed epoch
	Stopped  chain.Key // $60, in that epoch too, by a command that was killed while it waited
	Named    chain.Key // $70, with the reference row-17, which was paid long before

	// References says that the release had references. If not, Named was sent nothing.
	References bool
}

// Unpack copies the release's files to a directory of the test's own.
func (r Release) Unpack(t testing.TB) Stored {
	t.Helper()
	s := Stored{Dir: t.TempDir()}
	if err := r.unpack(&s); err != nil {
		t.Fatalf("unpacking %s: %v", r.Name, err)
	}
	return s
}

func (r Release) unpack(s *Stored) error {
	data, err := zips.ReadFile("testdata/" + r.Name + ".zip")
	if err != nil {
		return err
	}
	if digest := fmt.Sprintf("%x", sha256.Sum256(data)); digest != r.digest {
		return fmt.Errorf("the zip has changed, to %s; users cannot renew their data, so restore it and mend the code", digest)
	}
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	if err := os.CopyFS(s.Dir, files); err != nil {
		return err
	}
	// CopyFS lets everyone read each file, and a key in such a file is refused.
	for _, f := range files.File {
		if err := os.Chmod(s.Path(f.Name), f.Mode().Perm()); err != nil {
			return err
		}
	}
	facts, err := fs.ReadFile(files, "facts.json")
	if err != nil {
		return err
	}
	return json.Unmarshal(facts, s)
}

// Path names a file of the copy.
func (s Stored) Path(name ...string) string { return filepath.Join(s.Dir, filepath.Join(name...)) }
