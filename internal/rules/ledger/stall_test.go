package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// See bug 850.
func TestOnAnHourlyChainAnEpochWithHighBitsIsOnlyAFarEpoch(t *testing.T) {
	w := disputing(t, small(), 1)
	for _, epoch := range []uint64{chain.GameID(0, 1), chain.GameID(1, 1), 1<<63 | 1, 1<<64 - 1} {
		w.expect(chain.Early, honest, anyStory('t').claim(epoch))
		w.expect(chain.Early, honest, chain.Split{Node: chain.Node{Epoch: epoch, Height: 1}})
		w.expect(chain.Early, honest, chain.Prove{Node: chain.Node{Epoch: epoch}})
	}
}

// Agreements need no tick, but the previous state is let go only by ticks. See bug 851.
func TestEpochsThatPassWithoutTicksCannotHoldUpLaterCloses(t *testing.T) {
	for name, nextTargetComesAtOnce := range map[string]bool{"the target is named by the count": false, "the target is named by the load": true} {
		t.Run(name, func(t *testing.T) {
			c, truth := pipelined(), anyStory('t')
			w := newWorld(t, c)
			block := func() (closed bool) {
				entries := []chain.Entry{w.entry(alice, chain.Transfer{To: bob, Amount: 1})}
				if g := w.Game(); g != nil {
					entries = append(entries, w.entry(honest, truth.claim(g.Epoch())), w.agree(truth, honestSeat, liarSeat))
				}
				b, _ := w.try(entries...)
				return b.Outcome.Closed != nil
			}
			for w.RecordedEpoch() == 0 {
				block()
			}
			w.noTicks = true
			for w.PaidEpoch() == w.RecordedEpoch() {
				block()
			}
			if nextTargetComesAtOnce {
				w.SetTarget(w.RecordedEpoch() + 1)
			}
			for range 2 * c.RecordEpochs * c.CloseBlocks {
				block()
			}
			w.noTicks = false
			var waited uint64
			for range 4 * c.Window {
				if waited++; block() {
					waited = 0
				}
				if waited >= c.PipelineTicks {
					t.Fatalf("epoch %d is still open after %d ticks, and epoch %d is recorded", w.OpenEpoch(), waited, w.RecordedEpoch())
				}
			}
		})
	}
}

// slowestWait has a withdrawal saved in every block, and a seat hold out. Each of the honest seat's moves takes all its
// ticks, and from the tick first on it loses both budgets in every span. It returns the longest wait in ticks.
func slowestWait(t *testing.T, c chain.Constants, first uint64) (longest uint64) {
	l, span := newWorld(t, c).Ledger, c.Bounds().BudgetTicks
	savedAt, dueSince := map[uint64]uint64{}, map[chain.Name]uint64{}
	for l.Height() < first+max(3*span, 600) {
		height := l.Height() + 1
		lost := height >= first && (height-first)%span < c.CensorshipBudget+c.AbsenceBudget
		var due []chain.Move
		if !lost {
			due = dueMoves(l)
		}
		d := l.Draft(0)
		for _, m := range due {
			name := chain.NameOf(m)
			if dueSince[name]++; dueSince[name] == c.TicksPerMove {
				if reason := d.Try(chain.Entry{Sender: honest, Expiry: height, Move: m}); reason != chain.OK {
					t.Fatalf("block %d says %v to an honest %s", height, reason, m.Kind())
				}
			}
		}
		if !lost {
			d.Record(l.TargetEpoch())
		}
		withdrawal := chain.Entry{Sender: alice, Expiry: height, Move: chain.Withdraw{To: bob, Amount: 1}}
		if d.Try(withdrawal) == chain.OK && savedAt[l.OpenEpoch()] == 0 {
			savedAt[l.OpenEpoch()] = height
		}
		if oldest := savedAt[l.PaidEpoch()+1]; oldest > 0 {
			longest = max(longest, height+1-oldest)
		}
		if err := l.Apply(d.BuildAndUndo()); err != nil {
			t.Fatal(err)
		}
	}
	return longest
}

// dueMoves are the claim and the page that are missing, if nobody lies.
func dueMoves(l *ledger.Ledger) (due []chain.Move) {
	list := worklist.Of(l)
	for _, g := range list.Games {
		if truth, _ := outbox(chain.EpochOf(g.Epoch), accepted(1, 1)); len(g.Claims) == 0 {
			due = append(due, overlay.BlankClaim(l.Constants(), g.Epoch, truth.end))
		}
	}
	for _, p := range list.Payouts {
		_, page := outbox(p.Epoch, accepted(1, 1))
		due = append(due, page)
	}
	return due
}

// The simulator's honest seat moves in one tick. This one takes two, and so may fall behind the closes. See bug 852.
func TestASlowHonestSeatKeepsUpWithEverySpacingThatIsAllowed(t *testing.T) {
	reference := chain.ReferenceContinuous()
	reference.Bond = bond
	chains := []chain.Constants{reference}
	for spacing := range uint64(6) {
		for _, budget := range []uint64{0, 5} {
			c := pipelined()
			c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget, c.CloseBlocks, c.PipelineTicks = 2, budget, 0, 1, spacing+1
			c.Window, c.RecordEpochs = c.Bounds().StallTicks+1, 100
			if c.Validate() == nil {
				chains = append(chains, c)
			}
		}
	}
	if len(chains) < 7 {
		t.Fatalf("only %d chains are valid", len(chains))
	}
	for _, c := range chains {
		c.MoveFee = 0
		b := c.Bounds()
		bound := c.PipelineTicks + c.Window + b.StallTicks + b.CatchUpTicks + b.SendTicks
		for phase := range uint64(3) {
			if wait := slowestWait(t, c, 1+phase*c.Window*2/3); wait > bound {
				t.Errorf("with pipeline_ticks %d and a budget of %d, a withdrawal waits for %d ticks, and not %d", c.PipelineTicks, c.CensorshipBudget, wait, bound)
			}
		}
	}
}
