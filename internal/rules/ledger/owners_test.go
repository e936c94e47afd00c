package ledger_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func newest() chain.Constants {
	c := early()
	c.Rules, c.RecordEpochs, c.PipelineTicks = chain.DefaultRules, 64, 4
	if c.Voting() {
		c.VoteTicks = grace
	}
	return c
}

// lastAgreeing is newest in the last edition that has rolls of absent seats, and agreements.
func lastAgreeing() chain.Constants {
	c := newest()
	c.Rules, c.VoteTicks = chain.ProgressRules, 0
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
	w, truth := newWorld(t, lastAgreeing()), anyStory('t')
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

// Bugs 2105 and 2421. The thief has used the seat's one move of a bond into each pending epoch.
func TestAFreshKeysOneBondFollowsEpochsIntoWhichAThiefMovedAnother(t *testing.T) {
	const epochs = 4
	for _, bonds := range []uint64{1, epochs} {
		c := newest()
		c.ClaimQuota = 4
		w := newWorld(t, c)
		follow := func(s story) {
			for id, n := uint64(1), 0; n < epochs; id, n = w.gameAfter(id, s), n+1 {
				w.expect(chain.OK, honest, s.claim(id))
				w.reload()
			}
		}
		for range epochs {
			w.closeOne()
		}
		follow(anyStory('x'))
		w.expect(chain.OK, alice, chain.Pay{To: honest, Amount: bonds*bond + c.MoveFee})
		w.last(chain.OK, w.entry(honest, chain.Rekey{Key: playing('n')}), w.entry(honest, chain.Stake{Amount: bonds * bond}))
		follow(anyStory('t'))
		w.expect(chain.OverQuota, honest, anyStory('y').claim(w.gameAfter(1, anyStory('t')))) // The repeated moves have cost a place.
	}
}

// richWorld has the reference's quota, a pending epoch, and an honest seat with a bond for each place and one more.
func richWorld(t *testing.T) *world {
	c := newest()
	c.ClaimQuota, c.Bond = 16, bond/10
	w := newWorld(t, c)
	w.noTicks = true
	w.expect(chain.OK, alice, chain.Pay{To: honest, Amount: c.ClaimQuota*c.Bond + 10*c.MoveFee})
	w.expect(chain.OK, honest, chain.Stake{Amount: c.ClaimQuota * c.Bond})
	w.closeOne()
	return w
}

// steal makes as many false claims as the honest seat's playing key may, and counts them.
func (w *world) steal() (lies int) {
	for ; ; lies++ {
		seat, _ := w.Seat(honest)
		if _, reasons := w.try(w.entry(honest, anyStory('A'+byte(seat.Claims)).claim(1))); reasons[0] != chain.OK {
			return lies
		}
	}
}

// Bug 2422.
func TestNamingTheSameKeyAgainGivesItNoMorePlaces(t *testing.T) {
	w := richWorld(t)
	first := w.steal()
	w.expect(chain.OK, honest, chain.Rekey{Key: playing(honestSeat)})
	if more := w.steal(); first != 8 || more != 0 {
		t.Errorf("the key made %d claims, and then %d", first, more)
	}
}

// claimAfter has so many of the honest seat's keys stolen in a row, and then tries the true claim with the next.
func claimAfter(t *testing.T, thefts byte) chain.Reason {
	w := richWorld(t)
	for n := range thefts {
		w.steal()
		w.expect(chain.OK, honest, chain.Rekey{Key: playing(chain.Account('a' + n))})
	}
	_, reasons := w.try(w.entry(honest, anyStory('t').claim(1)))
	return reasons[0]
}

// Bug 2105.
func TestASeatCanClaimAfterThreeTheftsInOneWait(t *testing.T) {
	if reason := claimAfter(t, 3); reason != chain.OK {
		t.Errorf("the true claim is refused as %v", reason)
	}
}

func TestASeatCanClaimAfterFourTheftsInOneWait(t *testing.T) {
	bug := known.Bug(t, 2105)
	if reason := claimAfter(t, 4); reason != chain.OK {
		bug.Errorf("the true claim is refused as %v", reason)
	}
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
		c := lastAgreeing()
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
	w := newWorld(t, lastAgreeing())
	w.closeOne()
	w.miss(liarSeat, w.Constants().DormantTicks+1)
	w.last(chain.OK, w.roll(liarSeat), w.entry(honest, chain.Unstake{Amount: bond}))
	if w.miss(liarSeat, w.Constants().UnbondBlocks); w.Seated(honest) || w.seat(liar).silent > 0 {
		t.Errorf("the leaver is seated: %v; the other's silence is %d", w.Seated(honest), w.seat(liar).silent)
	}
}
