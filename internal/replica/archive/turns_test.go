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
	return func(ctx context.Context, want Range, take func(Positioned) error) error {
		return peer(ctx, want, func(r Positioned) error {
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

// Here the link is slow, and a turn's worth of blocks is still on it whenever a peer is left.
func TestTurnsWasteLittleOfASlowLink(t *testing.T) {
	whole := trickling(newHistory().peer(Range{}))
	slow := func(ctx context.Context, want Range, take func(Positioned) error) error {
		err := whole(ctx, want, take)
		if err != nil {
			time.Sleep(turnTime)
		}
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		a := open(t, vfs.NewMem())
		defer a.Close()
		began := time.Now()
		must(t, a.Mend(t.Context(), Range{1, 100}, []Peer{slow, slow}))
		if took := time.Since(began); took > 125*time.Second {
			t.Errorf("a hundred seconds of blocks take %v", took)
		}
	})
}
