package wait

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriterIsAloneInTheLockAndASimulatedClockGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock RWLock
		var readers, writers atomic.Int32
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() {
				for range 200 {
					enter, leave, count := lock.RLock, lock.RUnlock, &readers
					if rand.N(4) == 0 {
						enter, leave, count = lock.Lock, lock.Unlock, &writers
					}
					enter()
					count.Add(1)
					time.Sleep(rand.N(3 * time.Nanosecond))
					if w := writers.Load(); w > 1 || w == 1 && readers.Load() > 0 {
						t.Error("a writer has company")
					}
					count.Add(-1)
					leave()
				}
			})
		}
		all.Wait()
	})
}

func TestReadersAndWritersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock RWLock
		order := make(chan string, 3)
		write := func() { lock.Lock(); order <- "write"; lock.Unlock() }
		lock.RLock()
		for _, next := range []func(){write, write, func() { lock.RLock(); order <- "read"; lock.RUnlock() }} {
			go next()
			synctest.Wait()
		}
		if lock.TryRLock() {
			t.Fatal("a reader passes a writer that waits")
		}
		lock.RUnlock()
		if got := []string{<-order, <-order, <-order}; !slices.Equal(got, []string{"write", "read", "write"}) {
			t.Errorf("they go in the order %v", got)
		}
	})
}
