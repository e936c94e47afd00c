// Package genesis is a chain's starting point, which every daemon is given as
// part of its configuration. The rules import it, so it opens no files: package
// genesisdir does that.
package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Genesis describes a new chain. Treat it as read-only once it is finalized.
type Genesis struct {
	Name      string          `json:"name"` // tells apart chains that are otherwise the same
	Constants chain.Constants `json:"constants"`
	Program   trace.Program   `json:"program"`
	Start     chain.StateRoot `json:"start"` // the machine's root, with Guest loaded and Balances filled in
	Seats     []Seat          `json:"seats"`
	// Authority is the key that signed the replicas' certificates. It lets a
	// seat tell a replica from anyone else who answers at its address.
	Authority chain.Key `json:"authority"`
	// Trial says that the chain is only for play money. It may lack safe timing and beacons, so the promises do not hold on it.
	Trial bool `json:"trial,omitzero"`
	// NoData says that the guest was not approved for data in its calls, though the edition has that.
	NoData bool `json:"no_data,omitzero"`
	// Assets are listed from the start, with the numbers from 1. Issuer, unless it is zero, may mint and burn dollars.
	Assets []chain.Listing `json:"assets,omitempty"`
	Issuer chain.Key       `json:"issuer,omitzero"`

	// Finalize sets these.
	GuestDigest    chain.Hash `json:"guest_digest"`
	AccountsDigest chain.Hash `json:"accounts_digest"`

	Guest    []byte    `json:"-"`
	Accounts []Account `json:"-"` // in the order of their indexes
}

// Account is an account that exists from the start.
type Account struct {
	Key     chain.Key
	Ledger  uint64
	Kestrel uint64 // backed by the escrow
	// Unless Asset is 0, the account is a purse of that asset. Its key needs a dollar account before it.
	Asset chain.AssetNumber
}

// MaxAccountSize is the length of one account in EncodeAccounts, if the genesis lists assets.
const MaxAccountSize = 32 + 8 + 8 + 2

// AccountSize is the length of one account in EncodeAccounts.
func (g *Genesis) AccountSize() int {
	if len(g.Assets) == 0 {
		return MaxAccountSize - 2
	}
	return MaxAccountSize
}

// Founder is an account to be put in a genesis, with a seat if it has a stake.
type Founder struct {
	Account
	Stake uint64
}

// Seat is a seat that is taken from the start.
type Seat struct {
	Account chain.Account `json:"account"`
	Stake   uint64        `json:"stake"`
	// Playing is the key that plays for the seat. If it is zero, the account's own key does.
	Playing chain.Key `json:"playing,omitzero"`
}

// Finalize checks the genesis, and pins its guest and its accounts.
func (g *Genesis) Finalize() error {
	g.GuestDigest, g.AccountsDigest = sha256.Sum256(g.Guest), sha256.Sum256(g.EncodeAccounts())
	return g.Validate()
}

// ID is the id of the chain that starts from a finalized genesis.
func (g *Genesis) ID() chain.ID { return sha256.Sum256(g.Manifest()) }

// Terms are those of the first epoch. Their council is the authority alone, unless anyone can sign for that key.
func (g *Genesis) Terms() *chain.Terms {
	t := &chain.Terms{Constants: g.Constants, Guest: g.GuestDigest, Program: g.Program, NoData: g.NoData, Quorum: 1}
	if !g.Authority.SmallOrder() {
		t.Council = []chain.Key{g.Authority}
	}
	return t
}

// MaxManifest bounds a manifest, so that it can be fetched as one part.
const MaxManifest = 128 << 10

// Manifest is all of a finalized genesis but its guest and its accounts.
func (g *Genesis) Manifest() []byte {
	text, err := json.Marshal(g)
	if err != nil {
		panic(err) // no field can fail to marshal
	}
	return text
}

// ParseManifest is the inverse of Manifest.
func ParseManifest(text []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := json.Unmarshal(text, g); err != nil {
		return nil, fmt.Errorf("reading a manifest: %w", err)
	}
	if g.ID() != sha256.Sum256(text) {
		return nil, errors.New("the manifest is of another release")
	}
	return g, g.Constants.Validate()
}

// Balances are the accounts' balances in Kestrel.
func (g *Genesis) Balances() []uint64 {
	balances := make([]uint64, len(g.Accounts))
	for i, a := range g.Accounts {
		balances[i] = a.Kestrel
	}
	return balances
}

// Validate makes sure, among other things, that all the money there is fits
// in a uint64, so that no sum of balances can overflow.
func (g *Genesis) Validate() error {
	if err := g.Constants.Validate(); err != nil {
		return err
	}
	if err := g.Terms().CheckContract(); err != nil {
		return err
	}
	if len(g.Accounts) > abi.MaxAccounts {
		return fmt.Errorf("%d accounts, but the guest holds at most %d", len(g.Accounts), abi.MaxAccounts)
	}
	if uint64(len(g.Seats)) > g.Constants.Seats {
		return fmt.Errorf("%d validators, but there are %d seats", len(g.Seats), g.Constants.Seats)
	}
	if size := len(g.Manifest()); size > MaxManifest {
		return fmt.Errorf("the manifest has %d bytes, and may have %d; let some validators take their seats later", size, MaxManifest)
	}
	var supply, overflow uint64
	add := func(amount uint64) {
		var carry uint64
		supply, carry = bits.Add64(supply, amount, 0)
		overflow |= carry
	}
	seated := map[chain.Account]bool{}
	for _, s := range g.Seats {
		if int(s.Account) >= len(g.Accounts) || g.Accounts[s.Account].Asset != 0 || seated[s.Account] || s.Stake < g.Constants.Bond {
			return fmt.Errorf("the seat of account %d needs an account of its own and a bond", s.Account)
		}
		if s.Playing != (chain.Key{}) && s.Playing.SmallOrder() {
			return fmt.Errorf("anyone can sign for the playing key of account %d, %s", s.Account, s.Playing)
		}
		seated[s.Account] = true
		add(s.Stake)
	}
	for i, a := range g.Accounts {
		if a.Key.SmallOrder() {
			return fmt.Errorf("anyone can sign for the key of account %d, %s", i, a.Key)
		}
		if a.Asset == 0 {
			add(a.Ledger)
			add(a.Kestrel)
		}
	}
	if overflow != 0 {
		return errors.New("the money at genesis does not fit in 64 bits")
	}
	return g.checkAssets()
}

// EncodeAccounts returns the bytes that AccountsDigest pins.
func (g *Genesis) EncodeAccounts() []byte {
	w := make(wire.Writer, 0, g.AccountSize()*len(g.Accounts))
	for _, a := range g.Accounts {
		w.B32(a.Key)
		w.U64(a.Ledger)
		w.U64(a.Kestrel)
		if len(g.Assets) > 0 {
			w = binary.LittleEndian.AppendUint16(w, uint16(a.Asset))
		}
	}
	return w
}
