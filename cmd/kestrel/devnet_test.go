package main

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestADevnetSeatsNoSilentAttackersUnlessAsked(t *testing.T) { // bug 1800
	for flags, want := range map[string]string{
		"":                           "1 seats, 10 attackers, users true",
		"--dishonest 3":              "4 seats, 3 attackers, users true",
		"--preset hourly":            "11 seats, 10 attackers, users true",
		"--dishonest 0 --accounts 0": "1 seats, 0 attackers, users false",
	} {
		dir := t.TempDir()
		var c devnetCmd
		typed, err := kong.Must(&c, moneyTypes()...).Parse(append([]string{"--dir", dir}, strings.Fields(flags)...))
		must(t, err)
		devnet, err := c.open(typed)
		must(t, err)
		must(t, devnet.Stop())
		g, err := genesisdir.Read(filepath.Join(dir, setup.GenesisDir))
		must(t, err)
		if got := fmt.Sprintf("%d seats, %d attackers, users %t", len(g.Seats), attack.Dishonest(1, g), len(g.Accounts) >= 1000); got != want {
			t.Errorf("devnet %s has %s, and should have %s", flags, got, want)
		}
	}
}

// Its provider buys nothing under constants that it has not approved, and so is never ready.
func TestAnAmendedDevnetStartsAgain(t *testing.T) { // bug 3463
	needs.Time(t)
	t.Parallel()
	withKestrelInstalled(t).run(fmt.Sprintf(inAnotherTerminal, "kestrel devnet --dir devnet$port --set unbond_blocks=110")+`
		kestrel amend propose a.json --set reserved_withdrawals=7
		kestrel amend sign a.json --key devnet$port/authority.key
		kestrel amend announce a.json --wait
		kestrel withdraw 1 --wait
		kill $devnet; wait
		timeout 60 kestrel devnet --dir devnet$port >again.out 2>&1 & devnet=$!
		while kill -0 $devnet && ! grep -qs export again.out; do sleep 0.1; done
		cat again.out`, "approved_constants", "The devnet is up")
}

func TestParamsKeepsAZeroThatWasTyped(t *testing.T) { // bug 1800
	term := offline(t)
	term.fail("$kestrel params --dormant-ticks 0", "dormant_ticks is 0")
	if term.run("$kestrel params --json --rules 4 --pipeline-ticks 0") == term.run("$kestrel params --json --rules 4") {
		t.Error("--pipeline-ticks 0 changed nothing")
	}
}

func TestADevnetOnATakenPortSaysSoInItsLastLine(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	port := fmt.Sprint(taken.Addr().(*net.TCPAddr).Port)
	offline(t).run("if $kestrel devnet --port "+port+" >said 2>&1; then exit 1; fi; tail -n 1 said", ":"+port, "in use", "another --port")
}
