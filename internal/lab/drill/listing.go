package drill

import (
	"crypto/ed25519"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// This file plays the life of an asset that is listed during a run: the council, its issuer and a few holders.

const (
	newHolders = 3
	minted     = 1000_000
)

// startListing begins one of the scenario's listings. It is called with the lock held, and the run lasts until it has ended.
func (d *director) startListing(number int) {
	d.injector.pending++
	d.busy.Go(func() {
		defer d.injector.finished()
		if err := d.playListing(number); err != nil && d.ctx.Err() == nil {
			d.fail(fmt.Errorf("listing %d: %w", number+1, err))
		}
	})
}

func (d *director) playListing(number int) error {
	issuer, council := load.Issuer(d.Seed), d.layout.Secrets[setup.AuthorityKey]
	approve := func(statement []byte) []chain.Approval {
		return []chain.Approval{{Key: chain.KeyOf(council), Signature: [ed25519.SignatureSize]byte(ed25519.Sign(council, statement))}}
	}
	for d.listed.Load() < int64(number) && wait.For(d.ctx, pollTime) { // Each needs the serial after the last one's.
	}
	defer d.listed.Add(1)
	list := chain.ListAsset{Serial: 2*uint64(number) + 1, Listing: chain.Listing{Symbol: fmt.Sprint("NEW", number+1), Decimals: 6, Issuer: chain.KeyOf(issuer)}}
	list.Approvals = approve(list.ToSign(d.genesis.ID()))
	if err := d.insist(council, list); err != nil {
		return err
	}
	d.narrator.say(d.height(), ledger, "the council lists %s", list.Listing.Symbol)

	asset := list.Listing.ID()
	var holders errgroup.Group
	for i := range newHolders {
		holders.Go(func() error { return d.holdAsset(asset, d.secretOf("holder of "+list.Listing.Symbol, i)) })
	}
	if err := holders.Wait(); err != nil {
		return err
	}
	stop := chain.SetIssuer{Serial: list.Serial + 1, Asset: asset}
	stop.Approvals = approve(stop.ToSign(d.genesis.ID()))
	if err := d.insist(council, stop); err != nil {
		return err
	}
	return d.insist(issuer, chain.Burn{Sum: chain.Sum{Asset: asset, Units: newHolders * minted / 2}})
}

// holdAsset has a new key take an asset into Kestrel and out again, and redeem half of it.
func (d *director) holdAsset(asset chain.AssetID, holder ed25519.PrivateKey) error {
	issuer, self, opening := load.Issuer(d.Seed), chain.KeyOf(holder), 200*d.Chain.AccountFee
	of := func(units uint64, move chain.Move) chain.Move {
		return chain.WithSum(move, chain.Sum{Asset: asset, Units: units})
	}
	for _, step := range []struct {
		by   ed25519.PrivateKey
		move chain.Move
	}{
		{issuer, of(minted, chain.Mint{To: self, MaxAccountFee: opening})},
		{issuer, chain.Pay{To: self, Amount: 2*opening + 100*d.Chain.MoveFee}},
		{holder, of(minted/2, chain.Deposit{To: self})},
		{holder, of(minted/4, chain.Withdraw{To: self})},
		{holder, of(minted/2, chain.Pay{To: chain.KeyOf(issuer), MaxAccountFee: opening})},
	} {
		if err := d.insist(step.by, step.move); err != nil {
			return err
		}
	}
	return nil
}
