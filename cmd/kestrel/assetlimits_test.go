package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestALimitOfZeroBuysNoRoom(t *testing.T) { // bug 5028
	needs.Program(t, appbuild.Compiler)
	term := startWithAssets(t)
	app := term.deployChanger()
	for _, buying := range []string{"app deploy change.app --cells 9", "app room " + app + " 5000", "call --app " + app + " --cells 5 1 0"} {
		term.fail("kestrel "+buying+" --max-room-fee 0", "--max-room-fee allows $0.00")
	}
	term.run("kestrel call --app "+app+" --limit 1 100 0 --max-room-fee 0", "accepted") // It needs none.
}

func TestAFastExitCostsAtMostAHundredthHoweverFewItsUnits(t *testing.T) { // bug 5029
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		p.Capital = 100_000_00
	})
	term.fail("kestrel withdraw 2 --asset JPY --fast", "would keep 1 JPY, and the limit is 0 JPY")
	term.run("kestrel withdraw 2 --asset JPY --fast --max-cost 1", "1 JPY has arrived")
}

func TestWhatAnAddressGetsFromItsOwnCallIsNoCreditInAnyAsset(t *testing.T) { // bug 5027
	needs.Program(t, appbuild.Compiler)
	term := startWithAssets(t)
	call, ann := "kestrel call --app "+term.deployChanger(), term.newKey("ann")
	term.run(call+" --asset JPY --limit 900 900 0; "+call+" --limit 9 900 0", "accepted")
	term.run("kestrel pay " + ann + " 5; kestrel transfer " + ann + " 3 --asset EUR")
	term.run(call+" --key ann.key --asset EUR --limit 1 --payee-asset JPY 100 320", "accepted")
	term.run(call+" --key ann.key --asset EUR --limit 1 100 110", "accepted")
	term.run(call+" --payee "+ann+" --payee-asset JPY 0 7", "accepted") // That is another's call.

	key, watcher := chain.KeyOf(term.secret("ann.key")), client.DialWatcher(term.run("echo ${KESTREL_WATCHERS%%,*}"))
	defer watcher.Close()
	for asset, want := range map[string][2]uint64{"JPY": {327, 7}, "": {6_10, 5_00}} {
		for _, request := range []*api.FeedRequest{{}, {Limit: 1}, {NewestFirst: true}} {
			var got [2]uint64
			request.Key, request.Asset = ann, asset
			for more := true; more; {
				page, err := watcher.Feed(term.ctx, request)
				must(t, err)
				for _, e := range page.Events {
					got[0], got[1] = got[0]+e.ReceivedValue().Units, got[1]+e.CreditValue(key).Units
				}
				request.Cursor, more = page.Cursor, page.More
			}
			if got != want {
				t.Errorf("by %v she has received and is credited with %v, and not %v", request, got, want)
			}
		}
	}
}

func TestANamedPaymentIsNotMadeInTheAssetThatARestoreGaveItsSymbol(t *testing.T) { // bug 5017
	term := startWithAssets(t)
	list := func(decimals string) string {
		return "kestrel asset propose g" + decimals + ".json --list GBP:" + decimals + " --issuer $(kestrel key show $KESTREL_KEY); " +
			"kestrel asset sign g" + decimals + ".json --key authority.key; kestrel asset announce g" + decimals + ".json; " +
			"until kestrel asset mint 900 --asset GBP --reference supply" + decimals + "; do sleep 0.1; done"
	}
	pay := "kestrel pay " + term.newKey("ann") + " 5 --reference invoice --asset "
	restore := term.backUp()
	term.run(list("2") + "; " + pay + "GBP")
	restore()
	term.run(list("0"))
	term.fail(pay+"GBP", "no longer lists", "by its id")
	term.run(pay+"$(kestrel asset show GBP --json | jq -r .denomination.id)", "Saved in block")
}
