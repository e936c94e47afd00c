package validator_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func continuous(c *chain.Constants) {
	c.TraceBits, c.Window = 22, 30
	c.CloseBlocks, c.DormantTicks, c.BlockSteps, c.CarrySteps, c.RecordEpochs, c.PipelineTicks = 2, c.Window, 1<<15, 1<<15, 40, 4
}

// rungs are the three kinds of continuous chain.
var rungs = map[string]func(*chain.Constants){
	"every epoch is recorded": func(c *chain.Constants) { c.RecordEpochs, c.PipelineTicks = 0, 0 },
	"one is pending":          func(c *chain.Constants) { c.PipelineTicks = 0 },
	"many are pending":        func(*chain.Constants) {},
}

type progress struct{ recorded, paid, confirmed, open uint64 }

func (w *world) progress() (p progress) {
	w.Look(func(l *ledger.Ledger) {
		p = progress{l.RecordedEpoch(), l.PaidEpoch(), l.ConfirmedEpoch(), l.OpenEpoch()}
	})
	return p
}

// busyBlock plays a block with a withdrawal in it, which must confirm only the truth.
func (w *world) busyBlock() *chain.Block {
	w.Helper()
	w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
	b := w.block()
	for _, c := range b.Outcome.Confirmations() {
		if c.Span != w.spans[c.Epoch] {
			w.Fatalf("a lie has won epoch %d", c.Epoch)
		}
	}
	return b
}

func (w *world) busyUntil(mostBlocks int, done func(progress) bool) {
	w.Helper()
	for blocks := 0; !done(w.progress()); blocks++ {
		if blocks == mostBlocks {
			w.Fatalf("after %d blocks the ledger stands at %+v", blocks, w.progress())
		}
		w.busyBlock()
	}
}

func (w *world) othersAgree() { w.Echo(w.secrets[1:firstUser]...) }

func (w *world) expectMetrics(p *sparring.Player, lines ...string) {
	w.Helper()
	metrics := w.get(p, "/metrics").Body.String()
	for _, line := range lines {
		if !strings.Contains(metrics, "\nkestrel_validator_"+line+"\n") {
			w.Errorf("the metrics lack %q", line)
		}
	}
}

func TestEveryEpochIsPaidTwoBlocksAfterItsCloseAndLeavesNoFileBehind(t *testing.T) {
	for name, rung := range rungs {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.othersAgree()
				o, dir := w.options()
				p, closedAt := w.start(o), map[uint64]uint64{}
				for w.progress().recorded <= w.genesis.Constants.RecordEpochs+3 {
					b := w.busyBlock()
					if c := b.Outcome.Closed; c != nil {
						closedAt[c.Epoch] = b.Height
					}
					if unpaid := w.progress().paid + 1; closedAt[unpaid] > 0 && b.Height >= closedAt[unpaid]+2 || b.Height > 500 {
						w.Fatalf("epoch %d closed in block %d, and is unpaid after block %d", unpaid, closedAt[unpaid], b.Height)
					}
					w.must(p.Ready())
				}
				w.must(p.Stop())
				if names, _ := cache.Dir(dir).List(); len(names) > 10 {
					w.Errorf("just after a record the disk holds %q", names)
				}
			}, continuous, rung)
		})
	}
}

// The liars claim first, so no game's id but the first is its epoch.
func TestDefendsManyEpochsAtOnceWithOneBondThroughAWipe(t *testing.T) {
	play(t, func(w *world) {
		var p *sparring.Player
		var mostPending, otherIDs uint64
		for height := 0; w.progress().paid < 14; height++ {
			switch height {
			case 4, 28:
				p = w.startAfresh()
			case 24:
				w.must(p.Stop())
			case 200:
				w.Fatalf("the ledger stands at %+v", w.progress())
			}
			b := w.busyBlock()
			for _, e := range b.Entries {
				if id := chain.NameOf(e.Move).Node.Epoch; e.Sender == w.key(0) && e.Move.Kind() == chain.KindProve && id != chain.EpochOf(id) {
					otherIDs++
				}
			}
			if b.Outcome.Closed != nil {
				w.lieInTheNewestGame(chain.Account(firstLiar+w.closed.Epoch%4), 1<<w.genesis.Constants.TraceBits-1)
			}
			mostPending = max(mostPending, w.progress().open-1-w.progress().confirmed)
		}
		if s := p.Status(); mostPending < 7 || otherIDs < 7 || s.Alarm != "" || !s.Ready {
			w.Errorf("%d epochs were pending, and %d proofs were made in games with other ids; its status is %v", mostPending, otherIDs, s)
		}
	}, continuous)
}

// lieInTheNewestGame has a seat claim a false history of the epoch that has just closed, before anyone else can claim.
func (w *world) lieInTheNewestGame(liar chain.Account, at uint64) {
	closed := chain.Close{Start: w.truth.Inputs().Start}
	var played chain.Constants
	w.Look(func(l *ledger.Ledger) {
		played = l.Played()
		for _, d := range l.Disputes() {
			if chain.EpochOf(d.Game.Epoch()) == w.closed.Epoch && d.Game.Root(chain.Span{}).Base == closed.Start.Base() {
				closed.Epoch = d.Game.Epoch()
			}
		}
	})
	if closed.Epoch > 0 {
		l := sparring.NewLiar(w.key(liar), played, closed, w.truth, at)
		w.liars = append(w.liars, l)
		w.Play(w.liars[len(w.liars)-1:])
	}
}

