package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClockWaitsForTicksUnlessItRunsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ByTicks(time.Second)
		after := func(sleep, want time.Duration) {
			t.Helper()
			time.Sleep(sleep)
			if got := c.Elapsed(); got != want {
				t.Fatalf("it reads %s, want %s", got, want)
			}
		}
		after(time.Hour, 0)
		after(time.Second, time.Second)
		after(time.Minute, 3*time.Second)
		c.Tick()
		after(time.Minute, 4*time.Second)

		for range 100 {
			c.Tick() // A burst of old news is no licence to run ahead later.
		}
		after(0, 4*time.Second)
		after(time.Minute, 7*time.Second)

		c.RunFree(true)
		after(10*time.Second, 17*time.Second)
		c.RunFree(false)
		after(time.Minute, 20*time.Second)
	})
}

func TestAWaitHoldsItsTicksHoweverSlowTheyAre(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{time.Second: 20 * time.Second, 5 * time.Second: 86 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, began := ByTicks(time.Second), time.Now()
			done := make(chan bool)
			go func() { done <- c.Await(t.Context(), 20*time.Second) }()
			for ticks := time.Tick(gap); ; c.Tick() {
				select {
				case <-ticks:
				case ok := <-done:
					if took := time.Since(began); !ok || took != want {
						t.Errorf("with a tick every %s it gave %v after %s, want %s", gap, ok, took, want)
					}
					return
				}
			}
		})
	}
}

func TestTheZeroClockKeepsRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var c Clock
		if !c.Await(ctx, time.Minute) || c.Elapsed() != time.Minute {
			t.Errorf("it reads %s after a minute", c.Elapsed())
		}
		if c.Await(ctx, 2*time.Hour) || c.Elapsed() != time.Hour {
			t.Errorf("it reads %s once its context has ended", c.Elapsed())
		}
	})
}
