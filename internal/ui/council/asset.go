package council

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// AssetAction is what an AssetProposal does.
type AssetAction string

// The council can do these three things to the list of assets.
const (
	List         AssetAction = "list"
	ChangeIssuer AssetAction = "change_issuer"
	StopMinting  AssetAction = "stop_minting"
)

// AssetProposal is the file that the members pass around to list an asset, or to change or stop its issuer.
// What they sign fixes the asset by the hash of its listing, so a member with no network can trust the symbol that Describe shows.
type AssetProposal struct {
	Genesis *genesis.Genesis `json:"genesis"`
	InForce *chain.Terms     `json:"in_force,omitempty"` // They name the council. It is nil while those of the genesis are.
	Serial  uint64           `json:"serial"`

	Action AssetAction    `json:"action"`
	Asset  *chain.Listing `json:"asset,omitempty"` // It is nil for dollars.
	Issuer chain.Key      `json:"issuer,omitzero"` // the new one, for ChangeIssuer

	Signatures Signatures `json:"signatures"`
}

// BeginAsset returns the next change of the list of assets, which as yet has no action.
func BeginAsset(ctx context.Context, ledger *client.Client) (*AssetProposal, error) {
	amendment, err := Begin(ctx, ledger)
	if err != nil {
		return nil, err
	}
	if !amendment.old().Constants.Has(chain.Assets) {
		return nil, errors.New("this chain's edition has no assets; docs/runbook/edition-5.md says how to amend it")
	}
	listed, err := ledger.Assets(ctx)
	if err != nil {
		return nil, err
	}
	return &AssetProposal{Genesis: amendment.Genesis, InForce: amendment.InForce, Serial: listed.Serial + 1}, nil
}

// ProposeListing makes it the listing of a new asset.
func (p *AssetProposal) ProposeListing(ctx context.Context, ledger *client.Client, listing chain.Listing) error {
	p.Action, p.Asset = List, &listing
	if err := p.Check(); err != nil {
		return err
	} else if !p.terms().Constants.Kernel() {
		return errors.New("only the kernel keeps assets apart; move to it with kestrel amend propose --kernel")
	}
	_, err := ledger.Asset(ctx, listing.Symbol)
	if err == nil {
		return fmt.Errorf("%s is listed already, and no asset is ever taken off the list; choose another symbol", listing.Symbol)
	} else if errors.Is(err, chain.UnknownAsset) {
		return nil
	}
	return err
}

// ProposeIssuer makes it the change of an asset's issuer. With a zero key, it stops the minting.
func (p *AssetProposal) ProposeIssuer(ctx context.Context, ledger *client.Client, name string, issuer chain.Key) error {
	asset, err := ledger.Asset(ctx, name)
	if err != nil {
		return err
	}
	if p.Action, p.Issuer = ChangeIssuer, issuer; issuer == (chain.Key{}) {
		p.Action = StopMinting
	}
	if d := asset.Denomination.Chain(); !d.IsDollars() {
		p.Asset = &chain.Listing{Symbol: d.Symbol, Decimals: d.Decimals}
		if p.Asset.Issuer.UnmarshalText([]byte(asset.FirstIssuer)) != nil || p.Asset.ID() != d.ID {
			return errors.New("the replica's listing of that asset does not match its id")
		}
	}
	return p.Check()
}

// ReadAsset reads a proposal, and checks it.
func ReadAsset(path string) (*AssetProposal, error) {
	p := new(AssetProposal)
	return p, readChecked(path, p)
}

// Encode is the proposal's file.
func (p *AssetProposal) Encode() []byte { return encode(p) }

// Check refuses a proposal whose parts do not fit its action, since the move would then differ from what Describe says.
func (p *AssetProposal) Check() error {
	hasIssuer := p.Issuer != chain.Key{}
	fits := map[AssetAction]bool{List: p.Asset != nil && !hasIssuer, ChangeIssuer: hasIssuer, StopMinting: !hasIssuer}
	switch {
	case p.Genesis == nil || p.Serial == 0 || !fits[p.Action]:
		return errors.New("it is not a proposal about an asset; kestrel asset propose writes one")
	case hasIssuer && p.Issuer.SmallOrder():
		return fmt.Errorf("anyone can sign for the issuer's key, %s", p.Issuer)
	case p.Asset != nil:
		return p.Asset.Validate()
	}
	return nil
}

