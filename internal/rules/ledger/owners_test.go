package ledger_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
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

// reload replaces the ledger by one that is loaded from its snapshot.
func (w *world) reload() {
	snapshot, loaded := w.Snapshot(), w.fresh()
	if err := loaded.Restore(snapshot); err != nil || !bytes.Equal(loaded.Snapshot(), snapshot) {
		w.t.Fatalf("the snapshot does not load: %v", err)
	}
	w.Ledger = loaded
}

// gameAfter is the id of the game that builds on a game's claim with a story's end.
func (w *world) gameAfter(id uint64, s story) uint64 {
	_, claims := w.GameByID(id)
	for _, c := range claims {
		if c.End == s.end {
			return c.Next
		}
	}
	return 0
}

// Bug 2105. The seat named liar is honest here, and has had its playing key stolen.
func TestASeatWithABondAndAFreshKeyCanClaim(t *testing.T) {
	w, truth := newWorld(t, newest()), anyStory('t')
	w.closeOne()
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	w.try(w.entry(liar, anyStory('y').claim(1)))
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
	w.closeOne()
	id := w.Game().Epoch()
	w.expect(chain.OverQuota, liar, anyStory('z').claim(id))
	w.expect(chain.OK, liar, chain.Rekey{Key: playing('n')})
	w.reload()
	w.expect(chain.OK, liar, truth.claim(id))

	w.expect(chain.OK, alice, chain.Pay{To: liar, Amount: 10})
	w.expect(chain.OK, liar, chain.Rekey{Key: playing('m')})
	w.expect(chain.OverQuota, liar, anyStory('z').claim(id))
}

// Bug 2105. The thief has used the seat's one move of a bond into each pending epoch.
func TestAFreshKeysOneBondFollowsEpochsIntoWhichAThiefMovedAnother(t *testing.T) {
	c := newest()
	c.ClaimQuota = 6
	w, truth, lie := newWorld(t, c), anyStory('t'), anyStory('x')
	for range 4 {
		w.closeOne()
	}
	for id, n := uint64(1), 0; n < 4; id, n = w.gameAfter(id, lie), n+1 {
		w.expect(chain.OK, honest, lie.claim(id))
	}
	w.expect(chain.OK, alice, chain.Pay{To: honest, Amount: bond + c.MoveFee})
	w.last(chain.OK, w.entry(honest, chain.Rekey{Key: playing('n')}), w.entry(honest, chain.Stake{Amount: bond}))
	id := uint64(1)
	for range c.ClaimQuota / 2 {
		w.expect(chain.OK, honest, truth.claim(id))
		id = w.gameAfter(id, truth)
	}
	w.expect(chain.OverQuota, honest, truth.claim(id)) // Each repeated move has cost a place.
}

func TestTheOwnersOwnKeyMayTakeTheWholeQuota(t *testing.T) {
	w := newWorld(t, newest())
	w.expect(chain.OK, liar, chain.Rekey{Key: liar})
	w.closeOne()
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	w.expect(chain.OK, liar, anyStory('y').claim(1))
	w.expect(chain.OverQuota, liar, anyStory('z').claim(1))
}

// Bug 2080.
func TestAHoldoutCannotKeepABondStaked(t *testing.T) {
	w := newWorld(t, newest())
	w.closeOne()
	w.holdOut()
	w.expect(chain.Locked, honest, chain.Unstake{Amount: bond})
	w.expect(chain.OK, honest, chain.Unstake{Amount: chain.WholeStake})
	w.expect(chain.Locked, honest, chain.Unstake{Amount: chain.WholeStake}) // A second would be free too.
	w.reload()
	for range 2 * w.Constants().Window {
		if w.holdOut(w.entry(alice, chain.Transfer{To: bob, Amount: 1})); w.balance(honest) > 0 {
			break
		}
	}
	if first, _ := w.Epoch(1); w.balance(honest) != bond || w.Height() != first.ConfirmedAt+w.Constants().UnbondBlocks {
		t.Errorf("the owner has %d after block %d, and block %d confirmed its claim", w.balance(honest), w.Height(), first.ConfirmedAt)
	}
}

