package supply

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
)

func TestAnUploadIsSpreadOverRoundsOnlyWhereRecordsRoll(t *testing.T) {
	state := partstoretest.Noise(1, 2*partsPerRound+1)
	_, data := partstoretest.Parts(state)
	for rolls, want := range map[bool]int{false: 2, true: 4} { // The index takes the first.
		s := &Service{store: partstoretest.Open(t, vfs.NewMem())}
		s.headRolls.Store(rolls)
		s.store.Keep([]partstore.State{{Epoch: 1, Root: state.Root()}})
		var rounds int
		for ; len(s.Lacking()) > 0; rounds++ {
			for _, id := range s.Lacking() {
				if err := s.store.Put(id, data[id]); err != nil {
					t.Fatal(err)
				}
			}
		}
		if rounds != want {
			t.Errorf("with rolling records %t, it took %d rounds, and not %d", rolls, rounds, want)
		}
	}
}
