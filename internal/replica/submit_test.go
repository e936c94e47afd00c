package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// mixedBatch is a full batch in which every fifth envelope is bad in some way, and the answer to each.
func (c *cluster) mixedBatch() (batch []chain.Envelope, want []chain.Reason) {
	for i := range api.MaxBatch {
		e, reason := c.sign(1, chain.Pay{To: account(2), Amount: 1}), chain.OK
		switch i % 20 {
		case 0:
			e.Signature[40]++
			reason = chain.BadSignature
		case 5:
			e, reason = c.sign(3, chain.Pay{To: account(2), Amount: testFunds + 1}), chain.NoFunds
		case 10:
			e.Chain[0]++
			reason = chain.WrongChain
		case 15:
			e.Expiry = 0
			e, reason = e.Sign(secret(1)), chain.Expired
		case 16:
			e.Reference = chain.ReferenceHash{byte(i)}
			e = e.Sign(secret(1))
		}
		batch, want = append(batch, e), append(want, reason)
	}
	return batch, want
}

func TestEachEnvelopeOfABatchIsAnsweredByItselfThoughTheLeaderDies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockTime = chain.Duration(2 * time.Second)
		c := startCluster(t, 3, constants)
		leader, followers := c.roles()
		cl := c.dial(followers[0])
		before, err := cl.Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		died := make(chan struct{})
		time.AfterFunc(1900*time.Millisecond, func() { c.cutPower(leader); close(died) }) // just before the next block
		batch, want := c.mixedBatch()
		receipts, err := cl.SubmitBatch(c.ctx, batch)
		<-died
		must(t, err)

		blocks, saved := c.blocks(cl, before.Height+2), map[chain.MoveID]uint64{}
		for _, b := range blocks {
			for _, e := range b.Entries {
				saved[e.ID(c.genesis.ID())] += b.Height
			}
		}
		for i, r := range receipts {
			if r.Height != saved[r.ID] || r.Saved() != (want[i] == chain.OK) || !r.Saved() && r.Reason != want[i] {
				t.Errorf("envelope %d should be %v, is in block %d, and has the receipt %+v", i, want[i], saved[r.ID], r)
			}
		}
		if gap := blocks[before.Height].Time - blocks[before.Height-1].Time; gap > 3900 {
			t.Errorf("the next block came %d ms after the last", gap)
		}
	})
}
