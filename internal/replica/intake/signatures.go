package intake

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/batchverify"
)

// checkSignatures is the quickest chain.GroupCheck that this processor can run.
func checkSignatures(group []chain.Signed, good []bool) {
	if !batchverify.Available {
		chain.CheckTogether(group, good)
		return
	}
	var lanes [batchverify.Lanes]batchverify.Signed
	for len(group) > 1 { // One alone is quicker by itself.
		n := min(len(group), len(lanes))
		for i := range n {
			lanes[i] = batchverify.Signed(group[i])
		}
		found := batchverify.Verify(lanes[:n])
		copy(good, found[:n])
		group, good = group[n:], good[n:]
	}
}
