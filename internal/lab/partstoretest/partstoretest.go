// Package partstoretest gives tests states, and a replica's store of them without the ledger around it.
package partstoretest

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Dir is where Open keeps a store's files.
const Dir = "/states"

// Open opens the store on a disk.
func Open(t testing.TB, disk vfs.FS) *partstore.Store {
	t.Helper()
	store, err := partstore.Open(disk, Dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// Noise is a state with the given number of whole parts, which follow from a seed.
func Noise(seed byte, count int) *machine.State {
	memory := make([]byte, count*parts.Span)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(memory) // it cannot fail
	state := new(machine.State)
	state.Write(abi.Balances, memory)
	return state
}

// Parts encodes a state. The first id is that of its index.
func Parts(state *machine.State) (ids []parts.ID, data map[parts.ID][]byte) {
	index := state.Index()
	data = map[parts.ID][]byte{parts.IndexOf(state.Root()): index.Encode()}
	for _, e := range index.Entries {
		data[e.ID()] = state.Part(e.Place)
	}
	return append([]parts.ID{parts.IndexOf(state.Root())}, index.IDs()...), data
}

// Fill gives a store all that it lacks of a state that it keeps, and has it save that.
func Fill(t testing.TB, store *partstore.Store, state *machine.State) {
	t.Helper()
	ids, data := Parts(state)
	for _, id := range ids {
		if err := store.Put(id, data[id]); err != nil && !errors.Is(err, partstore.ErrNotLacking) {
			t.Fatal(err)
		}
	}
	if err := store.Save(t.Context()); err != nil {
		t.Fatal(err)
	}
}
