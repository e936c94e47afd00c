package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// TestAFeedAddsUpToTheLedgerBalance has an account change its balance in every way that there is.
func TestAFeedAddsUpToTheLedgerBalance(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.UnbondBlocks = capital, 40 })
	ledger, watcher, bond := term.ledger(), client.DialWatcher(term.chain.Watchers[0].API), chain.Reference().Bond
	term.run("kestrel pay $(kestrel key new alice.key) 300000; kestrel key new bob.key")
	secret := term.secret("alice.key")
	alice, bob := chain.KeyOf(secret), chain.KeyOf(term.secret("bob.key"))
	for _, step := range []struct {
		move chain.Move
		tip  uint64
	}{
		{chain.Pay{To: bob, Amount: 7, MaxAccountFee: 5_00}, 2}, // This opens an account.
		{chain.Pay{To: alice, Amount: 8}, 0},
		{chain.Deposit{To: alice, Amount: 100_00}, 3},
		{chain.Transfer{To: bob, Amount: 9}, 0},
		{chain.Transfer{To: bob, Amount: 900_00}, 4}, // This is an overdraft.
		{chain.Withdraw{To: alice, Amount: 10}, 0},   // This is free.
		{chain.Withdraw{To: bob, Amount: 11}, 5},
		{chain.Stake{Amount: 2 * bond}, 0},
		{chain.Rekey{Key: bob}, 6},
		{chain.Rekey{Key: alice}, 0},
		{chain.Unstake{Amount: 2}, 7}, // The balance pays most of this tip.
		{chain.Unstake{Amount: 50}, 0},
		{chain.Stake{Amount: 80}, 0}, // Some of this was unbonding.
		{chain.Unstake{Amount: bond + bond/2}, 0},
	} {
		order, err := ledger.Prepare(term.ctx, alice, step.move)
		must(t, err)
		signed, err := order.Sign(secret, step.tip)
		must(t, err)
		_, err = ledger.Deliver(term.ctx, signed)
		must(t, err)
	}
	term.run("kestrel withdraw 25 --fast --key alice.key; kestrel withdraw 1 --wait --key alice.key; " +
		"until kestrel feed --key alice.key | grep return; do sleep 0.1; done")
	term.run("kestrel feed --key alice.key", "-$0.07 fee $1.03 [ledger -$1.10]", "rekey      to "+bob.String())

	providers := []chain.Key{chain.KeyOf(term.secret("provider1/provider.key")), chain.KeyOf(term.secret("provider2/provider.key"))}
	for key, want := range map[chain.Key]uint64{alice: 0, bob: 0, providers[0]: capital, providers[1]: capital} {
		account, err := ledger.Account(term.ctx, key)
		must(t, err)
		for page := (&api.FeedResponse{More: true}); page.More; {
			page, err = watcher.Feed(term.ctx, &api.FeedRequest{Key: key.String(), Cursor: page.Cursor, Limit: 5})
			must(t, err)
			for _, e := range page.Events {
				if e.At.Height <= account.Height {
					want += e.LedgerIn - e.LedgerOut
				}
			}
		}
		if account.Account.Balance != want {
			t.Errorf("%s holds %d, and its feed adds up to %d", key, account.Account.Balance, want)
		}
	}
}
