package golden

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestGoldenDefaultChainIsReproduced(t *testing.T) {
	forEach(t, []Release{Default}, func(t *testing.T, s Stored) {
		l, kinds, sales, _ := replay(t, s)
		for _, kind := range []chain.Kind{
			chain.KindTally, chain.KindSettlement, chain.KindAppendix, chain.KindOutage, chain.KindResume, chain.KindRelist, chain.KindRoll,
			chain.KindListAsset, chain.KindMint, chain.KindBurn, chain.KindDeploy, chain.KindRoom, chain.KindCall, chain.KindAmend,
		} {
			if !kinds[kind] {
				t.Errorf("the chain has no %s", kind)
			}
		}
		if sales == 0 || l.Game() == nil {
			t.Errorf("the chain has %d sales, and ends in a game: %t", sales, l.Game() != nil)
		}
	})
}

func TestGoldenDefaultChainFinishesItsDisputeAndPaysNothingAgain(t *testing.T) {
	needs.Time(t)
	forEach(t, []Release{Default}, func(t *testing.T, s Stored) {
		r := open(t, s, program(t))
		r.startAll()
		must(t, r.AwaitReady(r.ctx, r.Daemons()))
		r.expectAnswers("replica", r.Replicas[0], r.Replicas[3])
		r.expectAnswers("watcher", r.Watchers[0], r.Providers[0])

		// Each of these repeats a stored command, and must pay nothing.
		named, app := r.Named.String(), r.App.String()
		r.rerunStopped()
		r.expectTypeScriptPaidOnce()
		r.run("withdraw", "70", "--to", named, "--reference", "row-17", "--tag", "customer-17")
		r.run("withdraw", "25", "--asset", "EUR", "--to", named, "--reference", "euros")
		r.run("payout", "user/rows.csv")
		r.run("payout", "user/euros.csv", "--asset", "EUR")
		r.run("call", "--app", app, "--limit", "6", "3", "--reference", "tickets")
		if sold := r.run("read", "--app", app, "0"); sold != r.Word {
			t.Errorf("the application had sold %s tickets, and has now sold %s", r.Word, sold)
		}

		r.run("amend", "announce", "pending.json", "--wait")
		r.await("the new terms", func() bool {
			r.depositACent()
			return r.status().Constants.MoveFee == 2
		})
		r.run("withdraw", "5", "--to", named, "--wait")
		r.expectWon(r.Epoch)
		r.expectBalances(map[chain.Key]uint64{r.Disputed: 41_00, r.Stopped: 61_00, r.Named: 76_00, r.Payroll: 24_00})
		for key, want := range map[chain.Key]string{r.Named: "25.00 EUR", r.Payroll: "7.00 EUR"} {
			if said := r.run("balance", key.String(), "--asset", "EUR"); !strings.Contains(said, " "+want) {
				t.Errorf("it should hold %s:\n%s", want, said)
			}
		}
		for i := range r.Replicas {
			r.awaitWhole(i, 0)
		}
		r.expectBackupOpens()
	})
}
