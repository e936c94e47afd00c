package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// loseLeader has a busy client of each replica pay, and strikes the leader a time after a block. It returns the longest
// wait to be saved, once it has found each payment in the chain exactly once, in the block that its receipt names.
func loseLeader(t *testing.T, after time.Duration, strike func(*cluster, *member)) time.Duration {
	const every, payments = 40 * time.Millisecond, 250
	constants := testConstants()
	constants.BlockTime = chain.Reference().BlockTime
	c := startCluster(t, 5, constants)
	leader, followers := c.roles()
	var clients []*client.Client
	for i := range c.members {
		clients = append(clients, c.dial(slices.Concat(c.members[i:], c.members[:i])...))
	}
	c.blocks(clients[0], 2)
	time.AfterFunc(time.Duration(constants.BlockTime)+after, func() { strike(c, leader) })

	receipts, waits := make([]chain.Receipt, payments), make([]time.Duration, payments)
	var sending sync.WaitGroup
	for i := range payments {
		sending.Go(func() {
			began := time.Now()
			receipt, err := clients[i%len(clients)].SubmitOne(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
			if receipts[i], waits[i] = receipt, time.Since(began); err != nil || !receipt.Saved() {
				t.Errorf("move %d got %+v, %v", i, receipt, err)
			}
		})
		time.Sleep(every)
	}
	sending.Wait()

	savedIn := map[chain.MoveID][]uint64{}
	for _, b := range c.blocks(c.dial(followers...), receipts[payments-1].Height+2) {
		for _, e := range b.Entries {
			savedIn[e.ID(c.genesis.ID())] = append(savedIn[e.ID(c.genesis.ID())], b.Height)
		}
	}
	for _, r := range receipts {
		if !slices.Equal(savedIn[r.ID], []uint64{r.Height}) {
			t.Errorf("a move whose receipt names block %d is in blocks %v", r.Height, savedIn[r.ID])
		}
	}
	return slices.Max(waits)
}

func TestMovesAreSavedOnceAndSoonWhenTheLeaderIsLost(t *testing.T) {
	for _, fault := range []struct {
		name   string
		within time.Duration
		strike func(*cluster, *member)
	}{
		{"stopped", 2400 * time.Millisecond, func(_ *cluster, m *member) { m.stop() }},
		{"silent", 4500 * time.Millisecond, func(c *cluster, m *member) { c.silence(m) }},
		{"silent for a while", 4500 * time.Millisecond, func(c *cluster, m *member) {
			c.silence(m)
			time.AfterFunc(3*time.Second, c.heal) // The first copies arrive after all.
		}},
		// The followers have its last block, which it never learns to be committed. So nobody has answered that block's moves.
		{"stopped in a commit", 2400 * time.Millisecond, func(c *cluster, m *member) {
			c.network.SetRule(func(_, to string) bool { return to != m.name })
			time.AfterFunc(100*time.Millisecond, m.stop)
		}},
	} {
		for _, after := range []time.Duration{900 * time.Millisecond, 1950 * time.Millisecond} {
			simulateCase(t, fmt.Sprint(fault.name, " after ", after), func(t *testing.T) {
				if longest := loseLeader(t, after, fault.strike); longest > fault.within {
					t.Errorf("a move waited %s", longest)
				}
			})
		}
	}
}
