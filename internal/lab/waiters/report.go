//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// timeCommits returns a map from each height to when the first replica told of it.
func timeCommits(ctx context.Context) *sync.Map {
	commits := new(sync.Map)
	ca, _ := trust() // It has been read before.
	for _, addr := range addrs() {
		c, _ := client.Dial([]string{addr}, ca) // The address has been dialled before.
		go func() {
			for _, err := range c.Follow(ctx, 0, client.GameOnly(), client.OnHead(func(head uint64) { commits.LoadOrStore(head, time.Now()) })) {
				if err != nil && ctx.Err() == nil {
					fmt.Println("following a replica:", err)
				}
			}
		}()
	}
	return commits
}

// usage is that of all the replicas together.
type usage struct {
	at    time.Time
	cpu   time.Duration
	bytes int
}

func sample(replicas []*cluster.Daemon) usage {
	u := usage{at: time.Now()}
	for _, d := range replicas {
		u.cpu += d.Usage().CPU
		if p, err := procfs.NewProc(d.PID()); err == nil {
			stat, _ := p.Stat() // A replica that has ended shows in the results.
			u.bytes += stat.ResidentMemory()
		}
	}
	return u
}

func reportCosts(before, began, ended usage) {
	fmt.Printf("%d wallets wait: the replicas use %.2f cores in all, and %d MiB, which is %.1f KiB more for each wallet\n", *wallets,
		(ended.cpu-began.cpu).Seconds()/ended.at.Sub(began.at).Seconds(), ended.bytes>>20, float64(ended.bytes-before.bytes)/1024/float64(*wallets))
}

func spread(all []time.Duration) string {
	if len(all) == 0 {
		return "none"
	}
	slices.Sort(all)
	return fmt.Sprintf("median %.3f s, p99 %.3f, longest %.3f, of %d", all[len(all)/2].Seconds(), all[len(all)*99/100].Seconds(), all[len(all)-1].Seconds(), len(all))
}

func reportResults(all []wallet, commits *sync.Map) error {
	var arrived, returned []time.Duration
	var wrong string
	paid := map[uint64]int{}
	for _, w := range all {
		at, seen := commits.Load(w.PaidIn)
		if w.Wrong != "" || !seen {
			wrong = cmp.Or(w.Wrong, "it named a block that no replica told of")
			continue
		}
		paid[w.PaidIn]++
		arrived, returned = append(arrived, w.Arrived.Sub(at.(time.Time))), append(returned, w.Returned.Sub(at.(time.Time)))
	}
	fmt.Printf("paid, by block: %v\nfrom the block to the wallet's socket: %s\nto the client's return: %s\n", paid, spread(arrived), spread(returned))
	if wrong != "" {
		return fmt.Errorf("%d wallets did not hear of their payouts; for one, %s", len(all)-len(arrived), wrong)
	}
	return nil
}

// others are users who do not wait. Ten times a second a new one connects, reads its account, and sends a transfer.
type others struct {
	mu           sync.Mutex
	reads, moves []time.Duration
	failed       int
}

func startOthers(ctx context.Context) *others {
	o := new(others)
	ca, _ := trust() // It has been read before.
	go func() {
		for i := 0; i < otherUsers && wait.For(ctx, 100*time.Millisecond); i++ {
			go o.visit(ctx, *wallets+i, ca)
		}
	}()
	return o
}

func (o *others) visit(ctx context.Context, user int, ca client.Option) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	c, _ := client.Dial(addrs(), ca, from(user, new(atomic.Int64))) // The addresses have been dialled before.
	defer c.Close()
	secret, began := load.Secret(1, user), time.Now()
	_, err := c.Account(ctx, chain.KeyOf(secret))
	read := time.Since(began)
	if err == nil {
		_, err = c.Send(ctx, secret, chain.Transfer{To: chain.KeyOf(load.Secret(1, 0)), Amount: 1})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.failed++
		return
	}
	o.reads, o.moves = append(o.reads, read), append(o.moves, time.Since(began)-read)
}

// report tells of the visits that have ended since the last report.
func (o *others) report(when string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	fmt.Printf("other users %s: %d failed; a first read: %s; a move: %s\n", when, o.failed, spread(o.reads), spread(o.moves))
	o.reads, o.moves, o.failed = nil, nil, 0
}
