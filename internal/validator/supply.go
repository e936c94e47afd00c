package validator

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// leastSupplyPause spares the replicas when blocks are quick and validators many.
const leastSupplyPause = 250 * time.Millisecond

// startSupplying supplies every replica until stop is called. A watcher supplies none.
func (v *Validator) startSupplying(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var suppliers sync.WaitGroup
	for i, replica := range v.States {
		if v.Secret != nil {
			suppliers.Go(func() { v.supply(ctx, i+1, replica) })
		}
	}
	return func() {
		cancel()
		suppliers.Wait()
	}
}

// supply gives one replica the parts that it lacks, until ctx ends. It asks in
// every block, so a new confirmation, a wiped replica and a damaged file are
// all noticed in the same way. The defence never waits for it.
func (v *Validator) supply(ctx context.Context, number int, replica api.StatesClient) {
	for failing := false; ; {
		atHand := sync.OnceValue(func() partclient.Shelf { return partsOf(v.store.states()) })
		stored, err := partclient.Supply(ctx, replica, func(id parts.ID) []byte { return atHand()(id) })
		if err != nil && !failing && ctx.Err() == nil {
			v.Log.Info("cannot supply a replica with states, and will keep trying", "replica", number, "error", err)
		}
		failing = err != nil
		v.uploaded.Add(uint64(stored))
		if stored == 0 && !wait.For(ctx, max(time.Duration(v.Genesis.Constants.BlockTime), leastSupplyPause)) {
			return
		}
	}
}
