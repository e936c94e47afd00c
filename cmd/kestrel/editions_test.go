package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestInitFoundsAnOlderEditionOnlyForATrialThatNeedsOne(t *testing.T) {
	const (
		trial   = "--replicas 127.0.0.1:7401"
		forReal = "--replicas r1:7401,r2:7401,r3:7401,r4:7401,r5:7401 --without uplink"
		noVotes = " --set seats=401"
	)
	term := offline(t)
	for flags, want := range map[string]uint64{
		trial:                        chain.DefaultRules,
		trial + " --preset hourly":   chain.DefaultRules,
		forReal:                      chain.DefaultRules,
		forReal + " --preset hourly": chain.DefaultRules,
		trial + " --set rules=4":     4,
		trial + noVotes:              4,
	} {
		got := term.run("rm -rf cluster; $kestrel init " + flags + " >/dev/null 2>&1; jq .constants.rules cluster/genesis/genesis.json")
		if strings.TrimSpace(got) != fmt.Sprint(want) {
			t.Errorf("init %s founds edition %s, want %d", flags, got, want)
		}
	}
	term.run("$kestrel init --dir told "+trial+noVotes+" 2>&1", "This trial has rules 4", "at most 400")
	term.fail("$kestrel init --dir real "+forReal+noVotes, "at most 400")
	term.fail("$kestrel init --dir real "+forReal+" --set rules=4", "leave rules unset")
}