func (p *AssetProposal) terms() *chain.Terms { return cmp.Or(p.InForce, p.Genesis.Terms()) }

func (p *AssetProposal) denomination() chain.Denomination {
	if p.Asset == nil {
		return chain.Denomination{}
	}
	return p.Asset.Denomination()
}

// councilMove is a chain.ListAsset or a chain.SetIssuer.
type councilMove interface {
	chain.Move
	ToSign(chain.ID) []byte
}

func (p *AssetProposal) move(approvals []chain.Approval) councilMove {
	if p.Action == List {
		return chain.ListAsset{Serial: p.Serial, Listing: *p.Asset, Approvals: approvals}
	}
	return chain.SetIssuer{Serial: p.Serial, Asset: p.denomination().ID, Issuer: p.Issuer, Approvals: approvals}
}

// Ballot takes the members' signatures.
func (p *AssetProposal) Ballot() Ballot {
	return Ballot{p.terms(), p.move(nil).ToSign(p.Genesis.ID()), &p.Signatures}
}

// Describe puts the proposal in plain words.
func (p *AssetProposal) Describe() string {
	d, c := p.denomination(), p.terms().Constants
	text := fmt.Sprintf("Change %d of the assets of chain %s %q\n", p.Serial, p.Genesis.ID(), p.Genesis.Name)
	switch p.Action {
	case List:
		text += fmt.Sprintf("  It lists %s, with %s, at once and for good.\nIssuer   %s\n         That key may mint up to %s, and burn.\n",
			d.Symbol, phrase.Count(int(d.Decimals), "decimal"), p.Asset.Issuer, d.Format(chain.MaxSupply))
	case ChangeIssuer:
		text += fmt.Sprintf("  It stops the minting of %s at once, and gives it a new issuer.\nIssuer   %s\nNotice   That key may mint after %s.\n",
			d.Name(), p.Issuer, phrase.Blocks(c.UnbondBlocks, c.BlockTime))
	case StopMinting:
		text += fmt.Sprintf("  It stops the minting of %s at once. Its issuer may still burn.\n", d.Name())
	}
	if !d.IsDollars() {
		text += fmt.Sprintf("Asset    %s\n", d.ID)
	}
	return text + p.Ballot().describe()
}

// Announce sends the proposal, which takes effect in its block. It is safe to repeat.
func (p *AssetProposal) Announce(ctx context.Context, ledger *client.Client) error {
	ballot := p.Ballot()
	if err := ballot.checkQuorum("kestrel asset sign"); err != nil {
		return err
	}
	err := send(ctx, ledger, p.Genesis.ID(), p.move(ballot.approvals()))
	if !errors.Is(err, chain.WrongSerial) {
		return err
	}
	return p.CheckInForce(ctx, ledger)
}

// CheckInForce fails unless the asset is as the proposal would have it.
func (p *AssetProposal) CheckInForce(ctx context.Context, ledger *client.Client) error {
	d := p.denomination()
	asset, err := ledger.Asset(ctx, d.Name())
	switch {
	case err != nil && !errors.Is(err, chain.UnknownAsset):
		return err
	case err == nil && asset.Denomination.Chain() == d && p.holdsOf(asset):
		return nil
	}
	return fmt.Errorf("it is not in force, and the list of assets is not ready for change %d, as when another came first; propose it again", p.Serial)
}

func (p *AssetProposal) holdsOf(asset *api.Asset) bool {
	stopped := !asset.Minting && asset.MintsFrom == 0
	switch p.Action {
	case ChangeIssuer:
		return asset.Issuer == p.Issuer.String() && !stopped
	case StopMinting:
		return stopped
	case List:
	}
	return true
}
