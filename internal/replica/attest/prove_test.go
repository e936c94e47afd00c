package attest

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestProofsOfBalancesReadEachPartOnceAndFollowTheState(t *testing.T) {
	const balanceParts = 8 * abi.MaxAccounts / parts.Span
	address := func(part uint64) uint64 { return abi.Balances + part*parts.Span + part*7*32 }
	state, reads := new(machine.State), 0
	for part := uint64(1); part < balanceParts; part++ { // The first stays empty.
		state.Write(address(part), []byte{1})
	}
	ts := newTrees(func(id parts.ID) ([]byte, bool) {
		reads++
		for _, e := range state.Index().Entries {
			if e.ID() == id {
				return partclient.Pack(id, state.Part(e.Place)), true
			}
		}
		return partclient.Pack(id, state.Index().Encode()), id == parts.IndexOf(state.Root())
	})
	proveAll := func(wantReads int) {
		t.Helper()
		reads = 0
		for part := range uint64(balanceParts) {
			at := address(part) / 32
			if chunk, path, err := ts.proveChunk(state.Root(), at); err != nil || merkle.Climb(chunk, 1<<trace.MemoryHeight|at, path) != merkle.Hash(state.Root()) {
				t.Fatalf("the proof in part %d does not lead to the state: %v", part, err)
			}
		}
		if reads != wantReads {
			t.Errorf("it read %d parts, want %d", reads, wantReads)
		}
	}
	proveAll(balanceParts)
	proveAll(0)
	state.Write(address(1), []byte{2})
	proveAll(2)
}
