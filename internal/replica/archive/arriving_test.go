package archive

import (
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// lateFile has no file of blocks at the next look, as if that came a moment later.
type lateFile struct {
	vfs.FS
	late atomic.Bool
}

func (d *lateFile) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, segmentSuffix) && d.late.Swap(false) {
		return nil, fs.ErrNotExist
	}
	return d.FS.Open(name, options...)
}

func TestABlockThatArrivesWhileItIsReadIsNoDamage(t *testing.T) { // bug 2346
	disk := &lateFile{FS: vfs.NewMem()}
	a, err := Open(disk, "/archive", testChain, slog.New(slog.DiscardHandler))
	must(t, err)
	defer a.Close()
	b := new(chain.Block)
	b.Header = chain.Header{Height: 1, Parent: chain.Hash(testChain), Body: chain.BodyDigest(nil), Results: b.Outcome.Digest()}
	must(t, a.Append(b, Positioned{LogPosition: LogPosition{Height: 1}, Encoded: b.Encode()}))
	disk.late.Store(true)
	if _, err := a.Read(1); err != nil || a.Health().Damage > 0 {
		t.Errorf("it gave %v, and counts %d pieces of damage", err, a.Health().Damage)
	}
}
