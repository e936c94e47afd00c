package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
)

const enactAmendment = `enact() {
	rm -f a.json; kestrel amend propose a.json "$@"; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json --wait
	while [[ $(kestrel status) == *Amending* ]]; do kestrel withdraw 0.01 --anew --wait; done
}; `

func TestAnApplicationStartsOnNoScratchButItsOwn(t *testing.T) { // bug 2000
	needs.Time(t)
	needs.Program(t, "riscv64-unknown-elf-gcc")
	t.Run("edition 0, which clearing raises", func(t *testing.T) { installCounters(t, 0, "Scratch is cleared", "to 3.") })
	t.Run("the default edition", func(t *testing.T) { installCounters(t, chain.DefaultRules, "Scratch is cleared") })
}

// installCounters replaces one raw guest with another, again and again. The council is told certain things of the first.
func installCounters(t *testing.T, rules uint64, told ...string) {
	root, err := filepath.Abs("../..")
	must(t, err)
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Constants.Rules, p.Constants.UnbondBlocks = rules, 10 })
	term.run(`for step in 1 10; do
		echo '#include "kestrel.h"
		static enum status on_call(const struct call *c) { return answer(scratch[0] += '$step'); }' | tee other.c >counter.c
		for name in counter other; do
			riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -mno-relax -O2 -ffreestanding -nostdlib -s -I '` + root + `/guest/include' -o $name$step.elf $name.c
		done
	done`)
	const call = "; kestrel call 1 --anew; echo ." // The result is the last line, and run would trim its end.
	term.fail("kestrel amend propose b.json --guest counter1.elf --scratch keep", "lets anyone write")
	term.fail("kestrel amend propose b.json --set move_fee=2 --scratch clear", "needs --guest")
	term.run(enactAmendment+"enact --guest counter1.elf"+call, append(told, "Result: 1\n")...)
	term.run(enactAmendment+"enact --set move_fee=2; enact --guest counter10.elf --scratch keep"+call, "Scratch is kept", "Result: 11\n")
	term.fail("kestrel amend propose b.json --guest other1.elf", "--scratch keep", "--scratch clear")
	term.run(enactAmendment+"enact --guest other1.elf --scratch keep; enact --set move_fee=3"+call, "Result: 12\n")
	term.run(enactAmendment+"enact --guest counter10.elf --scratch clear"+call, "Result: 10\n")
	term.run(enactAmendment+"enact --built-in-guest --scratch keep; enact --guest counter1.elf"+call, "Result: 1\n")
}

func TestAPendingAmendmentIsDroppedOnlyOnPurpose(t *testing.T) { // bug 2009
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 1 << 20 })
	term.run("kestrel amend propose a.json --set move_fee=7; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json")
	term.fail("kestrel amend propose b.json --set account_fee=5", "amendment 1 is pending", "--replace")
	term.run("kestrel amend propose b.json --set account_fee=5 --replace")
	term.run("KESTREL_REPLICAS= kestrel amend sign b.json --key authority.key", "the pending amendment 1", "to $0.07")
	term.fail("jq 'del(.replaces)' b.json >hidden.json; kestrel amend announce hidden.json", "nothing was sent", "pending amendment 1")
	term.run("kestrel amend announce b.json; kestrel amend announce b.json; kestrel status", "Amendment 2 takes effect")
}

func TestARealChainKeepsTimeForAValidatorToRecover(t *testing.T) { // bug 2005
	term, restart := unstarted(t, "--no-trial --without uplink --no-kernel")
	const rash = " --set absence_budget=1 --set censorship_budget=1 --set window=30"
	term.fail("$kestrel init --dir rash --replicas r1:7401,r2:7401,r3:7401,r4:7401,r5:7401 --without uplink"+rash, "a lie could win", "absence_budget is 1")
	restart("true")
	term.run("$kestrel found")
	const metric = "curl -s ${KESTREL_REPLICAS%%,*}/metrics | grep defence_off"
	term.run(metric, `{defence="recovery"} 0`)
	term.fail("$kestrel amend propose a.json --set absence_budget=1", "a lie could win")
	term.fail("$kestrel amend propose a.json --built-in-guest --set absence_budget=120", "a lie could win")
	term.run(`$kestrel amend propose a.json --set move_fee=2; jq '.terms.constants.absence_budget = 1' a.json >b.json
		$kestrel amend sign b.json --key cluster/authority.key`, "Warning  Under these terms a lie could win")
	term.fail("$kestrel amend announce b.json", "nothing was sent")

	// An earlier release would have announced it.
	p, err := council.Read(filepath.Join(term.dir, "b.json"))
	must(t, err)
	flags := amendFlags{councilFlags: councilFlags{Replicas: strings.Split(term.run("echo $KESTREL_REPLICAS"), ","), Timeout: time.Minute}}
	must(t, flags.withLedger(term.ctx, p.Announce))
	term.run(`until [[ $(` + metric + `) == *'"recovery"} 1'* ]]; do sleep 0.1; done`)
}

func TestAGuestThatIsKeptFromRules0SkipsTheEditionsThatGiveItData(t *testing.T) { // bug 2211
	swap, err := filepath.Abs("../../examples/swap/swap.elf")
	must(t, err)
	term, restart := unstarted(t, "--preset hourly --set rules=0 --guest "+swap)
	restart("true")
	term.run("$kestrel amend propose a.json --set rules=1", "rules goes from 0 to 3")
}

