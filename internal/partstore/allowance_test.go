package partstore

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/door"
	"github.com/kestrel-bridge/kestrel/internal/parts"
	"github.com/kestrel-bridge/kestrel/internal/pause"
)

// These tests run on a simulated clock, so their times are exact on any machine.

const stateParts = 64

func testAllowances() *allowances {
	return newAllowances(&Store{mostCost: stateParts * parts.Span})
}

func as(ctx context.Context, seat int) context.Context {
	return door.WithSeat(ctx, chain.Key{byte(seat)})
}

func TestASeatGetsItsShareWhile199DownloadOnEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := testAllowances()
		ctx, cancel := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		var served atomic.Int64
		for i := range 199 * door.MaxHTTPConnections {
			flood.Go(func() {
				for ctx.Err() == nil {
					// Hanging up in the queue must not be a way to hold more places in it.
					call, hangUp := context.WithCancel(as(ctx, 1+i%199))
					timer := time.AfterFunc([]time.Duration{80 * time.Millisecond, time.Hour}[i%2], hangUp)
					if a.awaitDownload(call, parts.Span-parts.ServingOverhead) == nil {
						served.Add(1)
					}
					timer.Stop()
					hangUp()
				}
			})
		}
		downloadTime := func() time.Duration {
			began := time.Now()
			for range stateParts { // of a quarter of the size that the others ask for
				if err := a.awaitDownload(as(ctx, 0), parts.Span/4-parts.ServingOverhead); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(began)
		}
		const share = stateParts / 4 * 200 * time.Second / parts.ServingRate
		if took := downloadTime(); took > share+share/10 || served.Load() > int64(parts.ServingRate*(took.Seconds()+0.1)) {
			t.Errorf("as the flood began it took %v, with a share that gives %v, and the others got %d parts", took, share, served.Load())
		}
		pause.For(ctx, 10*time.Second)
		if took := downloadTime(); took > share/20 {
			t.Errorf("once the others had used their allowances it took %v", took)
		}
		for range 3 { // which uses up its own
			downloadTime()
		}
		const spareShare = share * parts.ServingRate / spareRate
		if took := downloadTime(); took > spareShare+spareShare/20 || took < share {
			t.Errorf("beyond its allowance it took %v, with a share that gives %v", took, spareShare)
		}
		cancel()
		flood.Wait()
	})
}

func TestOnlyUselessUploadsArePaidForAndOnlyByTheirSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := testAllowances(), time.Now()
		liar, honest := as(t.Context(), 1), as(t.Context(), 2)
		for range wasteBurst + 10*wasteRate {
			a.chargeWaste(liar)
		}
		for range 1000 {
			if a.awaitUpload(honest) != nil || time.Since(began) > 0 {
				t.Fatal("a seat waited that had wasted nothing")
			}
		}
		if err := a.awaitUpload(liar); err != nil || time.Since(began) != 10*time.Second {
			t.Errorf("the liar waited %v: %v", time.Since(began), err)
		}
	})
}
