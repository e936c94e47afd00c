package replica

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundOfScrubbingThatHangsDoesNotPutOffTheNextForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		takes := []time.Duration{time.Second, 5 * time.Second, time.Hour, 0}
		var pauses []time.Duration
		ended := time.Now()
		r := &Replica{blockTime: 2 * time.Second}
		must(t, r.keepScrubbing(ctx, func(context.Context) {
			pauses = append(pauses, time.Since(ended))
			time.Sleep(takes[len(pauses)-1])
			ended = time.Now()
			if len(pauses) == len(takes) {
				cancel()
			}
		}))
		if want := []time.Duration{time.Minute, time.Minute, 100 * time.Second, 5 * time.Minute}; !slices.Equal(pauses, want) {
			t.Errorf("the pauses were %v, and not %v", pauses, want)
		}
	})
}

// In scenarios/sybils.toml, bids came late in just those blocks in which all five replicas scrubbed.
func TestReplicasThatStartTogetherDoNotScrubInOneBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks := map[time.Duration]bool{}
		for id := range uint64(5) {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second+time.Millisecond)
			r, start := &Replica{blockTime: time.Second, scrubsAhead: scrubsAhead(id+1, time.Second)}, time.Now()
			must(t, r.keepScrubbing(ctx, func(context.Context) { blocks[time.Since(start).Truncate(time.Second)] = true }))
			cancel()
		}
		if len(blocks) != 5*3 {
			t.Errorf("three rounds of each took place in %v", blocks)
		}
	})
}
