package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestTheWalletWithdrawsAndTheExplorerShowsApplicationsUnderTheKernel(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startKernel(t)
	app := term.run(`kestrel app deploy swap.app --json | jq -r .id`)
	call := term.run(`kestrel call --app ` + app + ` --limit 12.00 --json 1 1000 0 | jq -r .id`)
	b, site := openBrowser(term, program), client.URL(term.chain.Watchers[0].API)
	b.visit(site + "/wallet")
	b.loadTreasuryHolding(term, `999,990\.00`)
	b.fill("withdraw", "25", "")
	b.press("[value=free]")
	b.sign("Withdraw $25.00")
	b.see(`\$25\.00 reached your ledger balance`)

	b.visit(site + "/#/find/" + app)
	b.see("This deployment was accepted", `Cells bought\s+\d{3}`)
	b.visit(site + "/#/find/" + call)
	b.see("This call was accepted", `The most that it could take\s+\$12\.00`, app[:8])
	b.visit(site + "/#/find/" + term.run(`kestrel key show $KESTREL_KEY`))
	b.see(`Call −\$10\.00`, "application "+app[:10])
}
