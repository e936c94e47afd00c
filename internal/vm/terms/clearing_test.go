package terms_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// Bug 2000.
func TestANewGuestFindsOnlyTheBalancesUnlessItsTermsKeepScratch(t *testing.T) {
	for _, c := range []struct {
		rules         uint64
		keep, cleared bool
	}{{chain.DefaultRules, false, true}, {chain.DefaultRules, true, false}, {chain.StreamRules, false, false}} {
		w, start := newWorld(t)
		edges := []uint64{abi.Balances, 2*abi.Balances - 1, 2 * abi.Balances, abi.Scratch - 1, abi.Scratch, abi.Outbox - 1, abi.Outbox, abi.Verdicts, abi.Result, abi.MemoryEnd - 1<<16}
		for _, address := range edges {
			start.Write(address, []byte{7})
		}
		next := *w.Terms()
		next.Constants.Rules, next.KeepScratch = c.rules, c.keep
		first := w.install(&next)
		h, err := history.New(start, first.Program, history.Options{Bits: next.Constants.TraceBits, Image: first.Install})
		w.check(err)
		t.Cleanup(h.Close)
		h.CloseInbox()
		w.check(h.Prove(t.Context(), 0, 3*trace.FrameLeaves))
		for _, address := range edges {
			var got [1]byte
			if h.End().Read(address, got[:]); (got[0] == 0) != (c.cleared && address >= abi.Scratch) {
				t.Errorf("with %+v the new guest has %d at %#x", c, got[0], address)
			}
		}

		inputs, witness := h.Inputs(), h.Witness(0)
		rest := trace.WithoutOpening(true, 0, witness)
		if _, want, _ := inputs.First(0, witness); !bytes.Equal(rest, want) {
			t.Errorf("with %+v the opening is taken for %d bytes", c, len(witness)-len(rest))
		}
		for i := range len(witness) - len(rest) {
			forged := bytes.Clone(witness)
			if forged[i] ^= 1; judge.Check(inputs, 0, h.Base(0), h.Span(0, 0), forged) == nil {
				t.Fatalf("with %+v the judge takes an opening with another byte %d", c, i)
			}
		}
		var encoded wire.Writer
		(&worklist.List{Games: []worklist.Game{{Inputs: inputs}}}).Write(&encoded)
		if got := worklist.Read(wire.NewReader(encoded)).Games[0].Inputs; got != inputs {
			t.Errorf("a follower would judge by %+v, and not by %+v", got, inputs)
		}
		if inputs.Clears = !inputs.Clears; judge.Check(inputs, 0, h.Base(0), h.Span(0, 0), witness) == nil {
			t.Errorf("with %+v the judge takes the first step of the other kind of installation", c)
		}
	}
}

// install gives terms a guest, and returns their first epoch as a node fetches it.
func (w *world) install(next *chain.Terms) terms.Epoch {
	pieces, err := image.Install(next, guesttest.Minting())
	w.check(err)
	preimages := map[chain.Hash][]byte{next.Hash(): next.Encode()}
	for _, p := range pieces {
		preimages[sha256.Sum256(p.Data)] = p.Data
	}
	cache := terms.NewCache(w.Terms(), func(_ context.Context, id parts.ID) ([]byte, error) { return preimages[id.Hash], nil })
	e, err := cache.Of(w.Context(), chain.Enactment{Terms: next.Hash(), Since: 2}, 2)
	w.check(err)
	return e
}
