package drill

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// replacePlayingKey acts for the owner of an honest validator's seat, who has no money on the
// ledger. The validator is down, and will start with the new key. The fault's number names that key.
func (in *injector) replacePlayingKey(fault int, v *victim) error {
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
