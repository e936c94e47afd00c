package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func TestThePublicPortsCanSpeakTLS(t *testing.T) {
	term := startChain(t)
	cert, key := daemontest.Certificate(t)
	must(t, term.chain.Stop())
	term.env = append(term.env, "KESTREL_NODE_TLS_CERT="+cert, "KESTREL_NODE_TLS_KEY="+key, "CA="+cert)
	term.run(`trap 'kill $(jobs -p); wait' EXIT
		for i in 1 2 3; do kestrel replica --config replica$i/config.toml 2>replica$i.log & done
		kestrel validator --config validator1/config.toml --ca $CA 2>validator.log &
		kestrel withdraw 1 --wait --ca $CA
		kestrel balance --ca $CA
		for node in ${KESTREL_REPLICAS%%,*} $KESTREL_WATCHERS; do
			curl -sf --cacert $CA --http1.1 https://$node/readyz
			curl -sf --cacert $CA https://$node/explorer/overview >/dev/null
			if curl -sf http://$node/healthz; then exit 1; fi
		done
		if kestrel status --timeout 1s; then exit 1; fi`, "paid", "Kestrel", "ready")
}
