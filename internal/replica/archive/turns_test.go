package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// trickling is a peer that is never silent for long enough to be given up.
func trickling(peer Peer) Peer {
	return func(ctx context.Context, want Range, take func(Marked) error) error {
		return peer(ctx, want, func(r Marked) error {
			time.Sleep(time.Second)
			return take(r)
		})
	}
}

func TestAPeerThatTricklesHoldsUpTheOthersForOnlyOneTurn(t *testing.T) {
	h := newHistory()
	whole, none := h.peer(Range{}), h.peer(Range{1, historyBlocks})
	for name, c := range map[string]struct {
		peers []Peer
		takes time.Duration
	}{
		"another is quick":        {[]Peer{trickling(whole), none, whole}, turnTime + time.Second},
		"no other has the blocks": {[]Peer{trickling(whole), none}, 100 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := open(t, vfs.NewMem())
			defer a.Close()
			began := time.Now()
			must(t, a.Mend(t.Context(), Range{1, 100}, c.peers))
			if took := time.Since(began); took != c.takes {
				t.Errorf("when %s, it takes %v", name, took)
			}
		})
	}
}
