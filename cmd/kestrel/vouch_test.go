package main

import (
	"context"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// statedWatcher gives one status, and calls every message accepted.
type statedWatcher struct {
	api.UnimplementedWatcherHandler
	status *api.WatcherStatus
}

func (w statedWatcher) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return w.status, nil
}

func (statedWatcher) Verdict(context.Context, *api.MessageID) (*api.VerdictResponse, error) {
	return api.NewVerdict(abi.Accepted, 1, false), nil
}

func TestADepositGoesOnlyByAWatcherThatVouches(t *testing.T) { // bug 2501
	term := startChain(t)
	deposit := func(status *api.WatcherStatus) string {
		_, handler := api.NewWatcherHandler(statedWatcher{status: status})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return "kestrel deposit 1 --watchers " + server.URL
	}
	term.exits(1, deposit(&api.WatcherStatus{Ready: true}), "nothing was deposited", "may need an upgrade")
	term.exits(1, deposit(&api.WatcherStatus{Ready: true, Doubt: "it is still checking"}), "nothing was deposited", "still checking")
	term.run(deposit(&api.WatcherStatus{Vouches: true}), "Saved in block")
	term.run("kestrel deposit 2 --watchers= --providers=", "Saved in block")
}

func TestUnderACustomGuestNothingIsDepositedUnlessAWatcherIsAsked(t *testing.T) { // bug 3000
	c := startFaulty(t, abi.RefundContract)
	c.exits(1, "kestrel deposit 1 --watchers= --providers=", "nothing was deposited", "none is named", "--despite-alarm")
	c.run("kestrel balance", "$1,000,000.00, unconfirmed")
	c.awaitStatus(c.chain.Watchers[0], (*api.WatcherStatus).GetVouches)
	c.run("kestrel deposit 2", "Saved in block")
	c.run("kestrel deposit 3 --watchers= --providers= --despite-alarm", "Saved in block")
}

// The page's only watcher is at first one that vouches, and then a validator, which has no alarm though money is lost.
func TestTheWalletDepositsUnderACustomGuestOnlyWhileAWatcherVouches(t *testing.T) {
	program := needs.Program(t, "chromium")
	c := startFaulty(t, abi.FirstContract)
	b, watcher := openBrowser(c.terminal, program), c.chain.Watchers[0]
	b.visit(client.URL(watcher.API) + "/wallet")
	b.loadTreasury(c.terminal)
	b.fill("deposit", "5", "")
	b.sign("Deposit $5.00")
	b.see(`In Kestrel\s+\$1,000,005\.00`)

	c.send(c.treasury, guesttest.RejectDeposit.Call(0, 0))
	c.send(c.user, chain.Deposit{To: chain.KeyOf(c.user), Amount: 700_00})
	b.fill("deposit", "6", "")
	b.see("No deposit is taken while an alarm stands")

	hasKey := false
	for watchers, why := range map[string]string{"": "has no watcher to ask", `"` + client.URL(c.chain.Validators[0].API) + `"`: "It is a validator"} {
		c.run("sed -i '/^wallet_watchers/d; /^wallet_providers/d' replica1/config.toml")
		c.restart(c.chain.Replicas[0], "wallet_watchers = ["+watchers+`]\n`)
		must(t, c.chain.AwaitReady(c.ctx, c.chain.Replicas[:1]))
		b.visit(client.URL(c.chain.Replicas[0].API) + "/wallet")
		if !hasKey { // The replica's pages have a storage of their own.
			b.chooseTreasuryKey(c.terminal)
		}
		hasKey = true
		b.fill("deposit", "6", "")
		b.see("No deposit is taken while no watcher vouches", why)
		b.holds(`document.querySelector('#sign').disabled`)
	}
}

// startRejecting25 starts a provider under a guest that rejects any withdrawal of $25, which raises no alarm.
func startRejecting25(t *testing.T) (faultyChain, *cluster.Daemon) {
	return startRejecting25With(t, func(*chain.Constants) {})
}