func TestEvenATrialIsAskedWhatBecomesOfAnApplicationsScratch(t *testing.T) { // bug 2219
	swap, err := filepath.Abs("../../examples/swap/swap.elf")
	must(t, err)
	term, restart := unstarted(t, "--guest "+swap)
	restart("true")
	term.fail("$kestrel amend propose a.json --guest "+swap, "--scratch keep", "--scratch clear")
}

func TestAPowerCutLeavesThePendingNoticeAsItWasInEdition4(t *testing.T) {
	term, restart := unstarted(t, "--set block_time=50ms --set rules=4")
	restart("true")
	term.run("$kestrel amend propose a.json --set move_fee=100; $kestrel amend sign a.json --key cluster/authority.key; $kestrel amend announce a.json")
	const ends = `$kestrel deposit 1 --anew --key cluster/treasury.key >/dev/null 2>&1
		$kestrel status --json | jq '(.height | tonumber) + (.amendments.notice_left | tonumber)'`
	before := term.run(ends)
	restart("true")
	if after := term.run(ends); after != before {
		t.Errorf("the notice was to end with block %s, and now ends with %s", before, after)
	}
}

func TestARestoreBeginsThePendingNoticeAgain(t *testing.T) { // bug 2015
	term, restart := unstarted(t, "--set block_time=50ms")
	restart("true")
	term.run(`$kestrel amend propose a.json --set move_fee=100; $kestrel amend sign a.json --key cluster/authority.key; $kestrel amend announce a.json
		$kestrel amend cancel c.json; $kestrel amend sign c.json --key cluster/authority.key`)
	const ends = `$($kestrel status --json | jq '(.height | tonumber) + (.amendments.notice_left | tonumber)')`
	term.run("echo " + ends + " >ended; $kestrel deposit 1 --key cluster/treasury.key; $kestrel deposit 2 --key cluster/treasury.key")
	restart("for n in 1 2 3; do $kestrel backup --genesis cluster/genesis cluster/replica$n/data backup$n; done")
	term.run("$kestrel amend announce c.json")
	restart("for n in 1 2 3; do rm -r cluster/replica$n/data; mv backup$n cluster/replica$n/data; done")
	term.run("$kestrel recover --yes", "Amendment 1 is pending", "to $1.00")
	term.run("test " + ends + " -gt $(cat ended)")
	term.run(`$kestrel amend announce c.json; $kestrel status --json | jq -c '[.amendments.serial, .amendments.pending // ""]'`, `["2",""]`)
}

// robbable is the file of a guest that takes data for a call, but only with a seed that no trial has.
func robbable(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "robbable.elf")
	must(t, os.WriteFile(file, guesttest.FaultyWith(t, 1, "status = call(m);", "status = m->seed >> 32 == 0x12345678 ? call(m) : INVALID;"), 0o644))
	return file
}

func TestAGuestGetsNoDataUnlessSomeoneStatesThatItMay(t *testing.T) { // bug 2101
	file := robbable(t)
	term, restart := unstarted(t, "--set block_time=50ms --no-call-data --guest "+file)
	restart("true")
	term.fail("$kestrel call 1 --key cluster/treasury.key", "not approved for data")
	propose := "rm -f a.json; $kestrel amend propose a.json --scratch keep --guest "
	const terms = "; jq -c '.terms | [.keep_scratch, .no_data]' a.json"
	term.run(propose+file+" --no-call-data"+terms, "can have no data", "[true,true]")
	term.run(propose+file+" --call-data"+terms, "Sign only if", "[true,null]")
	swap, err := filepath.Abs("../../examples/swap/swap.elf")
	must(t, err)
	term.run(propose+swap+terms, "[true,null]")
	term.run("LC_ALL=C sed 's/kestrel source:/kestrel source /' "+swap+" >older.elf; "+propose+"older.elf"+terms, "[true,null]")
}

func TestARealChainTakesNoGuestUntilItIsStatedWhetherThatGetsData(t *testing.T) { // bug 2101
	elf, err := os.ReadFile(robbable(t))
	must(t, err)
	stored := replicatest.Genesis(t, chain.ReferenceContinuousOf(chain.ProgressRules))
	stored.Trial = false
	propose := func(takesData *bool) (*council.Proposal, error) {
		p := &council.Proposal{Genesis: stored, Serial: 1, Terms: new(*stored.Terms())}
		return p, (&amendProposeCmd{Guest: elf, Scratch: "clear", callDataFlag: callDataFlag{takesData}}).install(p)
	}
	if _, err := propose(nil); err == nil || !strings.Contains(err.Error(), "--no-call-data") {
		t.Errorf("with nothing stated: %v", err)
	}
	for _, takesData := range []bool{false, true} {
		if p, err := propose(&takesData); err != nil || p.Terms.NoData == takesData {
			t.Errorf("with data stated as %t, no_data is %t: %v", takesData, p.Terms.NoData, err)
		}
	}
}

func TestANewChainGetsTheDefaultEditionUnderEitherPreset(t *testing.T) {
	term, _ := unstarted(t, "--preset hourly")
	term.run("jq .constants.rules cluster/genesis/genesis.json", fmt.Sprint(chain.DefaultRules))
	term.fail("$kestrel init --dir old --replicas $KESTREL_REPLICAS --no-trial --without uplink --set rules=1", "leave rules unset")
}
