// Package wait holds the few ways in which goroutines here wait for a time, a
// value or each other. Each of them ends when its context does.
package wait

import (
	"context"
	"time"
)

// For waits for d, and reports false if ctx has ended.
func For(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		// Under synctest, two timers that are already due can crash the race detector (golang.org/issue/78156).
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Holding runs do while it holds one of the places in a channel. Those who wait
// for a place get one in the order in which they came.
func Holding(ctx context.Context, places chan struct{}, do func() error) error {
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Wake wakes the goroutine that waits on a channel of capacity 1, now or when it
// next looks. It never blocks.
func Wake(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
