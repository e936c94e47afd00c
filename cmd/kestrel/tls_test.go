package main

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func TestThePublicPortsCanSpeakTLS(t *testing.T) {
	term := startChainOver(t, setup.Layout{TLS: new(setup.TLS)}, func(p *setup.Plan) { p.Users = load.Accounts(1, 10) })
	term.run(`CA=genesis/ca.pem
		kestrel withdraw 1 --wait --ca $CA
		kestrel balance --ca $CA
		for node in ${KESTREL_REPLICAS%%,*} $KESTREL_WATCHERS; do
			curl -sf --cacert $CA --http1.1 https://$node/readyz
			curl -sf --cacert $CA https://$node/explorer/overview >/dev/null
			if curl -sf http://$node/healthz; then exit 1; fi
		done
		if kestrel status --timeout 1s; then exit 1; fi`, "paid", "Kestrel", "ready")
	term.fail("kestrel status --timeout 1s --replicas "+term.chain.Replicas[0].URL(), "unknown authority")
	term.run("kestrel load --genesis genesis --record record --accounts 10 --withdrawals 5 --replicas "+term.chain.Replicas[0].URL(), "requests saved")
}

func TestNothingIsSentInPlainTextToAnotherMachine(t *testing.T) {
	term := startChain(t)
	// These addresses lead to this machine, but a client cannot know that.
	term.fail("kestrel withdraw 1 --replicas http://0.0.0.0:${KESTREL_REPLICAS##*:}", "not dialled without TLS")
	term.fail("kestrel withdraw 1 --timeout 1s --replicas 0.0.0.0:${KESTREL_REPLICAS##*:}", "sent nothing", "https://0.0.0.0")
	term.fail("kestrel balance --watchers http://0.0.0.0:${KESTREL_WATCHERS##*:}", "not dialled without TLS")
}

func TestInitSetsUpTLSOrTakesAnOperatorsCertificates(t *testing.T) {
	needs.RealClock(t)
	kestrel, err := os.Executable()
	must(t, err)
	cert, key := daemontest.Certificate(t)
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir(), env: append(os.Environ(), "kestrel="+kestrel, "cert="+cert, "key="+key)}
	term.run(`$kestrel init --dir issued --trial --replicas r1:7401 --watchers 10.0.0.2:7901; cat issued/watcher1/config.toml`,
		"KESTREL_REPLICAS=https://r1:7401", "issued/genesis/ca.pem", "tls_cert = 'tls.crt'", "ca = 'ca.pem'", "replicas = ['https://r1:7401']")
	term.run(`$kestrel init --dir plain --replicas 127.0.0.1:7401; test ! -e plain/replica1/tls.crt`, "plain text")
	term.run(`$kestrel init --dir own --replicas 127.0.0.1:7401 --tls-cert $cert --tls-key $key --ca $cert
		cmp $cert own/replica1/tls.crt; cmp $key own/replica1/tls.key; stat -c %a own/replica1/tls.key`, "600")
	term.fail(`$kestrel init --replicas 127.0.0.1:7401,r2:7401 --tls-cert $cert --tls-key $key --ca $cert`, "no certificate is good for r2")
	term.fail(`$kestrel init --replicas 127.0.0.1:7401 --tls-cert $cert --tls-key $key`, "--ca")
	term.run("test ! -e cluster")
}

func TestTheWalletInABrowserOverTLS(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startChainOver(t, setup.Layout{TLS: new(setup.TLS)}, func(p *setup.Plan) { p.Capital = 10_000_00 })

	// The browser is told to trust the one key that init issued for this host, and no other.
	dir := filepath.Join(term.dir, term.chain.Watchers[0].Name)
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key"))
	must(t, err)
	pin := sha256.Sum256(pair.Leaf.RawSubjectPublicKeyInfo)
	b := openBrowser(term, program, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(pin[:])))

	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.holds(`location.protocol === 'https:'`)
	b.loadTreasury(term)
	b.fill("withdraw", "25", "")
	b.sign("Withdraw $25.00 fast")
	b.see(`\$24\.\d\d reached your ledger balance`, `In Kestrel\s+\$999,975\.00`)
}
