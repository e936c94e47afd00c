package intake

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
)

// FuzzVerdicts feeds a follower any stream in place of its leader's answers.
func FuzzVerdicts(f *testing.F) {
	out := &replies{}
	out.add(1, leader.Decision{Height: 7, Receipts: []chain.Receipt{{Reason: chain.Late}}})
	f.Add(out.take())
	f.Fuzz(func(t *testing.T, stream []byte) {
		forwarder := newForwarder()
		forwarder.waiting[1] = func(leader.Decision) {}
		if forwarder.receive(bytes.NewReader(stream)) == nil {
			t.Fatal("the stream ended without an error")
		}
	})
}
