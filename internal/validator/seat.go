package validator

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// seatBlocks is how often the seat is looked at.
const seatBlocks = 30

// watchSeat warns of a key that has no seat. Its operator would otherwise learn
// of that only from refused moves, when the clocks are already running.
func (v *Validator) watchSeat(ctx context.Context) {
	if v.Secret == nil {
		return
	}
	key := chain.KeyOf(v.Secret)
	for ticks := time.Tick(seatBlocks * time.Duration(v.Genesis.Constants.BlockTime)); ; {
		if answer, err := v.Onlooker.Account(ctx, key); err == nil {
			seatless := answer.Account.GetSeat() == nil
			if was := v.seatless.Swap(seatless); seatless && !was {
				v.Log.Warn("this key has no seat, so its moves will be refused; take one with kestrel bond", "key", key)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
