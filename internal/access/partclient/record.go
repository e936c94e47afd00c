package partclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrUnrecorded reports that a majority of the replicas keeps no such recorded state.
var ErrUnrecorded = errors.New("the replicas keep no such recorded state")

// AwaitRecord returns once any replica says that a state is recorded, so that a
// majority has had all of it. Before that it calls stuck, once, if a majority
// says otherwise or too few answer within the given time.
func AwaitRecord(ctx context.Context, replicas []api.StatesClient, root trace.StateRoot, silent time.Duration, stuck func(error)) error {
	var askers sync.WaitGroup
	defer askers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recorded, denied := make(chan struct{}, len(replicas)), make(chan struct{}, len(replicas))
	for _, replica := range replicas {
		askers.Go(func() {
			if awaitRecordAt(ctx, replica, root, sync.OnceFunc(func() { denied <- struct{}{} })) {
				recorded <- struct{}{}
			}
		})
	}
	silence := time.After(silent)
	for denials := 0; ; {
		if silence != nil && (denials > len(replicas)/2 || len(replicas) == 0) {
			silence = nil
			stuck(ErrUnrecorded)
		}
		select {
		case <-recorded:
			return nil
		case <-denied:
			denials++
		case <-silence:
			silence = nil
			stuck(ErrSilent)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitRecordAt asks one replica again and again. It reports false if ctx ends first.
func awaitRecordAt(ctx context.Context, replica api.StatesClient, root trace.StateRoot, denied func()) bool {
	for ; ctx.Err() == nil; wait.For(ctx, retryPause) {
		call, cancel := context.WithTimeout(ctx, batchPatience)
		answer, err := replica.Holdings(call, &api.HoldingsRequest{})
		cancel()
		if err != nil {
			continue
		}
		if slices.ContainsFunc(answer.States, func(h *api.Holding) bool { return h.Recorded && h.Root == root.String() }) {
			return true
		}
		denied()
	}
	return false
}
