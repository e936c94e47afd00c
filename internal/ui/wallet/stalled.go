package wallet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// replicaPatience is how long the replicas have to say how they are, once the ledger has failed to answer.
const replicaPatience = 2 * time.Second

// status is the ledger's Status. If that times out while some replicas answer for themselves,
// the fault is not in the user's settings, and the error gives theirs.
func (w *Wallet) status(ctx context.Context) (*api.StatusResponse, error) {
	status, err := ask(ctx, w, w.Ledger.Status)
	if !errors.Is(err, context.DeadlineExceeded) {
		return status, err
	}
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	answers := make([]*api.ReplicaResponse, w.Ledger.Len())
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() { answers[i], _ = w.Ledger.Pin(i).Replica(ctx) }) // One that fails is not listed.
	}
	asking.Wait()
	var said string
	for _, r := range answers {
		if r != nil && !r.Serving {
			said += fmt.Sprintf("\n  replica %d of %d, at block %d, says: %s", r.Id, r.Replicas, r.Height, r.Why)
		}
	}
	if said == "" {
		return nil, err
	}
	return nil, fmt.Errorf("the replicas that answer are not serving. If the whole ledger is stalled, every clock stands still and nothing is lost.%s", said)
}
