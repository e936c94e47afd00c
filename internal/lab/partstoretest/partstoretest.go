// Package partstoretest gives tests a replica's store of states on a real
// socket, without the ledger around it.
package partstoretest

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Dir is where a Replica keeps its files on its Disk.
const Dir = "/states"

// Replica serves a store as the seats' port does, without that port's limits.
type Replica struct {
	*partstore.Store
	Disk   *vfs.MemFS
	Server *httptest.Server
	// Hang, while it is set, leaves each new call without an answer.
	Hang atomic.Bool
	// Sent counts the bytes of its answers.
	Sent atomic.Int64

	t testing.TB
}

// Start returns a replica with an empty disk, which stops when the test ends.
func Start(t testing.TB) *Replica {
	r := &Replica{Disk: vfs.NewCrashableMem(), t: t}
	r.Store = Open(t, r.Disk)
	_, handler := partstore.ForSeats(r.Store)
	r.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.Hang.Load() {
			<-request.Context().Done()
			return
		}
		handler.ServeHTTP(countingWriter{w, &r.Sent}, request)
	}))
	r.Server.Config.Protocols = new(http.Protocols)
	r.Server.Config.Protocols.SetUnencryptedHTTP2(true)
	r.Server.Start()
	t.Cleanup(r.Stop)
	return r
}

type countingWriter struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.sent.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func (w countingWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Stop hangs up on every caller, and refuses new ones.
func (r *Replica) Stop() {
	_ = r.Server.Config.Close() // it fails only if it has stopped before
	r.Server.Close()
}

// Dial returns a client with a connection of its own.
func (r *Replica) Dial() api.StatesClient {
	c, err := client.Dial([]string{r.Server.URL}, client.AsExempt())
	if err != nil {
		r.t.Fatal(err)
	}
	return c.States()[0]
}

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

// Fill gives a store all that it lacks of a state that it keeps.
func Fill(t testing.TB, store *partstore.Store, state *machine.State) {
	t.Helper()
	ids, data := Parts(state)
	for _, id := range ids {
		if err := store.Put(id, data[id]); err != nil && !errors.Is(err, partstore.ErrNotLacking) {
			t.Fatal(err)
		}
	}
}
