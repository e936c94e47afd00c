package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// An hourly chain moves to the kernel and a longer history. Every epoch has a lie, and those after the switch lie beyond the old history's end.
func TestDefendsHistoriesOfBothLengthsThoughItIsWipedNearTheSwitch(t *testing.T) {
	for _, wipedAt := range []uint64{2, 3, 6} {
		t.Run(fmt.Sprint("in epoch ", wipedAt), func(t *testing.T) {
			play(t, func(w *world) {
				p := w.startAfresh()
				w.amend(func(c *chain.Constants) {
					*c = c.WithLongerHistory(chain.MaxTraceBits)
					c.Rules, c.Window = chain.KernelRules, 40
					*c = chain.Continuous.Fill(*c).WithKernel()
				}, guest.Kernel())
				for blocks, confirmed := 0, uint64(0); confirmed < 5; blocks++ {
					if blocks == 300 {
						w.Fatalf("the ledger stands at %+v", w.progress())
					}
					w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
					b := w.block()
					for _, c := range b.Outcome.Confirmations() {
						if confirmed = c.Epoch; c.Span != w.spans[c.Epoch] {
							w.Fatalf("epoch %d was not won by the true claim", c.Epoch)
						}
					}
					if b.Outcome.Closed == nil {
						continue
					}
					w.lieInTheNewestGame(chain.Account(firstLiar+w.closed.Epoch%4), 1<<(w.truth.Inputs().Bits-1)+w.closed.Epoch)
					if w.progress().open == wipedAt {
						w.must(p.Stop())
						p = w.startAfresh()
					}
				}
				time.Sleep(time.Minute)
				var since uint64
				w.Look(func(l *ledger.Ledger) { since = l.Amended().InForce.Since })
				if s := p.Status(); since != 2 || w.truth.Inputs().Bits != chain.MaxTraceBits || s.Alarm != "" || s.TrustedEpoch > 0 {
					w.Errorf("the terms changed in epoch %d, and its status is %v", since, s)
				}
			}, func(c *chain.Constants) { c.TraceBits, c.UnbondBlocks, c.EpochBlocks = 22, 4, 12 })
		})
	}
}
