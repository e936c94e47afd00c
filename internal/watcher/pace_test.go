package watcher

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// Blocks come in fours, as through a proxy that buffers them, so there is never a long silence (bug 610).
func TestAWatcherWhoseBlocksAreHeldBackIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		replica := new(slowLedger)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
		if err != nil {
			t.Fatal(err)
		}
		p := &process{genesis: &genesis.Genesis{Constants: chain.Reference()}, fresh: freshness{wanted: make(chan struct{}, 1)}}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go p.fresh.keepAsking(ctx, ledger, p.callPatience())
		go p.keepPace(ctx)
		for _, batch := range []uint64{1, 4, 1} {
			for block := range 60 {
				if height := replica.height.Add(1); height%batch == 0 {
					p.view.Set(view{heard: time.Now(), kestrel: kestrel{height: height}})
				}
				time.Sleep(p.blockTime())
				status, _ := watcher{process: p}.Status(ctx, &api.WatcherStatusRequest{})
				if block > 12 && (status.Ready != (batch == 1) || errors.Is(p.ready(), errBlocksLate) == status.Ready) {
					t.Fatalf("after %d blocks that come %d at a time it says %v, and %v", block, batch, status, p.ready())
				}
			}
		}
	})
}

func TestAWatcherWhoseBlocksAreHeldBackIsNotReadyAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		replica := new(slowLedger)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
		if err != nil {
			t.Fatal(err)
		}
		p := &process{genesis: &genesis.Genesis{Constants: chain.Reference()}, fresh: freshness{wanted: make(chan struct{}, 1)}}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		p.view.Set(view{heard: time.Now(), kestrel: kestrel{height: replica.height.Add(1)}})
		go p.fresh.keepAsking(ctx, ledger, p.callPatience())
		go p.keepPace(ctx)
		for range 2 {
			replica.height.Add(1)
			time.Sleep(p.blockTime())
		}
		if status, _ := (watcher{process: p}).Status(ctx, &api.WatcherStatusRequest{}); status.Ready {
			t.Errorf("no block has reached it since its start, and it says that it is ready")
		}
	})
}

// However its start falls among the batches, it is never ready. With no proxy it is ready within three blocks.
func TestAWatcherIsReadyOnlyOnceBlocksHaveComeInTime(t *testing.T) {
	for _, batch := range []uint64{1, 4, 5, 8, 20} {
		for start := batch; start < 2*batch; start++ {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client's probes end.
				replica := new(slowLedger)
				ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
				if err != nil {
					t.Fatal(err)
				}
				p := &process{genesis: &genesis.Genesis{Constants: chain.Reference()}, fresh: freshness{wanted: make(chan struct{}, 1)}}
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				replica.height.Store(start)
				p.view.Set(view{heard: time.Now(), kestrel: kestrel{height: start}})
				go p.fresh.keepAsking(ctx, ledger, p.callPatience())
				go p.keepPace(ctx)
				time.Sleep(p.blockTime() / 2)
				for block := range 40 {
					if ready := p.ready() == nil; ready && batch > 1 || !ready && batch == 1 && block >= 3 {
						t.Fatalf("%d blocks after block %d, of which %d come at a time, it says %v", block, start, batch, p.ready())
					}
					if height := replica.height.Add(1); height%batch == 0 {
						p.view.Set(view{heard: time.Now(), kestrel: kestrel{height: height}})
					}
					time.Sleep(p.blockTime())
				}
			})
		}
	}
}
