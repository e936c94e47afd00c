package client

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// The ledger has no note of this one, as when the try was pruned before the upgrade.
func TestAnEarlierReleasesReplacementIsFoundOnceItsFirstTryIsForgotten(t *testing.T) {
	bug, me := known.Bug(t, 2029), chain.KeyOf(seller)
	r := &remembering{bazaar: newBazaar(t), saved: &api.Move{Reference: chain.HashReference(me, "\x00replaces "+chain.MoveID{1}.String()).String()}}
	p, err := r.dial().FindPayment(t.Context(), me, "rent")
	if err != nil {
		t.Fatal(err)
	} else if p.Move == nil {
		bug.Errorf("the name looks new")
	}
}

func TestANameFindsTheReplacementThatTheLedgerHasNoted(t *testing.T) { // bug 2029
	me := chain.KeyOf(seller)
	saved := &api.Move{Reference: chain.ReferenceHash{1}.String(), Saved: &api.Moment{Height: 7}}
	r := &remembering{bazaar: newBazaar(t), saved: saved, notes: map[string]string{FirstReference(me, "rent").String(): saved.Reference}}
	if p, err := r.dial().FindPayment(t.Context(), me, "rent"); err != nil || p.Move == nil || p.namedAt != 7 {
		t.Errorf("it finds %+v, %v", p, err)
	}
}

// putBack is a ledger whose disks were put back with no flag. It still has the block of its client's last status.
type putBack struct{ api.LedgerClient }

func (putBack) History(context.Context, *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Height: 9, Cursor: "9-4294967295-9000-0"}, nil
}

func TestAClientWithAnOldStatusNoticesDisksThatWerePutBack(t *testing.T) { // bug 2191
	if err := new(Client).whyBehind(t.Context(), replica{LedgerClient: putBack{}}, 0, 20); !errors.Is(err, ErrRestored) {
		t.Errorf("a lower answer gives %v", err)
	}
}
