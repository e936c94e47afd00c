package ledger_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A move to the kernel has one encoding. A block of it must apply, keep the money whole, and survive a snapshot.
func FuzzMovesToTheKernel(f *testing.F) {
	w := newWorld(f, kernelConstants())
	app := w.deploy()
	room := chain.Room{Cells: 3, MaxFee: 99}
	for _, m := range []chain.Move{
		chain.Deploy{Image: tinyImage, Room: room},
		chain.BuyRoom{App: app, Room: room},
		chain.Call{App: app, Allowance: 9000, Argument: 1, Limit: 2, Room: room, Data: "data"},
	} {
		f.Add(chain.Envelope{Expiry: w.Height() + 1, Moves: []chain.Move{m}}.Encode())
	}
	snapshot, money := w.Snapshot(), w.money()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		e, reason := chain.DecodeEnvelope(encoded)
		if reason != chain.OK {
			return
		}
		if !bytes.Equal(e.Encode(), encoded) {
			t.Fatal("an envelope has two encodings")
		}
		if err := w.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		e.Sender = alice
		d := w.Draft(0)
		_ = d.Try(e.Entries()[0])
		b, err := chain.DecodeBlock(d.BuildAndUndo().Encode())
		if err != nil || !bytes.Equal(w.Snapshot(), snapshot) {
			t.Fatalf("the block does not read back, or its draft was not undone: %v", err)
		}
		if err := w.Apply(b); err != nil || w.money() != money {
			t.Fatalf("%v; the money went from %d to %d", err, money, w.money())
		}
		after := w.Snapshot()
		if err := w.Restore(after); err != nil || !bytes.Equal(w.Snapshot(), after) {
			t.Fatalf("the snapshot does not read back: %v", err)
		}
	})
}
