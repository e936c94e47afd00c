package partclient

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestAnInboxTravelsInWhatTheLedgerCountsForIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, callEvery := range []int{1, 3, 1 << 30} {
		var inbox parts.Inbox
		var sizes []int
		for range parts.PartMessages + 500 {
			m := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: chain.Account(r.Uint32()), To: chain.Account(r.Uint32()), Amount: r.Uint64(), Seed: 7}
			if r.IntN(callEvery) == 0 {
				m.Kind, m.Allowance, m.Seed = abi.Call, r.Uint32(), r.Uint64()
			}
			inbox.Append(m.Chunk())
			sizes = append(sizes, int(chain.PackedSize(m.Kind)))
		}
		for _, id := range parts.InboxIDs(chain.Inbox{Epoch: 7, Messages: inbox.Len(), Root: inbox.RootAt(inbox.Len())}, 0) {
			proof, messages, _ := inbox.Part(id)
			data := slices.Concat(proof, messages)
			packed, allowed := Pack(id, data), len(proof)+parts.PartMessages/8+32
			for _, size := range sizes[id.First:id.End()] {
				allowed += size
			}
			if got, err := Unpack(id, packed); err != nil || !bytes.Equal(got, data) || len(packed) > allowed {
				t.Errorf("%s takes %d bytes of %d: %v", id, len(packed), allowed, err)
			}
			for _, wrong := range [][]byte{packed[:len(packed)-1], packed[:len(proof)+1], packed[:len(proof)], append(packed, 0)} {
				if _, err := Unpack(id, wrong); err == nil {
					t.Errorf("%d bytes pass for the %d of %s", len(wrong), len(packed), id)
				}
			}
		}
	}
}
