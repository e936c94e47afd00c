package image_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestThePartsAreThoseOfTheMachinesFirstState(t *testing.T) {
	const perPart = parts.Span / 8
	for _, accounts := range []int{0, 1, perPart, 3*perPart + 5} {
		balances := make([]uint64, accounts)
		for i := range balances {
			if i/perPart != 1 { // One part in the middle is all zeros.
				balances[i] = rand.Uint64()
			}
		}
		m, err := image.Genesis(guest.ELF(), balances)
		if err != nil {
			t.Fatal(err)
		}
		state, _, _ := machine.Genesis(guest.ELF(), balances)
		root, all := m.Parts()
		index := state.Index()
		if root != state.Root() || len(all) != 1+len(index.IDs()) || !bytes.Equal(all[parts.IndexOf(root)], index.Encode()) {
			t.Fatalf("with %d accounts the index differs", accounts)
		}
		for _, e := range index.Entries {
			if !bytes.Equal(all[e.ID()], state.Part(e.Place)) {
				t.Errorf("with %d accounts the part at %d differs", accounts, e.Place)
			}
		}
	}
}
