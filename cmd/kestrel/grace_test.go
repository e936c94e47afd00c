package main

import "testing"

const realChain = "--replicas r1:7401,r2:7401,r3:7401,r4:7401,r5:7401 --without uplink"

func TestInitNeverCutsTheGraceInSilence(t *testing.T) { // bug 5003
	term, _ := unstarted(t, "")
	const grace = `; jq -r '.constants | "vote_ticks\(.vote_ticks) window\(.window)."' $dir/genesis/genesis.json`
	for _, c := range []struct{ flags, want string }{
		{realChain, "vote_ticks30 window300."},
		{"--replicas r1:7401,r2:7401,r3:7401 --without uplink", "vote_ticks30 window360."},
		{realChain + " --set absence_budget=160", "vote_ticks30 window336."},
		{realChain + " --set censorship_budget=135", "vote_ticks30 window343."},
		{"--replicas 127.0.0.1:7401 --set absence_budget=160", "vote_ticks30 window336."},
		{realChain + " --set absence_budget=160 --set vote_ticks=14", "vote_ticks14 window300."},
		{realChain + " --set window=250 --set vote_ticks=8", "vote_ticks8 window250."},
		{"--replicas 127.0.0.1:7401 --set window=250", "vote_ticks is only 8"},
	} {
		term.run("dir=$(mktemp -d -p .)/chain; $kestrel init --dir $dir "+c.flags+grace, c.want)
	}
	term.fail("$kestrel init --dir typed "+realChain+" --set window=250", "vote_ticks is only 8", "--set vote_ticks=8")
	term.run("$kestrel params --absence-budget 160 2>&1", "warning: vote_ticks is only 14")
}

func TestAnAmendmentThatBringsVotesNeverCutsTheGraceInSilence(t *testing.T) { // bug 5003
	term, restart := unstarted(t, "--set rules=4 --set window=300 --set censorship_budget=90 --set absence_budget=160")
	restart("true")
	term.run("$kestrel amend propose a.json --set rules=5", "window goes from 300 to 336", "vote_ticks goes from 0 to 30")
	term.run("$kestrel amend propose b.json --set rules=5 --set window=300", "Warning  Under these terms vote_ticks is only 14")
	// The ledger's rules fix a repair's constants, and with any others its notice would stand still.
	term.run("$kestrel amend propose c.json --set rules=5 --built-in-guest", "vote_ticks is only 14", "A repair can have no other", "needs a window of 336")
}
