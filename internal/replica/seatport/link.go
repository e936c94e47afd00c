package seatport

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// A block that the kernel holds for a full link looks just like one that its seat
// will not read. So the link is never offered more than it carries. Every byte of
// every block waits here for its seat's share, where the leader can see it wait,
// and the share is the same however many connections the seat has or makes.
const (
	// piece is how much of a new block is paid for at once. It is more than a record
	// of TLS, so a seat's block gets at least half of its share beside its own calls.
	piece = 32 << 10
	// unsentBytes bounds what the kernel holds for a connection and has yet to
	// send. Seats could otherwise let it all go at once, unpaid.
	unsentBytes = 64 << 10
)

// excuse is called as a line starts to write a block that takes some time on the
// link. No block is built while the seat waits for its share, until that share has
// carried a copy for each of its turns. It is counted in what the seat is given,
// and not by a clock, so it holds however slow the leader is. The caller holds Port.mu.
func (s *seat) excuse(height uint64, onLink time.Duration) {
	if height > s.excusedFor {
		s.excusedFor, s.excusedUntil = height, s.out.given()+door.MaxTurns*(onLink+quantum)
	}
}

func (s *seat) excused() bool { return s.out.given() < s.excusedUntil }

// beginBlock excuses only the newest block, and the last ones of the leader before. If others
// counted, seats could fall behind on purpose, and hold up one block for the time of many.
func (l *line) beginBlock(o output, size int) {
	p := l.port
	p.locked(func() {
		if !o.paced && (o.height == o.head || o.stored != 0 && o.height+joinBlocks > o.head) {
			l.seat.excuse(o.height, p.onLink(size))
		}
	})
}

// blockWriter writes to a line at its seat's share of the link.
type blockWriter struct {
	ctx  context.Context
	line *line
}

func (w blockWriter) Write(data []byte) (written int, err error) {
	l, p := w.line, w.line.port
	defer p.locked(func() { l.queued = false })
	for part := range slices.Chunk(data, piece) {
		p.locked(func() { l.queued, l.paying = true, true })
		err := l.seat.out.pay(w.ctx, p.onLink(len(part)))
		if p.locked(func() { l.paying = false }); err != nil {
			return written, err
		}
		n, err := l.tls.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// waitsForLink reports whether the round must wait for the leader's own link. It
// runs the clocks of lines that wait for it without an excuse, for a time that has passed.
func (t *Term) waitsForLink(passed time.Duration) (waits bool) {
	for l := range t.port.lines {
		switch {
		case !l.queued || l.turn == nil:
		case l.turn.Lapsed(): // or deaf lines could each take one piece after another, and hold up the block in turn
		case l.seat.excused():
			waits = true
		case l.writing: // otherwise its reader runs the clock
			l.turn.Stalled(passed)
		}
	}
	return waits
}