func TestComesBackAfterManyUnrecordedEpochs(t *testing.T) {
	needs.TimeOrCores(t)
	for _, wiped := range []bool{false, true} {
		for _, stop := range []progress{{confirmed: 38}, {paid: 40}, {confirmed: 78}} { // The second has a target, of which no replica has a part.
			t.Run(fmt.Sprintf("wiped %t at %+v", wiped, stop), func(t *testing.T) {
				play(t, func(w *world) {
					w.othersAgree()
					o, dir := w.options()
					p := w.start(o)
					w.busyUntil(300, func(now progress) bool { return now.confirmed >= stop.confirmed && now.paid >= stop.paid })
					w.must(p.Stop())
					if wiped {
						w.must(os.RemoveAll(dir))
					}
					for range 9 {
						w.busyBlock()
					}
					before := w.progress()
					p = w.start(o)
					w.busyUntil(8, func(now progress) bool { return now.paid >= before.open })
					w.busyUntil(20, func(now progress) bool { return now.recorded > before.recorded })
					time.Sleep(time.Minute)
					if s := p.Status(); uint64(s.ReplayedEpochs) != before.confirmed-before.recorded || s.TrustedEpoch > 0 || s.Alarm != "" {
						w.Errorf("it came back at %+v, and its status is %v", before, s)
					}
				}, continuous)
			})
		}
	}
}

func TestADownloadThatHasBegunOutlastsARecord(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		twin := w.startAfresh()
		w.busyUntil(300, func(now progress) bool { return now.paid >= 38 })
		released := make(chan struct{})
		first := parts.IndexOf(w.genesis.Start)
		w.intercept(func(s sparring.Step) {
			if want, ok := s.Message.(seatwire.Want); ok && parts.ID(want) == first {
				<-released
			}
		})
		w.startAfresh()
		w.busyUntil(20, func(now progress) bool { return now.recorded > 0 })
		w.must(twin.Stop())
		close(released)
		w.busyUntil(20, func(now progress) bool { return now.paid >= 46 })
		if wanted := slices.Compact(w.wanted(parts.OfIndex)); !slices.Equal(wanted, []parts.ID{first}) {
			w.Errorf("it asked for the states %v", wanted)
		}
	}, continuous)
}

func TestEndorsesNothingWhileTheGuestHasMadeMoney(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, guesttest.Minting(), continuous)
		w.othersAgree()
		p := w.startAfresh()
		confirmsIn := func(deposit uint64) (blocks uint64) {
			w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: deposit})
			for open := w.progress().open; w.progress().confirmed < open; blocks++ {
				w.block()
			}
			return blocks
		}
		if blocks := confirmsIn(1); blocks < w.genesis.Constants.Window {
			w.Errorf("an epoch that made money was confirmed in %d blocks", blocks)
		}
		w.expectMetrics(p, "uncovered_cents 99")
		w.must(p.Stop())
		p = w.startAfresh()
		if blocks := confirmsIn(100); blocks < w.genesis.Constants.Window {
			w.Errorf("after a wipe, an epoch was confirmed in %d blocks while the escrow was still short", blocks)
		}
		if blocks := confirmsIn(1000); blocks > 4 {
			w.Errorf("once the escrow covered Kestrel, an epoch took %d blocks", blocks)
		}
		w.expectMetrics(p, "uncovered_cents 0")
	})
}

// The next epoch overwrites a false record, so every later end is then the true one.
func TestFindsALieAmongEpochsWhoseEndsItHadNoNeedOf(t *testing.T) {
	for name, address := range map[string]uint64{"a record": abi.Outbox + 8, "a balance": abi.Balances} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				for epoch := uint64(1); epoch <= 5; epoch++ {
					w.busyBlock()
					for w.progress().open == epoch {
						w.block()
					}
					var h strategy.History = w.truth
					if c := w.genesis.Constants; epoch == 2 {
						w.state.Write(address, []byte{9})
						h = overlay.Leaf(h, c.TraceBits, 1<<c.TraceBits-1, chain.Span(w.state.Root()))
					}
					w.offer(firstLiar, strategy.Claim(w.genesis.Constants, epoch, h))
					w.decide()
					w.payAsAStranger()
					w.block()
				}
				w.expectAlarm(w.startAfresh(), "epoch 2 ", "after its start")
			}, continuous)
		})
	}
}

func TestCountsTheBlocksInWhichItMayHaveBeenSilent(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		w.busyBlock()
		w.expectMetrics(p, "silent_ticks 0")
		w.intercept(func(sparring.Step) { <-w.over })
		time.Sleep(120 * w.timing.Block)
		w.expectMetrics(p, "silent_ticks 120")
	}, continuous)
}
