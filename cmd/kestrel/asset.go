package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type assetCmd struct {
	Show     assetShowCmd     `cmd:"" help:"List the assets, show one, or put a proposal in plain words."`
	Mint     assetMintCmd     `cmd:"" help:"Make money on the ledger, as an asset's issuer."`
	Burn     assetBurnCmd     `cmd:"" help:"Destroy some of your own ledger balance, as an asset's issuer."`
	Propose  assetProposeCmd  `cmd:"" help:"Write a proposal to list an asset, to change its issuer, or to stop its minting."`
	Sign     assetSignCmd     `cmd:"" help:"Add a council member's signature to a proposal, with no network."`
	Announce assetAnnounceCmd `cmd:"" help:"Send a signed proposal to the ledger, where it takes effect at once."`
}

type assetShowCmd struct {
	Subject assetName `arg:"" optional:"" name:"symbol-or-file" help:"An asset's symbol or id, or a proposal's file, which needs no network. Without it, every asset is listed."`
	walletFlags
}

func (c *assetShowCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	switch subject := string(c.Subject); {
	case subject == "":
		return w.Assets(ctx)
	case exists(subject) || strings.ContainsAny(subject, "./"):
		p, err := council.ReadAsset(subject)
		if err == nil {
			fmt.Print(p.Describe())
		}
		return err
	}
	if err := w.UseAsset(ctx, string(c.Subject)); err != nil {
		return err
	}
	return w.ShowAsset(ctx)
}

// issuedFlags have no default asset, since a key may issue several.
type issuedFlags struct {
	Amount amount    `arg:"" help:"Such as 25.00."`
	Asset  assetName `env:"-" required:"" placeholder:"SYMBOL" help:"The asset's symbol or id, or USD for dollars."`
}

func (f issuedFlags) send(ctx context.Context, w *wallet.Wallet, move chain.Move) error {
	move, err := assetFlag{f.Asset}.withAmount(ctx, w, move, f.Amount)
	if err != nil {
		return err
	}
	return w.Send(ctx, move)
}

type assetMintCmd struct {
	issuedFlags
	To *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whose ledger balance gets it, if not your own."`
	recipientFlags
	signFlags
}

func (c *assetMintCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	to := orSigner(c.To, w)
	return c.send(ctx, w, chain.Mint{To: to, Tag: c.use(w)})
}

type assetBurnCmd struct {
	issuedFlags
	Tag tag `env:"-" placeholder:"TEXT" help:"A note, such as the number of the redemption. It is public."`
	signFlags
}

func (c *assetBurnCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return c.send(ctx, w, chain.Burn{Tag: chain.Tag(c.Tag)})
}

// newAsset is a listing that lacks its issuer, and is typed as EUR:2.
type newAsset chain.Listing

func (a *newAsset) UnmarshalText(text []byte) error {
	symbol, digits, _ := strings.Cut(trimmed(string(text)), ":")
	decimals, err := strconv.ParseUint(digits, 10, 8)
	if err != nil {
		return fmt.Errorf("%q is not a symbol and its decimals; write them as in EUR:2", text)
	}
	*a = newAsset{Symbol: symbol, Decimals: uint8(decimals)}
	return nil
}

type assetProposeCmd struct {
	councilFlags
	List   *newAsset  `env:"-" xor:"action" required:"" placeholder:"SYMBOL:DECIMALS" help:"List a new asset, such as EUR:2. It needs --issuer."`
	Change assetName  `env:"-" xor:"action" required:"" placeholder:"SYMBOL" help:"Give an asset, or USD, the issuer that --issuer names. That may mint only after a notice."`
	Stop   assetName  `env:"-" xor:"action" required:"" placeholder:"SYMBOL" help:"Stop an asset's minting at once, as when its issuer's key is stolen."`
	Issuer *chain.Key `env:"-" placeholder:"ADDRESS" help:"The key that may mint and burn."`
}

func (c *assetProposeCmd) Validate() error {
	switch {
	case c.Stop != "" && c.Issuer != nil:
		return errors.New("--stop takes no --issuer; --change also stops the old issuer at once")
	case (c.List != nil || c.Change != "") && (c.Issuer == nil || *c.Issuer == chain.Key{}):
		return errors.New("name the key that may mint with --issuer")
	}
	return nil
}

func (c *assetProposeCmd) Run(ctx context.Context) error {
	if err := c.refuseExisting(); err != nil {
		return err
	}
	return c.withLedger(ctx, func(ctx context.Context, ledger *client.Client) error {
		p, err := council.BeginAsset(ctx, ledger)
		switch {
		case err != nil:
		case c.List != nil:
			err = p.ProposeListing(ctx, ledger, chain.Listing{Symbol: c.List.Symbol, Decimals: c.List.Decimals, Issuer: *c.Issuer})
		case c.Change != "":
			err = p.ProposeIssuer(ctx, ledger, string(c.Change), *c.Issuer)
		default:
			err = p.ProposeIssuer(ctx, ledger, string(c.Stop), chain.Key{})
		}
		if err != nil {
			return err
		}
		return c.save(p)
	})
}

type assetSignCmd struct{ memberFlags }

func (c *assetSignCmd) Run(ctx context.Context) error {
	p, err := council.ReadAsset(c.File)
	if err != nil {
		return err
	}
	return c.sign(ctx, p)
}

type assetAnnounceCmd struct{ councilFlags }

func (c *assetAnnounceCmd) Run(ctx context.Context) error {
	p, err := council.ReadAsset(c.File)
	if err != nil {
		return err
	}
	return c.withLedger(ctx, func(ctx context.Context, ledger *client.Client) error {
		if err := p.Announce(ctx, ledger); err != nil {
			return err
		}
		fmt.Printf("Change %d of the assets is in force. kestrel asset show lists them.\n", p.Serial)
		return awaitWitnessed(ctx, ledger, func(*api.StatusResponse) error { return p.CheckInForce(ctx, ledger) })
	})
}
