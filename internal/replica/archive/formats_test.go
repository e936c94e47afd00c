package archive

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestAnOlderIndexIsBuiltAgainAndANewerOneIsKept(t *testing.T) {
	for version, want := range map[uint32]error{indexVersion - 1: nil, indexVersion + 1: wire.ErrVersion} {
		disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
		a, err := Open(disk, "/archive", chain.ID{1}, log)
		if err != nil {
			t.Fatal(err)
		}
		var covered wire.Writer
		covered.U32(version)
		covered.Len(0)
		if err := errors.Join(a.index.current.Load().db.Set(key(keyContents), covered, pebble.NoSync), a.Close()); err != nil {
			t.Fatal(err)
		}
		for range 2 { // the second time would succeed, if the first had discarded the index
			if a, err = Open(disk, "/archive", chain.ID{1}, log); !errors.Is(err, want) {
				t.Errorf("an index of version %d opens with %v", version, err)
			}
			if err == nil {
				_ = a.Close() // nothing was written
			}
		}
	}
}
