package watcher

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

func TestScratchIsReadAsTheNewGuestFindsIt(t *testing.T) { // bug 2213
	for _, keep := range []bool{false, true} {
		w := newWorldOf(t, guesttest.Minting(), pipelined, func(c *chain.Constants) { c.UnbondBlocks = 6 })
		next := w.genesis.Terms()
		next.Constants.Rules, next.KeepScratch = chain.ClearingRules, keep
		pieces, err := image.Install(next, guesttest.Minting())
		w.must(err)
		amend := chain.Amend{Serial: 1, Terms: next.Encode()}
		signature := ed25519.Sign(council, amend.ToSign(w.genesis.ID()))
		amend.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(signature)}}
		w.start.Write(abi.Scratch, []byte{7})
		e := w.executor(w.block(alice, amend), w.start)
		w.must(w.feed(e, w.block(alice, chain.Piece{Data: pieces[0].Data})))
		for range 20 {
			w.must(w.feed(e, w.block(alice, selling(1))))
			if got, want := e.scratch[0] != nil && e.scratch[0][0] == 7, keep || w.ledger.PendingTerms() != nil; got != want {
				t.Fatalf("with keep_scratch %v, block %d shows the old word: %v", keep, e.height, got)
			}
		}
		if w.ledger.PendingTerms() != nil {
			t.Fatal("the guest was never installed")
		}
	}
}
