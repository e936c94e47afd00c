package seatport

import (
	"context"
	crypto "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A line is written the term's last liveBlocks from one shared encoding. Anything
// older is a download, which is read from the replica, and for which no block waits.
const (
	liveBlocks = 64
	liveBytes  = 64 << 20
)

// Term is the port's part in one term as leader. The leader's goroutine calls
// Await and Committed for each block, and End at the end. Port.mu guards it.
type Term struct {
	port   *Port
	random *rand.Rand

	round *pull.Round
	open  bool // false from when the round is ready until its block is committed

	head   uint64
	blocks [][]byte // as seats are sent them, up to head
	bytes  int
}

// Lead tells the seats that this replica leads, and opens the round for the block after head.
func (p *Port) Lead(head uint64, lane pull.Lane) *Term {
	var seed [32]byte
	_, _ = crypto.Read(seed[:]) // the system's randomness cannot fail
	t := &Term{port: p, random: rand.New(rand.NewChaCha8(seed)), head: head}
	p.locked(func() {
		p.term = t
		t.openRound(lane, pull.NewTiming(p.blockTime, true))
		for l := range p.lines {
			l.beat = true
		}
	})
	return t
}

func (t *Term) openRound(lane pull.Lane, timing pull.Timing) {
	t.round, t.open = pull.NewRound(lane, t.port.Constants, timing, t.random), true
	for _, s := range t.port.seats {
		slices.SortFunc(s.lines, func(a, b *line) int { return compareHeard(b.entry, a.entry) })
		for _, l := range s.lines {
			l.beginTurn()
		}
	}
}

// Await returns once the block may be built, and not before due. The lane
// changes no more until Committed.
func (t *Term) Await(ctx context.Context, due time.Time) (pull.Totals, error) {
	// Once the block is due, it is worth looking often.
	const look = 2 * time.Millisecond
	var totals pull.Totals
	var slept time.Duration
	for {
		ready, nap := false, t.port.slice()
		t.port.locked(func() {
			t.round.Slept(slept)
			if left := t.round.UntilClose(); left > 0 {
				nap = min(nap, left)
			}
			if ready = !t.waitsForLink(slept) && !time.Now().Before(due) && t.round.Ready(); ready {
				t.open, totals = false, t.round.Totals()
			}
		})
		if ready {
			return totals, nil
		}
		// A nap counts as the time that was asked for, however long it took.
		if slept = min(nap, max(time.Until(due), look)); !wait.For(ctx, slept) {
			return totals, ctx.Err()
		}
	}
}

// Committed sends the receipts and the block of the round that was ready, and
// opens the next. leftOut is as in pull.Turn.Receipts.
func (t *Term) Committed(block []byte, leftOut map[chain.Name]chain.Reason, next pull.Lane) {
	p := t.port
	p.mu.Lock()
	defer p.mu.Unlock()
	t.head++
	t.blocks, t.bytes = append(t.blocks, block), t.bytes+len(block)
	for len(t.blocks) > liveBlocks || t.bytes > liveBytes && len(t.blocks) > 1 {
		t.bytes -= len(t.blocks[0])
		t.blocks[0], t.blocks = nil, t.blocks[1:]
	}
	copies := 0
	for l := range p.lines {
		if l.endTurn(leftOut); l.joined && !l.heightsOnly {
			copies++
		}
	}
	timing := pull.NewTiming(p.blockTime, false)
	timing.Delivery = p.inFlight(len(block), copies)
	t.openRound(next, timing)
}

// inFlight is how long a block may need to arrive once it has been written: the
// link can be a burst behind its limiter, and then the seat's own link has to carry it.
func (p *Port) inFlight(size, copies int) time.Duration {
	return min(min(p.onLink(size*copies), burst)+time.Duration(size)*time.Second/pull.SeatRate, p.blockTime)
}

// live finds a block whose encoding the term holds.
func (t *Term) live(height uint64) (block []byte, ok bool) {
	if age := t.head - height; height <= t.head && age < uint64(len(t.blocks)) {
		return t.blocks[len(t.blocks)-1-int(age)], true
	}
	return nil, false
}

// End hangs up on the seats that joined, whose offers it cannot answer.
func (t *Term) End() {
	p := t.port
	p.mu.Lock()
	defer p.mu.Unlock()
	p.term = nil
	for l := range p.lines {
		if l.joined {
			l.conn.hangUp()
		}
		l.turn, l.timed, l.beat = nil, false, true
		wait.Wake(l.wake)
		wait.Wake(l.resume)
	}
}

// slice is how long the leader waits for a socket before it looks at the clock.
func (p *Port) slice() time.Duration {
	return min(max(p.blockTime/4, time.Millisecond), 20*time.Millisecond)
}

// counted is how much of a wait is added to a seat's clock. A busy leader wakes a
// little late, and that must count, or withholders could stretch every block. One
// that wakes very late was starved or paused, and that is not the seat's time.
func (p *Port) counted(waited time.Duration) time.Duration { return min(max(waited, 0), 2*p.slice()) }
