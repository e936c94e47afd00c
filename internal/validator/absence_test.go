package validator_test

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// pause keeps every validator from hearing anything.
func (w *world) pause() (resume func()) {
	resumed := make(chan struct{})
	w.intercept(func(sparring.Step) {
		select {
		case <-resumed:
		case <-w.over:
		}
	})
	return func() { close(resumed) }
}

// afterEachAbsence looks at a running validator, and again after a pause, a restart and the loss of its disk.
func (w *world) afterEachAbsence(p *sparring.Player, o validator.Options, dir string, look func(p *sparring.Player, when string)) *sparring.Player {
	for _, when := range []string{"as it runs", "after a pause", "after a restart", "after a wipe"} {
		switch when {
		case "after a pause":
			resume := w.pause()
			w.blocks(3)
			resume()
		case "after a restart":
			w.must(p.Stop())
			p = w.start(o)
		case "after a wipe":
			w.must(p.Stop())
			w.must(os.RemoveAll(dir))
			p = w.start(o)
		}
		time.Sleep(time.Minute)
		look(p, when)
	}
	return p
}

// closeBusyEpoch returns the true end of an epoch with one withdrawal.
func (w *world) closeBusyEpoch() *machine.State {
	open := w.progress().open
	for w.busyBlock(); w.progress().open == open; {
		w.block()
	}
	return w.state
}

// confirmUnopposed has a liar claim an end for the oldest pending epoch, and pay its page.
func (w *world) confirmUnopposed(end *machine.State) {
	var id uint64
	w.Look(func(l *ledger.Ledger) { id = l.Game().Epoch() })
	w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, id, end.Root()))
	if c := w.decide(); c.Claimant != w.key(firstLiar) {
		w.Fatalf("the liar's claim has lost to %+v", c)
	}
	page, path := end.Page(0)
	w.offer(firstLiar, chain.PayPage{Epoch: chain.EpochOf(id), Page: &page, Path: path})
	w.block()
}

// The next epoch overwrites a false record, so the thief's later ends are the validator's own (bug 2002).
func TestALieThatWinsDuringAPauseRaisesTheAlarmWhateverFollowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		steals, recorded bool
		alarm            string
	}{
		"a theft":                {true, false, "epoch 1 ends in"},
		"a theft, then a record": {true, true, "epoch 1 ends in"},
		"only a false history":   {false, false, "a false history has won epoch 1,"},
		"the same, and a record": {false, true, "a false history has won epoch 1,"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				// With no bond it executes every epoch, but cannot stand in the thief's way.
				w.offer(0, chain.Unstake{Amount: 100})
				o, _ := w.options()
				p := w.start(o)
				ends := []*machine.State{w.closeBusyEpoch()}
				if c.recorded {
					ends = append(ends, w.closeBusyEpoch())
					w.offer(firstUser, chain.Call{Allowance: 600_000})
					ends = append(ends, w.closeBusyEpoch())
					w.offer(firstUser, chain.Call{Allowance: 600_000}) // The two have enough steps to call for a record.
				}
				ends = append(ends, w.closeBusyEpoch())
				time.Sleep(time.Minute)
				resume := w.pause()
				time.Sleep(time.Minute)
				w.offer(0, chain.Stake{Amount: 100})
				if c.steals {
					ends[0] = ends[0].Clone()
					ends[0].Write(abi.Outbox+8, []byte{9})
				}
				for _, end := range ends {
					w.confirmUnopposed(end)
				}
				if c.recorded {
					w.Supply(w.state)
					if w.blocks(2); w.progress().recorded != 4 {
						w.Fatalf("the ledger stands at %+v", w.progress())
					}
				}
				resume()
				time.Sleep(time.Minute)
				w.expectAlarm(p, c.alarm, "after the pause")
				w.must(p.Stop())
				w.expectAlarm(w.start(o), c.alarm, "after a restart")
			}, continuous, func(k *chain.Constants) { k.BlockSteps, k.CarrySteps = 1_000_000, 1_000_000 })
		})
	}
}

// On a long chain a check that began again after each pause might never end (bug 2002).
func TestACheckGoesOnFromWhereItWasThoughMoreEpochsAreMissed(t *testing.T) {
	play(t, func(w *world) {
		w.recordEpochs(3, 0)
		var deaf atomic.Bool
		released, heard := make(chan struct{}), make(chan struct{})
		w.intercept(func(s sparring.Step) {
			if want, ok := s.Message.(seatwire.Want); ok && want.Kind == parts.OfInbox && want.Epoch == 2 {
				<-released
			} else if deaf.Load() && s.Purpose != seatwire.Fetch {
				<-heard
			}
		})
		p := w.startAfresh()
		time.Sleep(10 * time.Second)
		ofTheFirst := func() int {
			return len(slices.DeleteFunc(w.wanted(parts.OfInbox), func(id parts.ID) bool { return id.Epoch != 1 }))
		}
		before, checking := ofTheFirst(), p.Status().Checking
		deaf.Store(true)
		w.passEpochs(2)
		w.block()
		close(heard)
		time.Sleep(time.Minute)
		close(released)
		time.Sleep(2 * time.Minute)
		w.expectTrusted(p, 0, "in the end")
		if !checking || p.Status().Checking { // Bug 2501.
			w.Errorf("that it said it was checking is %t, and it now says %v", checking, p.Status())
		}
		if after := ofTheFirst(); before == 0 || after != before {
			w.Errorf("it had asked for %d parts of the first epoch, and has now asked for %d", before, after)
		}
	})
}