func TestAStakeUndoesAResignation(t *testing.T) {
	w, truth := newWorld(t, newest()), anyStory('t')
	w.closeOne()
	w.expect(chain.OK, liar, truth.claim(1))
	w.closeOne()
	w.expect(chain.OK, liar, chain.Unstake{Amount: chain.WholeStake})
	w.expect(chain.Unbonded, liar, truth.claim(w.gameAfter(1, truth)))
	w.expect(chain.OK, alice, chain.Pay{To: liar, Amount: 10})
	w.expect(chain.OK, liar, chain.Stake{Amount: 1})
	w.expect(chain.OK, liar, truth.claim(w.gameAfter(1, truth)))
}

// Bug 2109.
func TestASeatDoesNotOutlastTheReturnOfItsStake(t *testing.T) {
	for _, withLostPlace := range []bool{false, true} {
		c := newest()
		c.UnbondBlocks = 3 * c.Window
		w, truth := newWorld(t, c), anyStory('t')
		if withLostPlace {
			w.closeOne()
			w.last(chain.OK, w.entry(liar, anyStory('x').claim(1)), w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
		}
		seat, _ := w.Seat(liar)
		w.expect(chain.OK, liar, chain.Unstake{Amount: seat.Free})
		for w.balance(liar) == 0 {
			if !w.Seated(liar) {
				t.Fatal("the seat went before the money came")
			}
			w.try()
		}
		if w.Seated(liar) {
			t.Errorf("with %d lost places, the owner has its money, and its seat", seat.Lost)
		}
	}
}

func TestASeatThatGoesWithItsStakeWakesTheDormant(t *testing.T) {
	w := newWorld(t, newest())
	w.closeOne()
	w.miss(liarSeat, w.Constants().DormantTicks+1)
	w.last(chain.OK, w.roll(liarSeat), w.entry(honest, chain.Unstake{Amount: bond}))
	if w.miss(liarSeat, w.Constants().UnbondBlocks); w.Seated(honest) || w.seat(liar).silent > 0 {
		t.Errorf("the leaver is seated: %v; the other's silence is %d", w.Seated(honest), w.seat(liar).silent)
	}
}

// Bugs 2204 and 2013.
func TestAgreementsResumeAfterAnOutageThoughNoBlockIsATick(t *testing.T) {
	outage := func(w *world) {
		w.last(chain.OK, chain.Entry{Move: chain.Roll{Height: w.Height() + 1, Restored: true, Outage: true}})
	}
	restore := func(w *world) {
		w.last(chain.OK, chain.Entry{Move: chain.Roll{Height: w.Height() + 1, Restored: true}})
	}
	names := func(owner, key chain.Key) func(*world) {
		return func(w *world) { w.expect(chain.OK, owner, chain.Rekey{Key: key}) }
	}
	first, second := names(honest, playing(honestSeat)), names(liar, playing(liarSeat))
	stale := func(w *world) {
		e := w.entry(liar, chain.Rekey{Key: playing(liarSeat)})
		e.Conditions = chain.Conditions{SeenHeight: 1, SeenHash: chain.Hash{1}}
		w.last(chain.UnknownBlock, e)
	}
	leaves := func(w *world) {
		for w.expect(chain.OK, liar, chain.Unstake{Amount: 3 * bond}); w.Seated(liar); {
			w.try()
		}
		w.try()
	}
	for name, test := range map[string]struct {
		steps []func(*world)
		want  chain.Reason
	}{
		"all owners vouch":                  {[]func(*world){outage, first, second}, chain.OK},
		"none does":                         {[]func(*world){outage}, chain.Early},
		"one does not":                      {[]func(*world){outage, first}, chain.Early},
		"one did before another outage":     {[]func(*world){outage, first, outage, second}, chain.Early},
		"one signed before the outage":      {[]func(*world){outage, first, stale}, chain.Early},
		"one that did not has left":         {[]func(*world){outage, first, leaves}, chain.Early},
		"the operator says it was restored": {[]func(*world){outage, restore, first, second}, chain.Early},
		"an outage follows a restore":       {[]func(*world){restore, outage, first, second}, chain.Early},
	} {
		t.Run(name, func(t *testing.T) {
			w, truth := newWorld(t, newest()), anyStory('t')
			w.noTicks = true
			w.closeOne()
			for _, step := range test.steps {
				step(w)
				w.reload()
			}
			w.last(test.want, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
		})
	}
}
