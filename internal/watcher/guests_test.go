package watcher

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// Bug 1100.
func TestNoQuoteLastsIntoAnEpochOfAnUnapprovedGuest(t *testing.T) {
	w := newWorldOf(t, guest.ELF(), func(c *chain.Constants) { c.UnbondBlocks = chain.QuoteBlocks + 5 })
	next := w.genesis.Terms()
	pieces, err := image.Install(next, guesttest.Minting())
	w.must(err)
	amend := chain.Amend{Serial: 1, Terms: next.Encode()}
	amend.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, amend.ToSign(w.genesis.ID())))}}
	w.block(alice, amend)
	for b := w.block(alice, chain.Piece{Data: pieces[0].Data}); b.Outcome.Amended.NoticeLeft > 0; {
		b = w.block(alice)
	}
	last := w.block(alice, selling(1))
	if last.Outcome.Amended.InForce.Since != 2 {
		t.Fatalf("amendments stand at %+v", last.Outcome.Amended)
	}
	w.block(alice)

	for _, approved := range [][]string{nil, {next.Guest.String()}} {
		p := &process{genesis: w.genesis, policy: market.Policy{Guests: approved}, log: slog.New(slog.DiscardHandler)}
		s := started(&session{process: p, executor: w.executor(w.blocks[0], w.start), book: market.NewBook(1), head: math.MaxUint64})
		s.announcement.Terms, s.announcement.Of = next, next.Hash()
		check := func() {
			v := s.current()
			stopped := v.doubt != nil && strings.Contains(v.doubt.Error(), "approved_guests")
			// The switch could have come one block sooner.
			if want := approved == nil && v.height+chain.QuoteBlocks >= last.Height-1; stopped != want || !want && v.doubt != nil {
				t.Errorf("after block %d, with the switch after %d and %v approved, its doubt is %v", v.height, last.Height, approved, v.doubt)
			}
		}
		// Sellers are answered while it fetches the new guest.
		s.executor.rulebook = terms.NewCache(w.genesis.Terms(), func(_ context.Context, id parts.ID) ([]byte, error) {
			check()
			data, _ := w.ledger.Preimage(id.Hash)
			return data, nil
		})
		for _, b := range w.blocks[1:] {
			w.must(s.take(t.Context(), b))
			check()
		}
	}
}

// A guest that has halted accepts nothing more, whatever the balances say.
func TestQuotesNothingOnceTheGuestHasStopped(t *testing.T) {
	w := newWorld(t)
	s := started(&session{process: &process{genesis: w.genesis, log: slog.New(slog.DiscardHandler)}, executor: w.executor(w.block(alice), w.start), book: market.NewBook(1)})
	w.must(s.executor.execute(t.Context(), []chain.Hash{chain.Message{Kind: abi.End}.Chunk()}))
	s.publish()
	if why := s.current().whyNotBuying(); why == nil || !strings.Contains(why.Error(), "has stopped") {
		t.Errorf("it says %v", why)
	}
}
