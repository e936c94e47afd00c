package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Bug 1383. The chain allows 3,200 claims.
func TestUsersBlocksAreSmallOnlyWhileAnEighthOfAllBondsIsInDispute(t *testing.T) {
	const users, lane = 20_000, 1536
	for claims, want := range map[int]int{401: users, 402: 8192 + lane} {
		m := newDispute(t, claims)
		for i := range users {
			m.send(chain.OK, "stuffing", chain.Entry{Sender: key(i % accounts), Expiry: 50, Salt: uint64(i), Tip: 1, Move: payment})
		}
		if got, price := len(m.block()), m.pool.Rates().Slot; got != want {
			t.Errorf("beside %d claims a block holds %d moves, want %d", claims, got, want)
		} else if (price > 1) != (want < users) {
			t.Errorf("beside %d claims a slot costs %d", claims, price)
		}
	}
}

// newDispute is a market with a new chain's blocks, and a game with so many claims.
func newDispute(t *testing.T, claims int) market {
	g := &genesis.Genesis{Constants: chain.Continuous.Base()}
	g.Constants.TraceBits, g.Constants.EpochBlocks, g.Constants.Bond = 20, 5, 1
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(i), Ledger: 1e6})
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: 99})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{T: t, ledger: l, pool: instant.New[string]()}
	b.closeEpoch()
	for i := range claims {
		b.add("claim", i%accounts, overlay.BlankClaim(g.Constants, 1, chain.StateRoot{byte(i), byte(i >> 8)}))
	}
	b.block()
	return market{b}
}