// Bug 2001.
func TestNoAbsenceMakesItForgetThatTheEscrowIsShort(t *testing.T) {
	program := guesttest.Faulty(t, abi.RefundContract)
	synctest.Test(t, func(t *testing.T) {
		const made = 17_000_000 // The escrow holds 16,000,000.
		w := newWorldOf(t, program, continuous)
		w.othersAgree()
		o, dir := w.options()
		p := w.start(o)
		w.offer(firstUser, guesttest.Mint.Call(made, 0))
		for range abi.PageRecords { // The first page is paid, and the second cannot be.
			w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
		}
		w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: made})
		w.decide()
		w.blocks(3)
		w.afterEachAbsence(p, o, dir, func(p *sparring.Player, when string) {
			w.expectMetrics(p, "uncovered_cents 1.7e+07")
			open, blocks := w.progress().open, uint64(0)
			for w.busyBlock(); w.progress().confirmed < open; blocks++ {
				w.block()
			}
			if blocks < w.genesis.Constants.Window {
				w.Errorf("%s, an epoch was confirmed in %d blocks", when, blocks)
			}
		})
	})
}

// Bug 2006.
func TestASeatWithNoBondIsUnreadyUntilItIsToppedUp(t *testing.T) {
	for name, loseBond := range map[string]func(*world){
		"its owner unbonds a part": func(w *world) {
			w.offer(0, chain.Unstake{Amount: 100})
			w.block()
		},
		"an amendment raises the bond": func(w *world) {
			w.amend(func(c *chain.Constants) { c.Bond += 100 }, guest.ELF())
			w.busyUntil(200, func(progress) (inForce bool) {
				w.Look(func(l *ledger.Ledger) { inForce = l.Amended().InForce.Since > 0 })
				return inForce
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				o, dir := w.options()
				p := w.start(o)
				loseBond(w)
				p = w.afterEachAbsence(p, o, dir, func(p *sparring.Player, when string) {
					if err := p.Ready(); err == nil || !strings.Contains(err.Error(), "kestrel bond with the amount that the stake lacks, or kestrel bond 0.01") {
						w.Errorf("%s, it says %v", when, err)
					}
					w.expectMetrics(p, "ready 0", "defending 0", "stake_short 1", "seatless 0")
				})
				w.offer(0, chain.Stake{Amount: 100})
				w.blocks(2)
				w.expectMetrics(p, "ready 1", "defending 1", "stake_short 0")
			}, continuous, func(c *chain.Constants) { c.UnbondBlocks = 4 })
		})
	}
}

// Bug 2001.
func TestADepositInTheOpenEpochHidesNoShortfall(t *testing.T) {
	program := guesttest.Faulty(t, abi.RefundContract)
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, program, continuous)
		w.othersAgree()
		p := w.startAfresh()
		w.offer(firstUser, guesttest.Mint.Call(50, 0))
		w.closeBusyEpoch()
		for range 10 {
			w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1000})
			w.block()
			w.expectMetrics(p, "uncovered_cents 50")
		}
		if now := w.progress(); now.confirmed > 0 {
			w.Errorf("the ledger stands at %+v", now)
		}
	})
}

// Bug 2172.
func TestATrueAlarmOutlastsNewKeysForEveryReplica(t *testing.T) {
	for _, later := range []int{0, 6} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.recordEpochs(1, 1)
			o, _ := w.options()
			p := w.start(o)
			w.expectAlarm(p, "epoch 1 ", "at first")
			w.must(p.Stop())
			w.passEpochs(later)
			synctest.Wait() // The old connections still read the credentials as they end.
			for place := range uint8(5) {
				_, err := w.Rekey(1 + place)
				w.must(err)
			}
			w.intercept(func(s sparring.Step) { // No check can find the lie again.
				if want, ok := s.Message.(seatwire.Want); ok && want.Kind == parts.OfInbox && want.Epoch == 1 {
					<-w.over
				}
			})
			for range 2 {
				p = w.start(o)
				w.expectAlarm(p, "epoch 1 ", "with the new keys")
				w.must(p.Stop())
			}
		})
	}
}
