package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestACouncilProposesSignsOfflineAnnouncesAndCancels(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 10 })
	term.run(`for k in x y z; do kestrel key new $k.key; done`)
	term.fail(`kestrel amend propose a.json`, "changes nothing")
	term.fail(`kestrel amend propose a.json --set move_lifetime=5`, "move_lifetime cannot be amended")
	term.fail(`kestrel amend propose a.json --set window=1`, "unsafe constants")
	term.fail(`kestrel amend propose a.json --set rules=99`, "a release that knows rules 99")
	term.fail(`kestrel amend propose a.json --guest x.key`, "not an ELF file")
	term.fail(`kestrel amend propose a.json --preset continuous --stipend 0.05`, "would pay nobody")
	term.fail(`echo {} >empty.json; kestrel amend show empty.json`, "not a proposal")

	term.run(`kestrel amend propose a.json --set move_fee=7 --quorum 2 $(for k in x y z; do echo --council $(kestrel key show $k.key); done)`,
		"move_fee goes from $0.01 to $0.07", "any 2 of", "by 0, and 1 must")
	term.run(`kestrel amend propose rival.json --set move_fee=8; kestrel amend sign rival.json --key authority.key`)
	term.fail(`kestrel amend cancel a.json`, "may hold signatures")
	term.fail(`kestrel amend announce a.json`, "needs 1")
	term.fail(`kestrel amend sign a.json --key x.key`, "not in the council")
	term.run(`KESTREL_REPLICAS= kestrel amend sign a.json --key authority.key`, "by 1, and 1 must")
	term.run(`sed 's/"move_fee": 7/"move_fee": 9/' a.json >edited.json; kestrel amend show edited.json`, "to $0.09", "by 0,")
	term.run(`sed 's/$/\r/' a.json | iconv -t UTF-16 >windows.json; kestrel amend show windows.json`, "by 1,")
	term.fail(`sed 's/"terms": {/"term": {/' a.json >edited.json; kestrel amend show edited.json`, `unknown field "term"`)
	term.run(`kestrel amend announce a.json; kestrel amend announce a.json --wait; kestrel status`, "Amendment 1 takes effect with the next epoch", "to $0.07")
	term.fail(`kestrel amend announce rival.json`, "another amendment 1")
	term.run(`kestrel amend cancel late.json; kestrel amend sign late.json --key authority.key`)
	term.run(`kestrel withdraw 1 --wait; kestrel status --json | jq -c '[.constants.move_fee, .amendments.since]'`, `["7","2"]`)
	term.fail(`kestrel amend announce late.json`, "no_quorum")

	term.run(`kestrel amend propose b.json --built-in-guest --set bond=10000500`, "passes its trial", "must stake $5.00 more")
	term.fail(`kestrel amend sign b.json --key authority.key`, "not in the council")
	message, err := hex.DecodeString(term.run(`kestrel amend show b.json | awk '/^Message/ {print $2}'`))
	must(t, err)
	secret, err := client.ReadKey(filepath.Join(term.dir, "y.key"))
	must(t, err)
	term.fail(`kestrel amend sign b.json --signature `+hex.EncodeToString(ed25519.Sign(secret, message[1:])), "no member")
	term.run(`kestrel amend sign b.json --signature "$(fold -w 60 <<<` + hex.EncodeToString(ed25519.Sign(secret, message)) + `)"`)
	term.run(`kestrel amend sign b.json --key z.key; kestrel amend announce b.json --wait`)
	term.run(`kestrel status`, "Amendment 2 takes effect", "The guest")
	term.run(`kestrel amend cancel c.json; for k in x y; do kestrel amend sign c.json --key $k.key; done; kestrel amend announce c.json`)
	term.run(`kestrel status --json | jq -c '[.amendments.serial, .amendments.pending // ""]'`, `["3",""]`)
}

func TestAReplicaThatIsTooOldForAnAmendmentStopsAndRejoinsOnceUpgraded(t *testing.T) {
	needs.Time(t)
	later := buildRelease(t, nextEdition)
	r := &rollout{terminal: startChain(t)}
	old := r.chain.Replicas[0]
	present := old.Program
	r.run(fmt.Sprintf("%s amend propose a.json --set rules=%d; %[1]s amend sign a.json --key authority.key", later, chain.KnownRules+1), "Replica 1 knows only rules")
	r.fail(later+" amend announce a.json", "nothing was sent")
	r.allAtOnce(later)
	r.run(later + " amend announce a.json")
	r.run("kestrel status --replicas "+old.API, "rules goes from")

	must(t, old.Stop())
	r.run(fmt.Sprintf("cd %s; program=%s; %s", old.Name, present, refuses(fmt.Sprint("knows rules ", chain.KnownRules+1))))
	must(t, r.chain.Start(r.ctx, []*cluster.Daemon{old}))
	r.expectAllPaid()
}

func TestBothPagesShowAPendingAmendment(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	term.run(`kestrel amend propose a.json --set move_fee=7; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json`)
	b.see("Amendment 1 takes effect", `move_fee goes from \$0\.01 to \$0\.07`)
	b.visit(client.URL(term.chain.Replicas[0].API) + "/")
	b.see("Amendment 1 takes effect", `move_fee goes from \$0\.01 to \$0\.07`)
}

func TestAContinuousChainChangesItsGuestAndPaysADefenderWhileUsersWithdraw(t *testing.T) {
	needs.Time(t)
	term := startChainWith(t, func(p *setup.Plan) {
		p.Constants.UnbondBlocks = 10
		p.Constants.Rules = chain.DefaultRules
		p.Constants = chain.Continuous.Fill(p.Constants)
	})
	term.env = append(term.env, "R="+term.chain.Replicas[0].API)
	const seat = `curl -s --json {} $R/kestrel.v1.Ledger/Seats | jq -r .seats[0]`
	stake := term.run(seat + ".stake")
	term.run(`(n=0; until [[ -e stop ]]; do kestrel withdraw 1 --reference w$((++n)) >/dev/null || exit; done; echo $n >count) &
		kestrel amend propose a.json --kernel --set window=35 --set dormant_ticks=35 --set record_epochs=64 --defenders $(` + seat + `.key) --stipend 0.01
		kestrel amend sign a.json --key authority.key
		kestrel amend announce a.json
		until kestrel status --json | jq -e '.amendments.since != "0" and (.confirmed_epoch | tonumber) > (.amendments.since | tonumber) + 2'; do sleep 0.1; done
		touch stop; wait $!
		kestrel withdraw 1 --reference last --wait
		[[ $(kestrel status --json | jq -r .escrow) == $((100000000 - 100 * ($(cat count) + 1))) ]]
		(($(` + seat + `.stake) > ` + stake + `))`)
}
