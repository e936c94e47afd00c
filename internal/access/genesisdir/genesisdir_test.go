package genesisdir_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// FuzzUnzipManifest gives a validator anything in place of its chain's manifest.
func FuzzUnzipManifest(f *testing.F) {
	var id chain.ID
	var zipped []byte
	for _, name := range []string{"another chain", "this chain"} {
		g := &genesis.Genesis{Name: name, Constants: chain.Reference(), Guest: []byte("a guest")}
		err := g.Finalize()
		if err == nil {
			zipped, err = genesisdir.ZipManifest(g)
		}
		if err != nil {
			f.Fatal(err)
		}
		id = g.ID()
		f.Add(zipped)
	}
	if _, err := genesisdir.UnzipManifest(zipped, id); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, zipped []byte) {
		if g, err := genesisdir.UnzipManifest(zipped, id); err == nil && (g.Name != "this chain" || string(g.Guest) != "a guest") {
			t.Errorf("it took %+v", g)
		}
	})
}
