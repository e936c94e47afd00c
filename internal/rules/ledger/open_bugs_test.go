package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func newest() chain.Constants {
	c := early()
	c.Rules, c.RecordEpochs, c.PipelineTicks = chain.DefaultRules, 64, 4
	return c
}

// holdOut makes a block in which the honest seat claims what it can, and nothing is agreed.
func (w *world) holdOut(entries ...chain.Entry) []chain.Reason {
	for _, d := range w.Disputes() {
		entries = append(entries, w.entry(honest, anyStory('t').claim(d.Game.Epoch())))
	}
	_, reasons := w.try(entries...)
	return reasons
}

func TestAHoldoutCannotKeepABondStaked(t *testing.T) {
	w, bug := newWorld(t, newest()), known.Bug(t, 2080)
	w.closeOne()
	w.holdOut()
	for range 4 * w.Constants().Window {
		if w.holdOut(w.entry(honest, chain.Unstake{Amount: bond}), w.entry(alice, chain.Transfer{To: bob, Amount: 1}))[0] == chain.OK {
			return
		}
	}
	bug.Errorf("every unstake of four windows was refused")
}

func TestASeatWithABondAndAFreshKeyCanClaim(t *testing.T) {
	w, bug, truth := newWorld(t, newest()), known.Bug(t, 2105), anyStory('t')
	w.closeOne()
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	w.expect(chain.OK, liar, anyStory('y').claim(1))
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
	w.expect(chain.OK, liar, chain.Rekey{Key: playing('n')})
	w.closeOne()
	if _, reasons := w.try(w.entry(liar, truth.claim(w.Game().Epoch()))); reasons[0] == chain.OverQuota {
		bug.Errorf("the claim is over the quota that the old key used up")
	}
}

func TestANewLeaderWakesNoDormantSeat(t *testing.T) {
	w, bug := newWorld(t, newest()), known.Bug(t, 2106)
	w.closeOne()
	w.miss(liarSeat, w.Constants().DormantTicks+1)
	w.noTicks = true
	w.try() // A term's first block has no roll, and is no tick.
	if seat, _ := w.Seat(liar); !seat.Dormant(w.Played()) {
		bug.Errorf("its silence is %d", seat.Silent)
	}
}

func TestASeatDoesNotOutlastTheReturnOfItsStake(t *testing.T) {
	c := newest()
	c.UnbondBlocks = 3 * c.Window
	w, bug := newWorld(t, c), known.Bug(t, 2109)
	w.expect(chain.OK, honest, chain.Unstake{Amount: bond})
	if w.until(func(o *chain.Outcome) bool { return len(o.Returns) > 0 }); w.Seated(honest) {
		bug.Errorf("the owner has its money, and its seat")
	}
}

func TestAgreementsResumeAfterAnOutageThoughNoBlockIsATick(t *testing.T) {
	w, bug, truth := newWorld(t, newest()), known.Bug(t, 2204), anyStory('t')
	w.noTicks = true
	w.last(chain.OK, chain.Entry{Move: chain.Roll{Height: 1, Restored: true}})
	w.closeOne()
	for range 4 * w.Constants().Window {
		w.try()
	}
	if _, reasons := w.try(w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat)); reasons[1] == chain.Early {
		bug.Errorf("an agreement is still early after four windows of blocks")
	}
}
