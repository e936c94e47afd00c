package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestAFeedIsFollowedAndExported(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay)
	term.run(`kestrel feed `+shop+` --csv --follow >followed.csv & until grep -q payment followed.csv; do sleep 0.05; done
		kestrel deposit 2.50 --to `+shop+`; until grep -q deposit followed.csv; do sleep 0.05; done; kill $!; wait $!
		kestrel feed `+shop+` --csv | tee all.csv; cmp all.csv followed.csv; test $(wc -l <all.csv) = 3`,
		"height,time,kind,id,sender,to,amount,received,sent,", shop+",10.00,10.00,0.00,10.00,0.00,,", shop+",2.50,2.50,0.00,0.00,0.00,accepted,")
	term.fail("kestrel feed --follow --after x", "cursor")

	var received []uint64
	watcher, key := client.DialWatcher(term.chain.Watchers[0].API), chain.KeyOf(term.secret("shop.key"))
	for page, err := range client.FollowFeed(term.ctx, watcher, key, "") {
		if client.EndsFeed(err) || term.ctx.Err() != nil {
			t.Fatal(err)
		}
		for _, e := range page.GetEvents() {
			if received = append(received, e.Received); len(received) == 2 {
				term.run("kestrel transfer " + shop + " 0.07")
			}
		}
		if len(received) >= 3 {
			break
		}
	}
	if !slices.Equal(received, []uint64{10_00, 2_50, 7}) {
		t.Errorf("the stream gave %v", received)
	}
}

func TestWithdrawAllIsSafeToRetryAndCanBeMeantAgain(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay)
	fill, all := "kestrel deposit 30 --anew --to "+shop+"; ", "KESTREL_KEY=shop.key; "+inNewBox+"kestrel withdraw all"
	count := func(want string) {
		t.Helper()
		term.run(`test $(kestrel feed --csv ` + shop + ` | grep -c ',withdrawal,') = ` + want)
	}
	term.run(fill + "for i in 1 2 3; do (" + all + " || test $? = 3) & pids=\"${pids:-} $!\"; done; for pid in $pids; do wait $pid; done")
	term.run(all+" --wait", "holds nothing", "recipient's account")
	count("1")
	term.run(fill+all, "$30.00")
	count("2")
	term.run(fill)
	first := anID.FindString(term.run(all + " --reference sweep"))
	term.run(fill+fill+all+" --reference sweep", first)
	count("3")
	term.fail(all+" --watchers=", "watcher")
}

func TestWithdrawAllReportsNoOtherPaymentAsItsOwn(t *testing.T) { // bugs 840 and 1361
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay + "; kestrel deposit 30 --to " + shop)
	all := "kestrel withdraw all --key shop.key --wait --json"
	isNone := func(first string, others ...string) {
		for _, another := range others {
			if said := term.run(all + another); strings.Contains(said, first) || !strings.Contains(said, `{"amount":0}`) {
				t.Errorf("with%s, the empty account says:\n%s", another, said)
			}
		}
	}
	const elsewhere = " --to $(kestrel key show treasury.key)"
	first := anID.FindString(term.run(all + " --reference monday"))
	isNone(first, " --reference tuesday", elsewhere, "")
	term.run(all+" --reference monday", first)

	term.run("kestrel deposit 31 --to " + shop)
	second := anID.FindString(term.run(all))
	isNone(second, " --reference tuesday", elsewhere, " --tag bob")
	term.run(all, second)
}

func TestAnApplicationsEventsAreFollowed(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	var app chain.AppID
	must(t, app.UnmarshalText([]byte(term.run(`kestrel app new tickets.c >/dev/null && kestrel app build tickets.c >/dev/null
		kestrel app deploy tickets.app --cells 0 --json | jq -r .id`))))
	buy := func(tickets int) { term.run(fmt.Sprintf("kestrel call --app %s --limit 20 %d", app, tickets)) }
	buy(3)

	var bought []uint64
	for page, err := range client.FollowEvents(term.ctx, client.DialWatcher(term.chain.Watchers[0].API), app, "") {
		if client.EndsFeed(err) || term.ctx.Err() != nil {
			t.Fatal(err)
		}
		for _, e := range page.GetEvents() {
			if bought = append(bought, e.AppCall.Events[0].Words[1]); len(bought) == 1 {
				buy(5)
			}
		}
		if len(bought) >= 2 {
			break
		}
	}
	if !slices.Equal(bought, []uint64{3, 5}) {
		t.Errorf("the events tell of %v tickets", bought)
	}
}
