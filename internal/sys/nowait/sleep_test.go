package nowait_test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/nowait"
)

func TestASleepIsNeverShortAndEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sleep := nowait.Sleeper(ctx)
	for _, d := range []time.Duration{-time.Hour, 0, 1, 20 * time.Millisecond, 1, 5 * time.Millisecond} {
		if began := time.Now(); !sleep(d) || time.Since(began) < d {
			t.Errorf("a sleep of %v ended after %v", d, time.Since(began))
		}
	}
	time.AfterFunc(time.Millisecond, cancel)
	if sleep(time.Hour) || sleep(time.Minute) || sleep(0) {
		t.Error("a sleep outlasted its context")
	}
}
