// Ticks follows the first epoch's game, and measures how many ticks each move of the true claim takes.
//
//	ticks [-pause PID] GENESIS REPLICAS OWNER
//
// The true claim is the one that OWNER sends. It replays the blocks on a ledger of its own, and stops once that
// claim has had nothing due for five ticks. It fails if a move was not in by the second tick after it fell due.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const promised, quietTicks = 2, 5

// Liars cannot make moves fall due faster than an honest validator answers them. So pause is off by default, and is set only
// to time a full lane. The moves that pile up count their ticks from its end. See journal/links.md.
var pause = flag.Int("pause", 0, "the validator's process, which is paused until a lane of its moves is due")

func main() {
	flag.Parse()
	if err := run(flag.Arg(0), strings.Split(flag.Arg(1), ","), flag.Arg(2)); err != nil {
		log.Fatal(err)
	}
}

func run(dir string, replicas []string, owner string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Minute)
	defer cancel()
	m := measure{due: map[chain.Node]uint64{}, took: map[uint64]int{}}
	g, unread := genesisdir.Read(dir)
	trust, untrusted := client.WithCAFile(filepath.Join(dir, "ca.pem"))
	if err := errors.Join(unread, untrusted, m.owner.UnmarshalText([]byte(owner))); err != nil {
		return err
	}
	l, unmade := ledger.New(g, judge.Check)
	blocks, undialled := client.Dial(replicas, trust)
	if err := errors.Join(unmade, undialled); err != nil {
		return err
	}
	for b, err := range blocks.Follow(ctx, 1) {
		if err == nil {
			m.countSeatless(b, l)
			err = l.Apply(b)
		}
		if err != nil {
			return err
		}
		if m.truth != nil && l.Game() == nil || m.quiet >= quietTicks {
			break
		}
		if l.Game() != nil {
			moves, bytes := m.block(b, l.Game())
			if err := m.timeLane(b, moves, bytes, g.Constants); err != nil {
				return err
			}
		}
	}
	return m.report()
}

// phase is how far the timing of a lane has come.
type phase int

const (
	early phase = iota
	paused
	resumed
	timed
)

type measure struct {
	owner chain.Key
	truth *chain.Node

	ticks, quiet uint64
	due          map[chain.Node]uint64 // Each fell due after so many ticks.
	took         map[uint64]int        // So many moves took each number of ticks.
	lies         int
	seatless     int // The senders of so many of the game's moves had given up their seats.

	lane                 phase
	resumedAt            time.Time
	laneMoves, laneBytes int // These have been in blocks since then.
}

func (m *measure) countSeatless(b *chain.Block, before *ledger.Ledger) {
	for _, e := range b.Entries {
		if _, seated := before.Seat(e.Sender); !seated && e.Move.Kind().Game() {
			m.seatless++
		}
	}
}

// block returns how many of the true claim's moves a block holds, and their size.
func (m *measure) block(b *chain.Block, g *game.Game) (moves, bytes int) {
	for _, e := range b.Entries {
		if claim, ok := e.Move.(chain.Claim); ok && e.Sender == m.owner {
			m.truth = new(g.Root(claim.Span))
		}
		if _, wasDue := m.due[chain.NameOf(e.Move).Node]; wasDue {
			moves, bytes = moves+1, bytes+chain.Size(e.Move)
		}
	}
	if m.truth == nil {
		return 0, 0
	}
	now := map[chain.Node]uint64{}
	for _, d := range g.Due(*m.truth) {
		now[d.Node] = 0
	}
	for node, since := range m.due {
		if _, still := now[node]; !still {
			m.took[m.ticks+1-since]++ // It is in by the tick that this block is, or precedes.
		}
	}
	if b.Tick {
		m.ticks++
		m.quiet++
	}
	for node := range now {
		now[node], m.quiet = m.ticks, 0
		if since, was := m.due[node]; was {
			now[node] = since
		}
	}
	m.due, m.lies = now, len(g.Claims())-1
	if moves > 0 || len(now) > 0 {
		fmt.Printf("block %d at %s: tick %-5t %4d true moves in %4d KB, %4d due\n", b.Height, time.UnixMilli(b.Time).Format("04:05.0"), b.Tick, moves, bytes/1000, len(now))
	}
	return moves, bytes
}

func (m *measure) timeLane(b *chain.Block, moves, bytes int, c chain.Constants) error {
	switch due := uint64(len(m.due)); {
	case *pause == 0:
	case m.lane == early && due >= c.LaneMoves/2:
		m.lane = paused
		return syscall.Kill(*pause, syscall.SIGSTOP)
	case m.lane == paused && due >= c.LaneMoves:
		m.lane, m.resumedAt = resumed, time.Now()
		for node := range m.due {
			m.due[node] = m.ticks
		}
		return syscall.Kill(*pause, syscall.SIGCONT)
	case m.lane == resumed:
		m.laneMoves, m.laneBytes = m.laneMoves+moves, m.laneBytes+bytes
		if c.LaneFull(uint64(m.laneMoves), uint64(m.laneBytes)) {
			m.lane = timed
			took := time.UnixMilli(b.Time).Sub(m.resumedAt).Round(time.Millisecond)
			fmt.Printf("a full lane: %d moves in %d KB were in blocks %v after the validator went on\n", m.laneMoves, m.laneBytes/1000, took)
		}
	}
	return nil
}

func (m *measure) report() error {
	counts := slices.Sorted(maps.Keys(m.took))
	fmt.Printf("against %d lies:", m.lies)
	for _, ticks := range counts {
		fmt.Printf(" %d moves were in by tick %d;", m.took[ticks], ticks)
	}
	fmt.Printf(" %d are still due; %d outlived their senders' seats\n", len(m.due), m.seatless)
	switch {
	case *pause != 0 && m.lane != timed:
		return errors.New("no full lane was timed")
	case len(counts) == 0 || len(m.due) > 0:
		return errors.New("the true claim was not defended")
	case slices.Max(counts) > promised:
		return fmt.Errorf("a move took %d ticks", slices.Max(counts))
	}
	return nil
}