func startRejecting25With(t *testing.T, change func(*chain.Constants)) (faultyChain, *cluster.Daemon) {
	const accept = "status = move(&balances[m->from], &gone, m->amount)"
	elf := guesttest.FaultyWith(t, abi.RefundContract, accept, "status = m->amount == 2500 ? INVALID : move(&balances[m->from], &gone, m->amount)")
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Guest, p.Capital = elf, capital
		change(&p.Constants)
	})
	term.awaitBook(term.chain.Providers[0], "bought", (*api.BookResponse).GetBuying)
	return faultyChain{terminal: term, ledger: term.ledger(), treasury: term.secret(setup.TreasuryKey)}, term.chain.Providers[0]
}

func TestAProviderThatHasLostMoneyBuysNothingUntilItsOperatorSaysSo(t *testing.T) { // bug 3001
	c, provider := startRejecting25(t)
	term := c.terminal
	term.chain.Validators[0].Kill() // So the epoch is still pending at the first restart.
	term.run("kestrel withdraw 25 --fast --watchers= --providers "+provider.API, "has arrived")
	term.awaitBook(provider, "stopped", func(b *api.BookResponse) bool { return strings.Contains(b.Why, "lost money in epoch 1;") })
	term.run("curl -s "+provider.API+"/metrics", "kestrel_provider_stopped_by_loss 1")

	stopped := func(when string) {
		term.awaitBook(provider, "named its loss "+when, func(b *api.BookResponse) bool {
			if b.Buying {
				t.Fatalf("it buys %s", when)
			}
			return strings.Contains(b.Why, "accept_losses_up_to = 1,")
		})
	}
	term.restart(provider, "")
	stopped("after a restart")
	must(t, term.chain.Validators[0].Start())

	later := c.send(c.treasury, guesttest.Lock.Call(0, 0)).Message.Epoch
	c.awaitRecord(int(later))
	term.awaitFile(filepath.Join(provider.Data(), "checked-state.head"))
	for _, wipe := range []string{"true", "rm -f provider1/data/checked-state", "rm -r provider1/data"} {
		provider.Kill()
		term.run(wipe)
		must(t, provider.Start())
		stopped("after a later record, and " + wipe)
	}
	term.restart(provider, `accept_losses_up_to = 1\n`)
	term.awaitBook(provider, "bought again", (*api.BookResponse).GetBuying)

	term.run("kestrel withdraw 25 --fast --anew --watchers= --providers "+provider.API, "has arrived")
	term.awaitBook(provider, "stopped again", func(b *api.BookResponse) bool { return strings.Contains(b.Why, "lost money") })
}

// expectRefusal restarts a provider with some settings in place of the last, and waits until it gives a reason not to buy.
func (term *terminal) expectRefusal(provider *cluster.Daemon, settings, why string) {
	term.t.Helper()
	term.run("sed -i '/^trust_up_to/d; /^accept_losses_up_to/d' " + provider.Name + "/config.toml")
	term.restart(provider, settings)
	term.awaitBook(provider, "said "+why, func(b *api.BookResponse) bool {
		if b.Buying {
			term.t.Fatalf("it buys with the settings %q", settings)
		}
		return strings.Contains(b.Why, why)
	})
}

// forgetThePast empties a node's disk. Without the first accounts it cannot execute the chain again, just as if the first blocks were pruned.
func (term *terminal) forgetThePast(d *cluster.Daemon) {
	d.Kill()
	term.run("rm -r " + d.Name + "/data " + d.Name + "/" + setup.GenesisDir + "/accounts.bin")
	must(term.t, d.Start())
}

func TestAProviderStopsAtALossInAnEpochThatIsStillOpen(t *testing.T) { // bug 3152
	// The validator may be absent for longer than the test can last. Otherwise the provider would soon stop for want of a claim.
	c, provider := startRejecting25With(t, func(c *chain.Constants) { c.Window, c.AbsenceBudget = 3000, 1500 })
	c.holdAnEpochOpen()
	c.run("kestrel withdraw 25 --fast --watchers= --providers "+provider.API, "has arrived")
	made, err := c.ledger.Withdrawals(c.ctx, chain.KeyOf(c.treasury), chain.MoveID{}, 1)
	must(t, err)
	sold := made.Withdrawals[0].Saved.Height
	c.awaitBook(provider, "stopped", func(b *api.BookResponse) bool {
		if b.Buying && b.Height >= sold { // Its exposure would not tell, since the ledger may give that ahead of the block.
			t.Fatal("it has seen its purchase rejected, and goes on buying")
		}
		return strings.Contains(b.Why, "lost money in epoch 2;")
	})
	c.expectRefusal(provider, "", "lost money in epoch 2;")
	c.expectRefusal(provider, `accept_losses_up_to = 2\n`, "has yet to close")
}

