package validator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// With a seat it hears of the winner from a head, and with none, or much later, from an epoch result (bugs 2002 and 2425).
func TestARestartedValidatorReportsTheFalseHistoryThatBurntItsBond(t *testing.T) {
	for name, test := range map[string]struct {
		seated bool
		later  int
	}{"it has lost its seat": {}, "it has another bond": {seated: true}, "no head names the winner": {true, chain.MaxUnpaid}} {
		seated := test.seated
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				c := w.genesis.Constants
				if seated {
					w.offer(0, chain.Stake{Amount: c.Bond})
				}
				o, dir := w.options()
				p := w.start(o)
				w.closeEpoch()
				w.blockHoldsTheClaim()
				w.must(p.Stop())

				lie := overlay.Leaf(w.truth, bits, 0, trace.Effect{PC: 4}.Leaf())
				claim := strategy.Claim(c, 1, lie)
				root := chain.Node{Epoch: 1, Height: bits, Base: w.closed.Start.Base(), Span: claim.Span}
				w.offer(firstLiar, claim)
				w.offer(firstLiar, strategy.Answer(c, strategy.Path(c, root, lie, 0)[0], lie))
				for range 2 * c.Window {
					_, err := w.Commit()
					w.must(err)
				}
				w.Look(func(l *ledger.Ledger) {
					if e, _ := l.Epoch(1); e.Span != claim.Span || l.Seated(w.key(0)) != seated {
						w.Fatalf("the epoch is %+v", e)
					}
				})
				if test.later > 0 {
					w.state = w.truth.End()
					w.payAsAStranger()
					w.Supply(w.state)
					w.block()
					w.passEpochs(test.later)
				}
				p = w.start(o)
				w.expectAlarm(p, "a false history has won epoch 1,", "after the restart")
				w.must(p.Stop())
				w.must(os.Remove(filepath.Join(dir, "alarm")))
				w.expectAlarm(w.start(o), "", "after the operator has cleared it")
			}, func(c *chain.Constants) { c.Bond = 100 })
		})
	}
}

// Bug 2002.
func TestAValidatorReportsAFalseHistoryOfAnEpochThatItMissed(t *testing.T) {
	for name, constants := range map[string]func(*chain.Constants){"hourly": func(*chain.Constants) {}, "continuous": continuous} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.confirmUnopposed(w.closeBusyEpoch())
				o, dir := w.options()
				p := w.start(o)
				w.expectAlarm(p, "a false history has won epoch 1,", "after its start")
				w.must(p.Stop())
				w.must(os.Remove(filepath.Join(dir, "alarm")))
				w.expectAlarm(w.start(o), "", "after the operator has cleared it")
			}, constants)
		})
	}
}

func TestAValidatorReportsAMissedFalseHistoryThatNoHeadNamesAnyMore(t *testing.T) {
	bug := known.Bug(t, 2002)
	play(t, func(w *world) {
		end := w.closeBusyEpoch()
		w.confirmUnopposed(end)
		w.state = end
		w.Supply(end)
		w.block()
		w.passEpochs(chain.MaxUnpaid)
		p := w.startAfresh()
		if time.Sleep(time.Minute); p.Status().Vouches {
			w.Errorf("it says %v", p.Status())
		} else if p.Status().Alarm == "" {
			bug.Errorf("it says %v", p.Status())
		}
	})
}
