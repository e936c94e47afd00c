package council

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestASignatureHoldsOnlyForTheProposalThatWasShown(t *testing.T) {
	member := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := chain.KeyOf(member)
	signed := AssetProposal{
		Genesis: &genesis.Genesis{Authority: key}, Serial: 1, Action: StopMinting, Asset: &chain.Listing{Symbol: "EUR", Decimals: 2, Issuer: key},
	}
	if err := signed.Ballot().Sign(member); err != nil || signed.Check() != nil || signed.Ballot().checkQuorum("") != nil {
		t.Fatalf("it is not signed: %v", err)
	}
	for name, change := range map[string]func(*AssetProposal){
		"serial":          func(p *AssetProposal) { p.Serial++ },
		"chain":           func(p *AssetProposal) { p.Genesis = &genesis.Genesis{Authority: key, Name: "other"} },
		"dollars":         func(p *AssetProposal) { p.Asset = nil },
		"symbol":          func(p *AssetProposal) { p.Asset = &chain.Listing{Symbol: "GBP", Decimals: 2, Issuer: key} },
		"action":          func(p *AssetProposal) { p.Action = List },
		"a new issuer":    func(p *AssetProposal) { p.Action, p.Issuer = ChangeIssuer, key },
		"a hidden issuer": func(p *AssetProposal) { p.Issuer = key },
	} {
		changed := signed
		if change(&changed); changed.Ballot().checkQuorum("") == nil {
			t.Errorf("the signature holds after a change of the %s", name)
		}
	}
	if signed.Issuer = key; signed.Check() == nil {
		t.Error("a file that says that it stops the minting may name an issuer")
	}
}
