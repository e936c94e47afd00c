package supply

import (
	"fmt"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// firstState holds the parts of the state before the first epoch, packed, until the ledger
// lets it go. Each replica makes them from its genesis. If a validator had to supply
// them, the first epoch would be lost whenever the honest one could not read its own.
type firstState struct {
	packed atomic.Pointer[map[parts.ID][]byte]
}

func (f *firstState) make(g *genesis.Genesis) error {
	m, err := image.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	if err != nil {
		return fmt.Errorf("loading the guest: %w", err)
	}
	root, all := m.Parts()
	if root != g.Start {
		return fmt.Errorf("the guest and the accounts do not give the first state: they give %s, and not %s", root, g.Start)
	}
	for id, data := range all {
		all[id] = partclient.Pack(id, data)
	}
	f.packed.Store(&all)
	return nil
}

func (f *firstState) get(id parts.ID) (packed []byte, ok bool) {
	if all := f.packed.Load(); all != nil {
		packed, ok = (*all)[id]
	}
	return packed, ok
}

func (f *firstState) drop() { f.packed.Store(nil) }
