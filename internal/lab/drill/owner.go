package drill

import (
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
	number := slices.Index(in.honest, v)
	owner, secret := in.owners[number], in.secretOf("playing key of "+v.Name, fault)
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
	in.taps.playWith(number, secret)
	return v.ReplacePlayingKey(secret)
}
