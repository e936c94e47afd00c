// Package golden holds what each release stored, for the tests which show that every later release still opens it.
// The scripts in tools/golden made each zip in testdata, with that release's own program. A zip is never changed.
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
	{"3fddd8af", "d4199707c427ac72262ce5af3563129c410dc0889d4b0aaaa1e93aa80a91a9a6"},
	{"fb3032d8", "62eae54ba3f4c92183c38f8af4b678441724f1b8747d7ea6596beb2403cc9b99"},
	{"727021fe", "387879786ec77e0d889cda558cd883d8cece66b328f83c51bc2dc132ef36a6f1"},
}

// These are continuous chains. Each was killed in mid-dispute, with several epochs pending and a new guest in its notice.
var (
	// Swap has gone from the built-in guest to examples/swap, whose next version is pending.
	Swap = Release{"3fddd8af-swap", "1efd3770cd692577e119ad0740b7b6cd8c63d2a5a02aea890291e1cba9f0eea4"}
	// BuiltIn has been restored from a backup. A stranger has written into its scratch, and examples/swap is pending.
	BuiltIn = Release{"3fddd8af-built-in", "b4ac0d7918550062967e9bf1f36542c3c4f98cf3ab26ad98400d998af01f69eb"}

	// SwapOfEdition4 is as Swap, and has also lost blocks to an outage after which every disk was old.
	SwapOfEdition4 = Release{"fb3032d8-swap", "81029b0b034b36feec3613382c87ef742e5ecb41f9bf026adfa5fcc00cd779c1"}
	// BuiltInOfEdition4 is as BuiltIn, after such an outage too. Its restore held a notice, which the council then cancelled.
	BuiltInOfEdition4 = Release{"fb3032d8-built-in", "3509b64a027028aef71ae5a1077eb7094258318251e136042702beee42e4af3f"}
)

// Default is the chain that init founds with no flag: edition 5 with votes, witnesses and the kernel. It has listed euros, deployed an application,
// survived a power cut, and lost blocks to old disks, which only its witnesses noticed. Two of its three seats have never voted.
// It was killed in mid-dispute, with several epochs pending and a new fee in its notice.
var Default = Release{"727021fe-default", "0e6726dc2974d87aacb880b4d9468ff6bcf6c82603e25add2bd3d630e2df61bc"}

// Stored is a copy of a release's files. Its directory holds
//
//	cluster/       five replicas, a validator, a watcher and a provider, as kestrel init laid them out, killed in mid-dispute.
//	               On an hourly chain, replica 2 has pruned its first blocks, and the log of replica 3 is ahead of its archive.
//	backup/        an earlier backup of replica 1
//	user/, home/   a user's keys, orders and references; on a continuous chain, also a payout's log, receipts and cursors
//	answers.jsonl  questions about settled matters, with that release's answers
//
// The continuous chains since fb3032d8 also have these. A cursor is from the API, and a resume from kestrel feed. All are of Payroll's feed.
//
//	user/early.{cursor,resume}              from before any loss
//	user/unflagged.{cursor,resume,receipt}  from a payment of $9 that the outage lost
//	user/lost.{cursor,resume,receipt}       from one that the restore lost, if there was a restore
//	user/command.resume                     from after both, as replica.cursor and watcher.cursor are
//	user/typescript.{order,receipt,cursor}  from the TypeScript client, which paid $13 to user/typescript.key. The cursor is of that account.
//	exchange/books.json                     from examples/exchange, which credited $5 to alice, at user/shared.key
type Stored struct {
	Release Release `json:"-"`
	Dir     string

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

	// Only continuous chains have the rest. There, Named was also paid $3 under a name whose accent is not composed,
	// and $30,000 under the name "replaced", after a try that Kestrel rejected.
	Payroll  chain.Key // opened with $1, and paid $11 and $12 by user/rows.csv, after the cursors were stored
	Stranger chain.Key // opened with $1, with the key user/stranger.key
	Word     string    // what kestrel read 0 printed, if the chain had an application

	// On the Default chain Named was paid 25.00 EUR in place of those two, and Payroll also 7.00 EUR by user/euros.csv.
	App chain.AppID // guest/samples/tickets.app, from which the user has bought three under the name "tickets"
}

// Unpack copies the release's files to a directory of the test's own.
func (r Release) Unpack(t testing.TB) Stored {
	t.Helper()
	s := Stored{Release: r, Dir: t.TempDir()}
	if err := r.unpack(&s); err != nil {
		t.Fatalf("unpacking %s: %v", r.Name, err)
	}
	return s
}

func (r Release) open() (*zip.Reader, error) {
	data, err := zips.ReadFile("testdata/" + r.Name + ".zip")
	if err != nil {
		return nil, err
	}
	if digest := fmt.Sprintf("%x", sha256.Sum256(data)); digest != r.digest {
		return nil, fmt.Errorf("the zip has changed, to %s; users cannot renew their data, so restore it and mend the code", digest)
	}
	return zip.NewReader(bytes.NewReader(data), int64(len(data)))
}

func (r Release) unpack(s *Stored) error {
	files, err := r.open()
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
