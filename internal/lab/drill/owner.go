package drill

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// replacePlayingKey kills an honest validator, calls struck, and acts for the owner of its seat, who
// has no money on the ledger. The validator will start with a new key, which the fault's number names.
func (in *injector) replacePlayingKey(fault int, v *victim, struck func()) error {
	if err := v.harm(scenario.Kill, ""); err != nil {
		return err
	}
	struck()
	secret := in.secretOf("playing key of "+v.Name, fault)
	if err := in.namePlayingKey(v, secret); err != nil {
		return err
	}
	return v.ReplacePlayingKey(secret)
}

// nameNextKey replaces a seat's playing key as the runbook says, with no restart.
func (in *injector) nameNextKey(fault int, v *victim, struck func()) error {
	struck()
	secret := in.secretOf("playing key of "+v.Name, fault)
	for _, number := range in.sharingSeat(v) {
		if err := in.honest[number].GiveNextKey(in.ctx, secret); err != nil {
			return err
		}
	}
	return in.namePlayingKey(v, secret)
}

// sharingSeat lists the indices of an honest validator and of its twin, if it has one.
func (in *injector) sharingSeat(v *victim) []int {
	if in.Validators.Twins {
		return []int{0, 1}
	}
	return []int{slices.Index(in.honest, v)}
}

func (in *injector) namePlayingKey(v *victim, secret ed25519.PrivateKey) error {
	owner := in.owners[slices.Index(in.honest, v)]
	order, err := in.direct.Prepare(in.ctx, chain.KeyOf(owner), chain.Rekey{Key: chain.KeyOf(secret)})
	if err != nil {
		return fmt.Errorf("preparing a new playing key for %s: %w", v.Name, err)
	}
	// Only a seat's first rekey of an epoch is free, so a second waits for the next epoch.
	_, err = in.direct.SendOrder(in.ctx, owner, order)
	for errors.Is(err, chain.NoFunds) && wait.For(in.ctx, pollTime) {
		_, err = in.direct.SendOrder(in.ctx, owner, order)
	}
	if err != nil {
		return fmt.Errorf("replacing the playing key of %s: %w", v.Name, err)
	}
	for _, number := range in.sharingSeat(v) {
		in.taps.playWith(number, secret)
	}
	return nil
}
