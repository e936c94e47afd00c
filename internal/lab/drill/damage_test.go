package drill

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

func TestEachKindOfFileIsDrawnAsOften(t *testing.T) {
	files := map[string]fileVersion{"log": {dir: true}, "log/LOCK": {}, "log/MANIFEST-000001": {size: 1}, "log.damaged-1/000001.sst": {size: 1}}
	for _, name := range []string{"000002", "000003", "000004", "000005", "000006"} {
		files["log/"+name+".sst"] = fileVersion{size: 1}
	}
	random, drawn := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for range 1000 {
		path, _ := drawFile(random, files)
		drawn[path]++
	}
	if n := drawn["log/MANIFEST-000001"]; len(drawn) != 6 || n < 400 || n > 600 {
		t.Errorf("it drew %v", drawn)
	}
}

func TestDamageFollowsFromTheSeed(t *testing.T) {
	for _, action := range []scenario.Action{scenario.Corrupt, scenario.Truncate, scenario.Rot} {
		var left [2][]byte
		for i := range left {
			dir := t.TempDir()
			path := filepath.Join(dir, "file")
			err := os.WriteFile(path, make([]byte, 1000), 0o600)
			_, damaging := damageFile(rand.New(rand.NewPCG(1, 1)), dir, action)
			err = errors.Join(err, damaging)
			if err == nil {
				left[i], err = os.ReadFile(path)
			}
			if zeros := bytes.Count(left[i], []byte{0}); err != nil || zeros == 1000 || (len(left[i]) < 1000) != (action == scenario.Truncate) {
				t.Fatalf("%s left %d zeros in %d bytes: %v", action, zeros, len(left[i]), err)
			}
		}
		if !bytes.Equal(left[0], left[1]) {
			t.Errorf("one seed gave two results of %s", action)
		}
	}
}

func TestTheAuditFailsAnArchiveThatIsNotWhole(t *testing.T) {
	id, whole := chain.ID{1}, t.TempDir()
	a, err := archive.Open(vfs.Default, whole, id, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	b := &chain.Block{Header: chain.Header{Height: 1, Parent: chain.Hash(id)}, Entries: []chain.Entry{{Move: chain.Pay{Amount: 1}}}}
	b.Outcome.Charges = make([]chain.Charge, 1)
	b.Body, b.Results = chain.BodyDigest(b.Entries), b.Outcome.Digest()
	mark := archive.LogPosition{Height: 1}
	err = errors.Join(a.Append(b, archive.Positioned{LogPosition: mark, Encoded: b.Encode()}), a.SaveSnapshot(archive.Positioned{LogPosition: mark}), a.Close())
	head := &api.StatusResponse{Height: 1, Head: b.Hash().String()}
	if err := errors.Join(err, auditArchive(whole, id, 1, head)); err != nil {
		t.Fatal(err)
	}
	if auditArchive(whole, id, 1, &api.StatusResponse{Height: 1, Head: chain.Hash{}.String()}) == nil {
		t.Error("an archive with another head passed")
	}
	for pattern, at := range map[string]int64{"blocks/*": 70, "index/*.sst": 10, "snapshot-a": 10, "label": 10} {
		dir := t.TempDir()
		err := os.CopyFS(dir, os.DirFS(whole))
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		if err := errors.Join(err, flipBit(paths[0], at, 0)); err != nil {
			t.Fatal(err)
		}
		if auditArchive(dir, id, 1, head) == nil {
			t.Errorf("an archive with a bit flipped in %s passed", pattern)
		}
	}
}
