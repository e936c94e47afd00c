package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// repairBy is a shell function that proposes, signs and announces an amendment.
const repairBy = `repair() { rm -f a.json; kestrel amend propose a.json "$@"; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json; }
	await() { until "$@" >/dev/null; do sleep 0.1; done; }
	says() { "${@:2}" 2>&1 | grep -F -- "$1" >/dev/null; }
	`

func (c faultyChain) withdrawal(id string) *api.Withdrawal {
	c.t.Helper()
	var move chain.MoveID
	must(c.t, move.UnmarshalText([]byte(id)))
	answer, err := c.ledger.Move(c.ctx, move)
	must(c.t, err)
	return answer.Move.Withdrawal
}

// The chain is of edition 4, and has stalled, until its repair is announced. The thief's one debt could never be covered.
func TestAShortChainIsRepairedAndPaysItsDebtsButNotTheThiefs(t *testing.T) {
	elf := guesttest.Faulty(t, abi.FirstContract)
	term := startChainWith(t, func(p *setup.Plan) {
		p.Guest, p.Constants.UnbondBlocks, p.Constants.Rules = elf, 150, chain.ProgressRules
	})
	term.run("for k in user thief; do kestrel pay $(kestrel key new $k.key) 1; done")
	c := faultyChain{terminal: term, ledger: term.ledger(), treasury: term.secret(setup.TreasuryKey), user: term.secret("user.key")}
	thief, user := term.secret("thief.key"), chain.KeyOf(c.user)
	c.send(thief, guesttest.Mint.Call(1<<63, 0))
	theft := c.send(thief, chain.Withdraw{To: chain.KeyOf(thief), Amount: 1 << 63})
	c.run(repairBy + "await says 'too little' kestrel status")
	honest := c.send(c.treasury, chain.Withdraw{To: user, Amount: 25_00, Tag: "order-7"})

	c.run(repairBy+fmt.Sprintf("repair --built-in-guest --write-off %s; await says '2 debts' kestrel debts; kestrel debts; kestrel status; kestrel status %s", chain.KeyOf(thief), honest.Id),
		"rules goes from 4 to 5", "written off", user.String()+"  $25.00 in 1 debt", "Debts ", "owed", "do not send it again")
	c.exits(1, "kestrel pay escrow 25", "repair_due")
	c.exits(1, "kestrel deposit 1 --despite-alarm", "escrow_short")
	c.run("kestrel receipt "+honest.Id+" --out saved.json; jq .statement.fact saved.json", `"saved"`)
	epoch, err := c.ledger.Epoch(c.ctx, honest.Withdrawal.Epoch)
	must(t, err)
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	if w := c.withdrawal(honest.Id); w.Stage != api.Stage_STAGE_CONFIRMED || !w.Delayed || w.Owed.GetAmount() != 25_00 || w.Payout != nil || w.Settled != nil ||
		epoch.Epoch.Paid > 0 || !slices.Contains(status.UnpaidEpochs, w.Epoch) || c.paidOutTo(user) != nil {
		t.Errorf("a debt reads as %v, of the epoch %v", w, epoch)
	}

	c.run(repairBy + `while says Amending kestrel status; do kestrel transfer $(kestrel key show user.key) 0.01 --anew --force --watchers=; done
		await kestrel pay escrow 0.01; await says 'no debts' kestrel debts; await kestrel deposit 1`)
	paid := c.paidOutTo(user)
	if w := c.withdrawal(honest.Id); w.Stage != api.Stage_STAGE_PAID || w.Owed != nil || len(paid) != 1 || paid[0].Received != 25_00 || paid[0].Move.Tag != "order-7" {
		t.Errorf("the debt ends as %v, with the payouts %v", w, paid)
	}
	if w := c.withdrawal(theft.Id); w.Rejection != "written_off" || w.Payout != nil || c.paidOutTo(chain.KeyOf(thief)) != nil {
		t.Errorf("the theft ends as %v", w)
	}
}

// paidOutTo lists the payouts in an account's feed.
func (c faultyChain) paidOutTo(key chain.Key) (payouts []*api.Event) {
	c.t.Helper()
	page, err := c.ledger.Feed(c.ctx, &api.FeedRequest{Key: key.String()})
	must(c.t, err)
	for _, e := range page.Events {
		if e.Kind == api.EventKind_EVENT_KIND_PAYOUT {
			payouts = append(payouts, e)
		}
	}
	return payouts
}

func TestThePagesAndAPayoutCallADebtOwedUntilItIsPaid(t *testing.T) {
	program, elf := needs.Program(t, "chromium"), guesttest.Faulty(t, abi.RefundContract)
	term := startChainWith(t, func(p *setup.Plan) { p.Guest, p.Constants.Rules = elf, chain.KnownRules })
	term.run("kestrel pay $(kestrel key new thief.key) 1")
	c, thief := faultyChain{terminal: term, ledger: term.ledger()}, term.secret("thief.key")
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	c.send(thief, guesttest.Mint.Call(status.Escrow+1, 0))
	c.send(thief, chain.Withdraw{To: chain.KeyOf(thief), Amount: status.Escrow + 1})
	c.run(repairBy + `await says '1 debt' kestrel debts; printf 'reference,to,amount\nrent,%s,25.00\n' $(kestrel key show $KESTREL_KEY) >rent.csv
		kestrel payout rent.csv --out rent.out --force; await says '2 debts' kestrel debts`)
	c.exits(1, "kestrel payout rent.csv --out rent.out", "owes it as a debt")
	c.run("cat rent.out", ",saved,")

	b, pages := openBrowser(term, program), client.URL(term.chain.Watchers[0].API)
	b.visit(pages + "/")
	b.find(term.run("tail -1 rent.out | cut -d, -f6"))
	b.see(`\$25\.00 is owed, and not paid`, "do not send it again")
	b.visit(pages + "/wallet")
	b.chooseTreasuryKey(term)
	b.see(`Withdrawal of \$25\.00\s+owed`)
	c.run("kestrel pay escrow 25.01; kestrel payout rent.csv --out rent.out --wait; cat rent.out", ",paid,")
	b.see(`Withdrawal of \$25\.00\s+paid`)
}
