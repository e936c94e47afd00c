package setup

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Founding is what a new chain starts with.
type Founding struct {
	Name      string
	Constants chain.Constants
	Guest     []byte
	Authority chain.Key // from Layout.Certify
	Trial     bool
	NoData    bool

	Users      []genesis.Account // they come first, so they keep their indexes
	Validators []chain.Key       // each plays for a seat
	Owners     []chain.Key       // who own those seats, in the same order
	OwnerFunds uint64            // what each of those has on the ledger, for fees and tips
	Stake      uint64            // Each validator stakes this, or one bond if that is more.
	Others     []genesis.Founder // such as the attackers of a drill
	Providers  []genesis.Account // they come after those

	Assets []chain.Listing
	Issuer chain.Key         // of dollars, if they have one
	Purses []genesis.Account // they come last
}

// Genesis loads the guest, and returns the finalized genesis.
func (f Founding) Genesis() (*genesis.Genesis, error) {
	g := &genesis.Genesis{Name: f.Name, Constants: f.Constants, Guest: f.Guest, Authority: f.Authority, Trial: f.Trial, NoData: f.NoData, Accounts: f.Users}
	add := func(a genesis.Account, stake uint64, playing chain.Key) {
		if stake > 0 {
			g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(len(g.Accounts)), Stake: stake, Playing: playing})
		}
		g.Accounts = append(g.Accounts, a)
	}
	for i, key := range f.Validators {
		add(genesis.Account{Key: f.Owners[i], Ledger: f.OwnerFunds}, max(f.Stake, f.Constants.Bond), key)
	}
	for _, a := range f.Others {
		add(a.Account, a.Stake, chain.Key{})
	}
	g.Accounts, g.Assets, g.Issuer = append(append(g.Accounts, f.Providers...), f.Purses...), f.Assets, f.Issuer
	state, program, err := machine.Genesis(f.Guest, g.Balances(), g.AssetTable()...)
	if err != nil {
		return nil, fmt.Errorf("loading the guest: %w", err)
	}
	g.Program, g.Start = program, state.Root()
	if err := g.Finalize(); err != nil {
		return nil, fmt.Errorf("checking the genesis: %w", err)
	}
	return g, nil
}
