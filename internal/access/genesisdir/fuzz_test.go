package genesisdir_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// FuzzUnzip gives a replica any bytes in place of a peer's genesis. The chain's id
// covers the guest and the accounts only by their digests, so those are compared too.
func FuzzUnzip(f *testing.F) {
	want, dir := &genesis.Genesis{Name: "a chain", Constants: chain.Reference(), Guest: []byte("a guest")}, f.TempDir()
	want.Accounts = []genesis.Account{{Key: chain.Key{'a'}, Ledger: 1}, {Key: chain.Key{'b'}, Kestrel: 2}}
	var zipped bytes.Buffer
	if err := errors.Join(want.Finalize(), genesisdir.Write(dir, want), genesisdir.Zip(&zipped, dir)); err != nil {
		f.Fatal(err)
	}
	f.Add(zipped.Bytes())
	f.Fuzz(func(t *testing.T, sent []byte) {
		got, err := genesisdir.Unzip(sent, want.ID())
		if err != nil && bytes.Equal(sent, zipped.Bytes()) {
			t.Fatal(err)
		}
		if err == nil && (got.ID() != want.ID() || !bytes.Equal(got.Guest, want.Guest) || !slices.Equal(got.Accounts, want.Accounts)) {
			t.Fatalf("it took %+v for the genesis", got)
		}
	})
}
