package main

import (
	"context"
	"net"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
)

func TestAChainForRealMoneyIsRehearsedOnOneMachineWithItsBeacon(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	ctx, stopBeacon := context.WithCancel(t.Context())
	defer stopBeacon()
	go func() { _ = echo.ServeBeacon(ctx, socket) }() // The replicas would say so if it failed.
	term, restart := unstarted(t, "--no-trial --beacons "+socket.LocalAddr().String())
	restart("true")
	term.run("$kestrel found", "is founded")

	const metrics = `curl -s ${KESTREL_REPLICAS%%,*}/metrics`
	term.run(`until [[ $(` + metrics + `) == *'defence_off{defence="beacons"} 0'* ]]; do sleep 0.1; done`)
	term.run(`until curl -sf ${KESTREL_REPLICAS%%,*}/readyz; do sleep 0.1; done`)

	// An idle chain ticks without a round, so there must be a withdrawal to wait for (bug 3980).
	const ticks = `$(` + metrics + ` | awk '/^kestrel_ledger_height /{n+=$2} /^kestrel_ledger_tickless_blocks_total /{n-=$2} END{print n}')`
	term.run("$kestrel withdraw 25.00 --key cluster/treasury.key")
	term.run(`before=` + ticks + `; until (( ` + ticks + ` > before + 3 )); do sleep 0.1; done`)

	stopBeacon()
	term.run(`until [[ $(` + metrics + `) == *'defence_off{defence="beacons"} 1'* ]]; do sleep 0.1; done`)
	term.run(awaitReadyz("no block can be a tick"))
}
