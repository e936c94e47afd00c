package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func TestAPageThatWasIndexedWithoutItsPayeesIsReadFromItsBlock(t *testing.T) {
	a := open(t, newHistory().stored(t, historyBlocks))
	defer a.Close()
	must(t, a.withIndex(func(d *database) error {
		return d.db.DeleteRange(key(keyPayees), key(keyPayees+1), pebble.NoSync)
	}))
	got, err := a.Settlement(Move{Height: busyEvery, Serial: Serial{Epoch: 1}})
	if want := (Settlement{2 * busyEvery, abi.Accepted, 4, busyEvery}); err != nil || got != want {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}
