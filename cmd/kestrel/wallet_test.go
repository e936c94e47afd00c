package main

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestAUserDepositsWithdrawsAndIsPaid(t *testing.T) {
	term := startHourlyChain(t)
	alice := term.run("kestrel key new alice.key")
	term.run("kestrel key show alice.key --json", alice)
	term.fail("kestrel key new alice.key", "exists")
	term.fail("cp alice.key open.key; chmod 644 open.key; kestrel withdraw 1 --key open.key", "chmod 600")
	term.fail("kestrel balance "+alice, "has no account")

	term.fail("kestrel pay "+alice+" 10 --max-account-fee 0.99", "account_too_dear", "--max-account-fee")
	term.run("kestrel pay "+alice+" 10", "Saved in block")
	term.env = append(term.env, "KESTREL_KEY=alice.key")
	term.fail("kestrel deposit 10 --json", `"reason":"no_funds"`, "does not cover")
	term.run("kestrel deposit 6.00 --json", `"reason":"ok"`)
	term.run("kestrel transfer $(kestrel key show treasury.key) 1")

	term.chain.Replicas[0].Kill()
	term.run("kestrel withdraw 02 --wait", "\nclaimed ", "at the latest", "\npaid ")
	term.run("kestrel balance --json", `"ledger":598`, `"kestrel":300`) // two fees; the first withdrawal is free
	term.fail("kestrel withdraw 3.01 --force --wait --json", `"stage":"STAGE_REJECTED"`, "rejected: overdraft")
	term.run("kestrel status --mine", "$3.01  rejected overdraft\n", "$2.00  paid")
	term.run("kestrel balance", "$5.98", "$3.00")
	term.run("kestrel status", "Escrow   $1,000,004.00")
	term.fail("kestrel withdraw 9 --force", "held less than the amount", "Expect no payout")
}

func TestAPageIsPaidByHand(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 10 })
	term.run("kestrel bond 2>&1", "Saved", "kestrel playing-key")
	term.run("kestrel balance --json", `"stake":10000000`)
	term.run(`kestrel unbond; while kestrel balance --json | grep unbonding >/dev/null; do sleep 0.1; done`)
	term.run("kestrel balance --json", `"stake":0`, fmt.Sprintf(`"ledger":%d`, treasury-2))
	term.fail("kestrel unbond", "holds no seat")

	// The validator claims and dies, so nobody pays.
	var w struct{ ID, Stage string }
	must(t, json.Unmarshal([]byte(term.run("kestrel withdraw 0.02 --json")), &w))
	await := func(stage string) {
		term.run(fmt.Sprintf("until [[ $(kestrel status %s --json) == *%s* ]]; do sleep 0.1; done", w.ID, stage))
	}
	await("STAGE_CLAIMED")
	term.chain.Validators[0].Kill()
	await("STAGE_CONFIRMED")

	term.run("kestrel pay-page 1 0; kestrel status "+w.ID, "\npaid ")
	term.fail("kestrel pay-page 1 0", "duplicate")
	term.run("kestrel balance --json", fmt.Sprintf(`"ledger":%d`, treasury))
}

// TestTheAPIsExamples runs the shell blocks of docs/api/, and compares what
// they print with the blocks after them, all but the numbers.
func TestTheAPIsExamples(t *testing.T) {
	needs.Program(t, "curl")
	needs.Program(t, "jq")
	// These come first, since the game must still be on, and since they show a feed and a provider's book from their start.
	first := []string{"curl.md", "withdraw.md", "withdraw-fast.md", "feed.md", "restore.md", "bids.md", "pay-once.md"}
	names := slices.Clone(first)
	files, err := os.ReadDir("../../docs/api")
	must(t, err)
	for _, file := range files {
		if !slices.Contains(first, file.Name()) {
			names = append(names, file.Name())
		}
	}
	var page []byte
	for _, name := range names {
		text, err := os.ReadFile("../../docs/api/" + name)
		must(t, err)
		page = append(page, text...)
	}
	var script, want string
	for _, example := range regexp.MustCompile("(?s)```sh\n(.*?)```\n```json\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		script, want = script+example[1], want+example[2]
	}
	// The window is that of the page. One example looks at the game, and would wait for ever if it were over.
	got := startHourlyChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.Window = capital, 100 }).run(script)
	numbers := regexp.MustCompile(`\d[\d.]*`)
	if script == "" || numbers.ReplaceAllString(got, "0") != numbers.ReplaceAllString(strings.TrimSpace(want), "0") {
		t.Fatalf("the examples print\n%s\nbut the page says\n%s", got, want)
	}
}
