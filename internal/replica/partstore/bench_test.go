package partstore_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// BenchmarkAnUpload is what a replica spends on taking and saving a state of 3 million balances, once a minute under load.
func BenchmarkAnUpload(b *testing.B) {
	r, state := rand.New(rand.NewPCG(1, 1)), new(machine.State)
	var balances []byte
	for range 3_000_000 {
		balances = binary.LittleEndian.AppendUint64(balances, uint64(200_00*math.Exp(1.2*r.NormFloat64())))
	}
	state.Write(abi.Balances, balances)
	ids, data := partstoretest.Parts(state)
	for b.Loop() {
		s := partstoretest.Open(b, vfs.NewMem())
		s.Keep([]partstore.State{{Epoch: 1, Root: state.Root()}})
		for _, id := range ids {
			if err := s.Put(id, data[id]); err != nil {
				b.Fatal(err)
			}
		}
		if err := s.Save(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}