func TestNoSettingAcceptsALossThatIsYetToCome(t *testing.T) { // bug 3153
	c, provider := startRejecting25(t)
	c.expectRefusal(provider, `accept_losses_up_to = 1000\n`, "has yet to close")
}

func TestTrustInThePastAcceptsNoLossThatLiesInIt(t *testing.T) { // bug 3154
	c, provider := startRejecting25(t)
	c.run("kestrel withdraw 25 --fast --watchers= --providers "+provider.API, "has arrived")
	c.awaitRecord(1)
	c.forgetThePast(provider)
	c.expectRefusal(provider, `trust_up_to = 1000\n`, "may have lost money in one")
	c.restart(provider, `accept_losses_up_to = 1\n`)
	c.awaitBook(provider, "bought again", (*api.BookResponse).GetBuying)
}

func TestANewWatcherOfAPrunedChainStopsOnlyDepositsUnderARawGuest(t *testing.T) { // bug 3150
	for name, raw := range map[string]bool{"built-in": false, "raw": true} {
		t.Run(name, func(t *testing.T) {
			elf := guest.ELF()
			if raw {
				elf = guesttest.Faulty(t, abi.RefundContract)
			}
			c := startWithGuest(t, elf)
			c.run("kestrel deposit 1 --despite-alarm")
			c.awaitRecord(1)
			c.forgetThePast(c.chain.Watchers[0])
			c.awaitStatus(c.chain.Watchers[0], func(s *api.WatcherStatus) bool { return strings.Contains(s.GetDoubt(), "trust_up_to") })
			if raw {
				c.exits(1, "kestrel deposit 2", "nothing was deposited", "trust_up_to")
			} else {
				c.run("kestrel deposit 2", "Saved in block")
			}
		})
	}
}

func TestNothingIsDepositedWhileMoneyThatAReplacedGuestMadeIsUncovered(t *testing.T) { // bug 3155
	elf := guesttest.Faulty(t, abi.RefundContract)
	term := startChainWith(t, func(p *setup.Plan) { p.Guest, p.Constants.UnbondBlocks = elf, 10 })
	c := faultyChain{terminal: term, ledger: term.ledger()}
	c.send(term.secret(setup.TreasuryKey), guesttest.Mint.Call(500_00, 0))
	c.run(`kestrel amend propose a.json --built-in-guest; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json
		while [[ $(kestrel status) == *Amending* ]]; do kestrel deposit 0.01 --anew --despite-alarm; done`) // An empty epoch would never close.
	c.exits(1, "kestrel deposit 1", "nothing was deposited", "owes more than the escrow holds")
	if stdout, stderr, _ := c.try("kestrel deposit 2 --watchers= --providers="); strings.Contains(stdout+stderr, "Saved in block") {
		t.Errorf("the deposit is saved")
	}
	c.run(repairBy + `await says 'exceed the escrow by $500.00' kestrel status --watchers=; kestrel withdraw 3 --wait; kestrel pay escrow 499.99
		await says 'exceed the escrow by $0.01' kestrel status --watchers=`)
	for _, replica := range c.chain.Replicas { // Each must add up the balances again, beside the deposits and the payout since.
		replica.Kill()
	}
	must(t, c.chain.Start(c.ctx, c.chain.Replicas))
	c.run(repairBy + `await says 'exceed the escrow by $0.01' kestrel status --watchers=`)
	c.exits(1, "kestrel deposit 2 --watchers= --providers=", "nothing was deposited")
	c.run(repairBy + "kestrel pay escrow 0.01; await kestrel deposit 2 --watchers= --providers=")
}
