package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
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

// FuzzRetention checks that no text is taken to mean that nothing is kept.
func FuzzRetention(f *testing.F) {
	for _, text := range []string{"30d", "65535d", "1h30m", "forever"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var r, again Retention
		if r.UnmarshalText(text) != nil {
			return
		}
		written, _ := r.MarshalText()
		if err := again.UnmarshalText(written); err != nil || r <= 0 || again != r {
			t.Fatalf("%d was written as %s, and read as %d: %v", r, written, again, err)
		}
	})
}
