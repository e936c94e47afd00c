package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// One amendment brings a new guest and streamed frames. The lies are about a frame's last step, its seal, and the steps after those.
func TestDefendsBothFormatsThoughItIsWipedNearTheSwitch(t *testing.T) {
	for _, wipedAt := range []uint64{2, 3, 8} {
		t.Run(fmt.Sprint("in epoch ", wipedAt), func(t *testing.T) {
			play(t, func(w *world) {
				p := w.startAfresh()
				w.amend(func(c *chain.Constants) {
					continuous(c)
					c.TraceBits, c.Rules = 24, chain.StreamRules
				}, guesttest.Minting())
				for blocks := 0; w.progress().open < 14; blocks++ {
					if blocks == 300 {
						w.Fatalf("the ledger stands at %+v", w.progress())
					}
					if w.busyBlock().Outcome.Closed == nil {
						continue
					}
					w.lieInTheNewestGame(chain.Account(firstLiar+w.closed.Epoch%4), 60+w.closed.Epoch)
					if w.progress().open == wipedAt {
						w.must(p.Stop())
						p = w.startAfresh()
					}
				}
				time.Sleep(time.Minute)
				if s := p.Status(); !w.truth.Inputs().Streamed || s.ConfirmedEpoch < 4 || s.Alarm != "" || s.TrustedEpoch > 0 {
					w.Errorf("its status is %v", s)
				}
			}, func(c *chain.Constants) { c.TraceBits, c.UnbondBlocks, c.EpochBlocks = 24, 4, 8 })
		})
	}
}
