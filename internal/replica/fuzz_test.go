package replica

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// FuzzCursor checks that no cursor leads a feed out of the blocks that are kept.
func FuzzCursor(f *testing.F) {
	const floor, head = 10, 20
	for _, cursor := range []string{"", "9", "15-3", "20", "20-4294967295"} {
		f.Add(cursor, false)
		f.Add(cursor, true)
	}
	f.Fuzz(func(t *testing.T, cursor string, newestFirst bool) {
		page, err := feedQuery(&api.FeedRequest{Cursor: cursor, NewestFirst: newestFirst}, floor, head)
		if err == nil && (page.From.Height < floor || page.Until.Height > head+1) {
			t.Fatalf("the page goes from %+v to %+v", page.From, page.Until)
		}
	})
}

// FuzzVerdicts feeds a follower any stream in place of its leader's answers.
func FuzzVerdicts(f *testing.F) {
	out := &replies{}
	out.add(1, decision{7, []chain.Receipt{{Reason: chain.Late}}})
	f.Add(out.take())
	f.Fuzz(func(t *testing.T, stream []byte) {
		forwarder := newForwarder()
		forwarder.waiting[1] = func(decision) {}
		if forwarder.receive(bytes.NewReader(stream)) == nil {
			t.Fatal("the stream ended without an error")
		}
	})
}
