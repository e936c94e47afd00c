package wallet

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Bug 1441.
func TestARetryIsInDoubtOnlyOnceItCouldOutlastTheLedgersMemory(t *testing.T) {
	const ordered, lifetime, memory = 1000, 170, 340
	file := &kept{Order: client.Order{Reference: chain.ReferenceHash{1}, Expiry: ordered + 1 + lifetime/2}}
	for age := range uint64(2 * memory) {
		j := job{status: &api.StatusResponse{Height: ordered + age, ReferenceBlocks: memory, Constants: &api.Constants{MoveLifetime: lifetime}}}
		if got, want := j.outlivesTheLedger(file), age+lifetime > memory; got != want {
			t.Fatalf("after %d blocks, in doubt: %v", age, got)
		}
	}
}
