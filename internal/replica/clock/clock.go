// Package clock gives a leader the time for its blocks, which one wrong clock cannot move ahead.
//
// The time that applications see never falls, so a single block from next year would pin it for a year. Each replica
// therefore knows how far its peers' clocks are from its own, and one that is well ahead of the median goes by the median.
// See journal/the-applications-clock.md.
package clock

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// Tolerance is how far a clock may be ahead of the median, and still be used. It is well above any answer's delay.
	Tolerance = 5 * time.Second

	path = "/clock"
	// The peers are asked so often, and more often until enough have answered to give a median.
	every, atFirst = 30 * time.Second, 500 * time.Millisecond
	// fewest clocks, its own included, are needed to tell which one is wrong.
	fewest = 3
)

// Clock is safe for concurrent use.
type Clock struct {
	Peers []peerport.ID
	// Ask returns what a peer's wall clock says.
	Ask func(context.Context, peerport.ID) (time.Time, error)
	// Wall is this machine's wall clock, which may be set at any moment.
	Wall func() time.Time
	// Patience is the longest that a block waits for the peers' answers.
	Patience time.Duration
	Log      *slog.Logger

	mu       sync.Mutex
	readings map[peerport.ID]reading
	wasFast  bool
}

// reading is a peer's time, and when it came by the monotonic clock. So it stays true if this machine's wall clock is set.
type reading struct{ told, came time.Time }

// New returns the clock of a replica, and has the replica tell its own time on a mux.
func New(mux *http.ServeMux, peers peerport.Peers, patience time.Duration, log *slog.Logger) *Clock {
	c := &Clock{Peers: peers.IDs, Wall: time.Now, Patience: patience, Log: log}
	mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
		_ = binary.Write(w, binary.LittleEndian, c.Wall().UnixMilli()) // The peer asks again.
	})
	c.Ask = func(ctx context.Context, peer peerport.ID) (time.Time, error) {
		var millis int64
		err := peers.Get(ctx, peer, path, Tolerance, func(from io.Reader) error { return binary.Read(from, binary.LittleEndian, &millis) })
		return time.UnixMilli(millis), err
	}
	return c
}

// Run keeps the readings fresh while they are needed, so that a new leader need not wait for them. It returns when ctx ends.
func (c *Clock) Run(ctx context.Context, needed func() bool) error {
	for ctx.Err() == nil {
		if needed() {
			c.askAll(ctx, Tolerance/2)
		}
		if _, known := c.lead(); known {
			wait.For(ctx, every)
		} else {
			wait.For(ctx, atFirst)
		}
	}
	return nil
}

// Now is the time for a block.
func (c *Clock) Now(ctx context.Context) time.Time {
	excess := c.excess(ctx)
	return c.Wall().Add(-excess)
}

// excess is how much to take off the wall clock. It is 0 unless that is more than Tolerance ahead of the median.
// It asks the peers first only if the readings say that it is, since all their clocks may have been set since.
func (c *Clock) excess(ctx context.Context) time.Duration {
	lead, _ := c.lead()
	if lead > Tolerance {
		c.askAll(ctx, c.Patience)
		lead, _ = c.lead()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	wasFast := c.wasFast
	if c.wasFast = lead > Tolerance; !c.wasFast {
		return 0
	}
	if !wasFast {
		c.Log.Warn("this machine's clock is fast, so its blocks get the other replicas' time; set it", "by", lead.Round(time.Second))
	}
	return lead
}

// lead is by how much the wall clock is ahead of the median. Of two in the middle it takes the earlier, since a slow clock pins nothing.
func (c *Clock) lead() (_ time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own, offsets := c.Wall(), []time.Duration{0}
	for _, r := range c.readings {
		offsets = append(offsets, r.told.Add(time.Since(r.came)).Sub(own))
	}
	if len(offsets) < fewest {
		return 0, false
	}
	slices.Sort(offsets)
	return -offsets[(len(offsets)-1)/2], true
}

// askAll leaves the last reading of a peer that does not answer in time.
func (c *Clock) askAll(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	for _, peer := range c.Peers {
		asking.Go(func() {
			if told, err := c.Ask(ctx, peer); err == nil {
				c.note(peer, told)
			}
		})
	}
	asking.Wait()
}

func (c *Clock) note(peer peerport.ID, told time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readings == nil {
		c.readings = map[peerport.ID]reading{}
	}
	c.readings[peer] = reading{told.Round(0), time.Now()}
}
