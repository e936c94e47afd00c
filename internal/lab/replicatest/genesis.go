// Package replicatest makes the small chains on which the replica's packages are tested.
package replicatest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// These describe the [Genesis].
const (
	Accounts = 16
	Funds    = 1_000_000 // of each, on the ledger and in Kestrel
	Seated   = 0         // the account that holds a seat
)

// Secret is the key of a numbered account.
func Secret(i int) ed25519.PrivateKey {
	secret, made := secrets.Load(i)
	if !made {
		seed := sha256.Sum256(fmt.Append(nil, i))
		secret, _ = secrets.LoadOrStore(i, ed25519.NewKeyFromSeed(seed[:]))
	}
	return slices.Clone(secret.(ed25519.PrivateKey))
}

var secrets sync.Map // Tests ask for the same few keys at every block.

// Account is the address of a numbered account.
func Account(i int) chain.Key { return chain.KeyOf(Secret(i)) }

// Constants are the reference ones, with quick blocks and no fee.
func Constants() chain.Constants {
	c := chain.Reference()
	c.BlockTime, c.MoveFee = chain.Duration(50*time.Millisecond), 0
	return c
}

// Genesis has [Accounts] accounts and one seat.
func Genesis(t testing.TB, c chain.Constants) *genesis.Genesis {
	g := &genesis.Genesis{Name: t.Name(), Constants: c, Seats: []genesis.Seat{{Account: Seated, Stake: c.Bond}}}
	for i := range Accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: Account(i), Ledger: Funds, Kestrel: Funds})
	}
	must(t, g.Finalize())
	return g
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// QuickEpochs are [Constants] under which an epoch is settled within a second.
func QuickEpochs() chain.Constants {
	constants := Constants()
	constants.EpochBlocks, constants.TraceBits = 1, 12
	constants.Window, constants.TicksPerMove, constants.CensorshipBudget, constants.AbsenceBudget = 15, 1, 0, 0
	return constants
}
