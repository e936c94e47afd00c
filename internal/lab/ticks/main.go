// Ticks follows the first epoch's game, and measures how many ticks each move of the true claim takes.
//
//	ticks GENESIS REPLICAS OWNER
//
// The true claim is the one that OWNER sends. It replays the blocks on a ledger of its own, and stops once that
// claim has had nothing due for ten ticks. It fails if a move was not in by the second tick after it fell due.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const promised, quietTicks = 2, 10

func main() {
	if err := run(os.Args[1], strings.Split(os.Args[2], ","), os.Args[3]); err != nil {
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
			err = l.Apply(b)
		}
		if err != nil {
			return err
		}
		if m.truth != nil && l.Game() == nil || m.quiet >= quietTicks {
			break
		}
		if l.Game() != nil {
			m.block(b, l.Game(), g.Constants)
		}
	}
	return m.report()
}

type measure struct {
	owner chain.Key
	truth *chain.Node

	ticks, quiet uint64
	due          map[chain.Node]uint64 // Each fell due after so many ticks.
	took         map[uint64]int        // So many moves took each number of ticks.
	lies         int

	// A burst begins at a block that makes a lane due where less was, and lasts until a lane of the true moves is in.
	burstAt                int64
	burstMoves, burstBytes int
}

func (m *measure) block(b *chain.Block, g *game.Game, c chain.Constants) {
	moves, bytes := 0, 0
	for _, e := range b.Entries {
		if claim, ok := e.Move.(chain.Claim); ok && e.Sender == m.owner {
			m.truth = new(g.Root(claim.Span))
		}
		if _, wasDue := m.due[chain.NameOf(e.Move).Node]; wasDue {
			moves, bytes = moves+1, bytes+chain.Size(e.Move)
		}
	}
	if m.truth == nil {
		return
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
	m.timeLane(b, moves, bytes, len(now) >= int(c.LaneMoves), c)
	m.due, m.lies = now, len(g.Claims())-1
	if moves > 0 || len(now) > 0 {
		fmt.Printf("block %d at %s: tick %-5t %4d true moves in %4d KB, %4d due\n", b.Height, time.UnixMilli(b.Time).Format("04:05.0"), b.Tick, moves, bytes/1000, len(now))
	}
}

func (m *measure) timeLane(b *chain.Block, moves, bytes int, laneDue bool, c chain.Constants) {
	if m.burstAt != 0 {
		m.burstMoves, m.burstBytes = m.burstMoves+moves, m.burstBytes+bytes
		if c.LaneFull(uint64(m.burstMoves), uint64(m.burstBytes)) {
			fmt.Printf("a full lane: %d moves in %d KB were in blocks %v after they fell due\n", m.burstMoves, m.burstBytes/1000, time.Duration(b.Time-m.burstAt)*time.Millisecond)
			m.burstAt = 0
		}
	}
	if m.burstAt == 0 && laneDue && len(m.due) < int(c.LaneMoves) {
		m.burstAt, m.burstMoves, m.burstBytes = b.Time, 0, 0
	}
}

func (m *measure) report() error {
	counts := slices.Sorted(maps.Keys(m.took))
	fmt.Printf("against %d lies:", m.lies)
	for _, ticks := range counts {
		fmt.Printf(" %d moves were in by tick %d;", m.took[ticks], ticks)
	}
	fmt.Printf(" %d are still due\n", len(m.due))
	switch {
	case len(counts) == 0 || len(m.due) > 0:
		return errors.New("the true claim was not defended")
	case slices.Max(counts) > promised:
		return fmt.Errorf("a move took %d ticks", slices.Max(counts))
	}
	return nil
}
