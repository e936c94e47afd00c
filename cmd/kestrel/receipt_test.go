package main

import (
	"encoding/json"
	"errors"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestReceiptsAreCheckedWithNoNetwork(t *testing.T) {
	needs.Program(t, "curl")
	needs.Program(t, "jq")
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	shop, pay := term.shop()
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	verify := " --chain " + status.Chain
	get := func(of, name string, want ...string) {
		t.Helper()
		term.run("kestrel receipt "+of+" --out "+name+".json >/dev/null; KESTREL_REPLICAS= kestrel verify "+name+".json"+verify, want...)
	}
	term.run(pay + " --print >request.json")
	var request struct{ Envelope []byte }
	must(t, json.Unmarshal([]byte(term.run("cat request.json")), &request))
	e, _ := chain.DecodeEnvelope(request.Envelope)
	unsent := e.Entries()[0].ID(e.Chain).String()
	term.fail("kestrel receipt "+unsent+" --order request.json", "may yet be")
	term.fail("kestrel receipt "+unsent, "--order")

	get(anID.FindString(term.run("kestrel pay "+shop+" 3")), "payment", "$3.00 was paid to "+shop)
	term.run("kestrel deposit 7.25 --to " + shop)
	id := anID.FindString(term.run("kestrel withdraw 25 --to " + shop))
	get(id, "saved", "does not show", "25.00")
	overdraft := anID.FindString(term.run("kestrel withdraw 99999999 --force || true"))
	term.run("kestrel status --wait " + id + "; kestrel status --wait " + overdraft + " || true")
	get(id, "paid", "$25.00 was paid to "+shop)
	get(overdraft, "rejected", "then rejected", "overdraft")
	term.run("until kestrel receipt " + shop + " | grep -F 7.25; do sleep 0.1; done")
	get(shop, "balance", "held $7.25")
	term.run("until kestrel receipt " + unsent + " --order request.json; do sleep 0.1; done")
	get(unsent+" --order request.json", "expired", "has expired", "10.00")

	page, err := os.ReadFile("../../docs/receipts.md")
	must(t, err)
	_, withCurl, _ := strings.Cut(string(page), "```sh\n")
	withCurl, _, _ = strings.Cut(withCurl, "```")
	term.run("rm paid.json; id="+id+"\n"+withCurl+"kestrel verify paid.json"+verify, "$25.00 was paid")

	term.fail("sed s/25.00/26.00/ paid.json >altered.json; kestrel verify altered.json"+verify, "altered")
	term.fail("kestrel verify paid.json --chain "+chain.ID{1}.String(), "not of that chain")
	get(id+" --replicas "+term.chain.Replicas[0].API, "one", "was paid")
	if _, err := term.ledger().Pin(0).Deliver(term.ctx, e); !errors.Is(err, chain.Expired) {
		t.Errorf("a client with one address was told %v", err)
	}

	// A replica that only fails holds nothing up.
	broken := httptest.NewServer(nil)
	defer broken.Close()
	get(id+" --replicas "+strings.Join([]string{broken.Listener.Addr().String(), term.chain.Replicas[1].API, term.chain.Replicas[2].API}, ","), "two", "was paid")
	term.run("kestrel verify paid.json --roster two.json --json"+verify, `"fact":"paid"`)
}

func TestARecentReceiptShowsThatAnOldOnesKeyIsReplaced(t *testing.T) {
	needs.Program(t, "jq")
	term := startChain(t)
	_, pay := term.shop()
	id, replicas := anID.FindString(term.run(pay)), term.chain.Replicas
	from := "kestrel receipt " + id + " --json --replicas " + replicas[0].API // The one that is asked is among the signers.
	verify := "kestrel verify --chain " + term.run(from+" --out old.json | jq -r .chain")

	successor, err := place.Draw(term.secret(setup.AuthorityKey), 3, 1, 2)
	must(t, err)
	replicas[0].Kill()
	must(t, replicas[0].SetCredentials(successor))
	must(t, term.chain.Start(term.ctx, replicas[:1]))
	term.run(from + " --out new.json; " + verify + " old.json; " + verify + " new.json --roster old.json")
	term.fail(verify+" old.json --roster new.json", "replaced")
}

func TestAReceiptFromBeforeARestoreFailsAgainstARecentOne(t *testing.T) { // bug 845
	term, restart := unstarted(t, "--no-trial --without uplink")
	const pay = "$kestrel pay $($kestrel key show cluster/authority.key) --key cluster/treasury.key --watchers= "
	attest := func(dollars, file string) {
		term.run("$kestrel receipt --key cluster/treasury.key " + anID.FindString(term.run(pay+dollars)) + " --out " + file)
	}
	restart("true")
	term.run("$kestrel found; " + pay + "1")
	restart("$kestrel backup --genesis cluster/genesis cluster/replica1/data backup")
	attest("2", "lost.json")
	restart("rm -r cluster/replica?/data; cp -a backup cluster/replica1/data")
	term.run(awaitReadyz("run kestrel recover") + "; $kestrel recover --yes")
	attest("3", "recent.json")

	verify := "$kestrel verify --chain " + anID.FindString(term.run(`grep '"chain"' recent.json`))
	term.fail(verify+" lost.json --roster recent.json", "restored")
	term.run(verify+" recent.json --roster lost.json", "$3.00 was paid")

	restart("cp -a cluster images")
	attest("4", "lost.json")
	restart("for name in replica{1,2,3}; do rm -r cluster/$name/data; cp -a images/$name/data cluster/$name; sed -i '1i restored = true' cluster/$name/config.toml; done")
	attest("5", "recent.json")
	term.fail(verify+" lost.json --roster recent.json", "restored") // bug 1364
	term.run(verify+" recent.json --roster lost.json", "$5.00 was paid")
}

func TestAReceiptOfAnOldBalanceSaysSo(t *testing.T) { // bug 3983
	term := startWithAssets(t)
	const ask = "kestrel receipt $(kestrel key show $KESTREL_KEY)"
	if out := term.run(ask + " 2>&1"); strings.Contains(out, "present balance") {
		t.Errorf("before any move it says:\n%s", out)
	}
	term.run("kestrel withdraw 25 --wait")
	term.run(ask+" 2>&1", "may not be the present balance", "after epoch 0")
	term.run(ask+" --json | jq -r .fact", "balance")
}
