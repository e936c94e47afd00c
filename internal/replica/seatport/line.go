package seatport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// maxUnread is how many blocks' receipts a seat may leave unread before it loses its line.
	maxUnread = 64
	// joinBlocks is how far back a new line may start, and still be waited for.
	joinBlocks = 2
	withHeader = 8 << 10 // bytes of a stored block
)

// line is a connection in door.Protocol. One goroutine reads it, and hands its
// frames to the leader's round. Another writes it. Neither waits for another line.
//
// A line has a turn from the moment that its replica leads, even before it
// joins. So a new leader that is slow to announce itself still waits for it.
type line struct {
	port   *Port
	seat   *seat
	conn   *connection
	tls    *tls.Conn
	entry  *tableEntry
	wake   chan struct{} // the writer has work
	resume chan struct{} // the reader may have a new turn
	unseen uint64        // the lowest height for which a Seen is news; only the reader uses it

	// Port.mu guards the rest.
	turn     *pull.Turn // in this round, if it has one
	carry    pull.Carry // from its last
	timed    bool       // it has had a turn in this term, so its reader wakes for each slice
	unjoined int        // bytes that it may still send before it joins

	joined, heightsOnly bool
	next                uint64 // the block to be written next
	liveFrom            uint64 // the first that is not a download
	paced               bool   // a download is being written, and may be waiting for the seat's share
	queued              bool   // a new block is being written at that share, and the socket has had room
	paying              bool   // its writer waits for that share now, whatever the reader finds of the socket
	beat                bool   // a Status is to be written
	receipts            []door.Frame
	requests            []uint64

	// The seat's clock stops while the leader has something to write that the
	// seat needs for its turn. flushed is when it last had nothing more.
	writing bool
	flushed time.Time
	waited  time.Duration // of the seat's time, since its socket was last found empty
}

// serveLine serves a connection until it fails, or asks to be passed on to another replica.
func (p *Port) serveLine(s *seat, c *connection, conn *tls.Conn) (passTo uint64, err error) {
	l := &line{
		port: p, seat: s, conn: c, tls: conn, unjoined: handshakeBytes, beat: true,
		wake: make(chan struct{}, 1), resume: make(chan struct{}, 1),
	}
	if c.Conn, err = newTimedConn(c.tcp, l); err != nil {
		return 0, err
	}
	var leave func()
	l.entry, leave = p.enter(s, &s.framed, c, door.MaxConnections)
	defer leave()
	p.locked(func() {
		s.lines = append(s.lines, l)
		l.beginTurn()
	})

	writing, stop := context.WithCancel(c.open)
	written := make(chan error)
	go func() {
		err := l.write(writing)
		if writing.Err() == nil {
			c.hangUp()
		}
		written <- err
	}()
	passTo, err = l.read()
	p.locked(func() {
		s.lines = slices.DeleteFunc(s.lines, func(other *line) bool { return other == l })
		if l.turn != nil {
			l.turn.Leave()
		}
		l.turn = nil
	})
	if stop(); err != nil {
		c.hangUp()
	}
	return passTo, errors.Join(err, <-written)
}

// beginTurn enters the line in the open round, if there is one.
func (l *line) beginTurn() {
	defer wait.Wake(l.wake)
	t := l.port.term
	if t == nil || !t.open || l.conn.open.Err() != nil {
		return
	}
	var ok bool
	if l.turn, ok = t.round.Admit(l.seat.key, l.carry); !ok {
		return
	}
	if !l.timed {
		_ = l.conn.tcp.SetReadDeadline(time.Now()) // its reader has been waiting without a limit
	}
	if !l.joined || l.heightsOnly {
		l.turn.Seen()
	}
	l.timed, l.writing, l.waited = true, !l.downloading(), 0
	wait.Wake(l.resume)
}

// endTurn queues the receipts for the block that the term has just committed.
func (l *line) endTurn(leftOut map[chain.Name]chain.Reason) {
	if l.turn == nil {
		return
	}
	if r := l.turn.Receipts(l.port.term.head, leftOut); len(r.Reasons) > 0 {
		l.receipts = append(l.receipts, r)
	}
	if len(l.receipts) > maxUnread {
		l.conn.hangUp()
	}
	l.carry = l.turn.Carry()
	l.turn, l.requests = nil, nil
}

// inTurn reports whether the line's frames can be handed to a round now.
func (l *line) inTurn() bool { return l.turn != nil && l.port.term.open }

// when runs do under the port's lock, as soon as ready holds.
func (l *line) when(ready func() bool, do func() error) (err error) {
	for done := false; ; {
		l.port.locked(func() {
			if err = l.conn.open.Err(); err == nil && ready() {
				err, done = do(), true
			}
		})
		if done || err != nil {
			return err
		}
		select {
		case <-l.resume:
		case <-l.conn.open.Done():
		}
	}
}

func (l *line) read() (passTo uint64, err error) {
	f, err := door.Read(l.tls, handshakeBytes)
	if err != nil {
		return 0, err
	}
	switch f := f.(type) {
	case door.Pass:
		return f.Replica, nil
	case door.Join:
		err = l.when(func() bool { return l.inTurn() || l.port.term == nil }, func() error { return l.join(f) })
	default:
		err = fmt.Errorf("the seat began with %T", f)
	}
	for err == nil {
		if f, err = door.Read(l.tls, door.MaxFromSeat); err == nil && l.isNews(f) {
			l.entry.hear()
			err = l.when(l.inTurn, func() error { return l.receive(f) })
		}
	}
	return 0, err
}

// isNews is false for frames that could change nothing. They are the smallest, and
// a turn's bytes hold 60,000 of them, so they must not each take the port's lock.
func (l *line) isNews(f door.Frame) bool {
	switch f := f.(type) {
	case door.Seen:
		return f.Height >= l.unseen
	case door.Offer:
		return len(f.Names) > 0
	}
	return true
}

func (l *line) join(f door.Join) error {
	t := l.port.term
	if t == nil {
		return errors.New("the seat joined a replica that does not lead")
	}
	l.joined, l.heightsOnly, l.next = true, f.HeightsOnly, f.From
	if l.liveFrom = t.head + 1 - min(joinBlocks, t.head); f.From == 0 || f.HeightsOnly {
		l.next = t.head + 1
	}
	l.writing = !l.downloading()
	wait.Wake(l.wake)
	return nil
}

func (l *line) receive(f door.Frame) (err error) {
	switch f := f.(type) {
	case door.Seen:
		head := l.port.term.head
		if l.unseen = head; f.Height > head {
			return fmt.Errorf("the seat claims to have seen block %d, and the newest is %d", f.Height, head)
		} else if f.Height == head {
			l.unseen++
			l.turn.Seen()
		}
	case door.Offer:
		err = l.turn.Offer(f.Names)
	case door.Body:
		l.turn.Body(f)
	default:
		err = fmt.Errorf("the seat sent %T", f)
	}
	l.ask()
	return err
}

func (l *line) ask() {
	if numbers := l.turn.Requests(); len(numbers) > 0 {
		l.requests, l.writing = append(l.requests, numbers...), !l.downloading()
		wait.Wake(l.wake)
	}
}

// downloading reports whether the line is so far behind that no block waits for it to catch up.
// That holds to the end of its last download, which the seat can make as slow as it likes.
func (l *line) downloading() bool {
	t := l.port.term
	if l.paced {
		return true
	}
	if !l.joined || l.heightsOnly || t == nil || l.next > t.head {
		return false
	}
	_, live := t.live(l.next)
	return l.next < l.liveFrom || !live && len(t.blocks) > joinBlocks
}

// output is what a line writes next.
type output struct {
	frames []door.Frame
	status *door.Status // with only what the port knows
	stored uint64       // a block that must be read from the replica, or 0
	height uint64       // of the block that it holds or names, or 0
	size   int          // of the one that it holds
	paced  bool
	head   uint64
}

func (l *line) write(ctx context.Context) error {
	for ctx.Err() == nil {
		var o output
		l.port.locked(func() { o = l.takeOutput() })
		if o.status == nil && len(o.frames) == 0 && o.stored == 0 {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
			continue
		}
		if o.status != nil {
			status := l.port.Status()
			status.Leading, status.Head = o.status.Leading, max(status.Head, o.status.Head)
			o.frames = append(o.frames, status)
		}
		w := io.Writer(l.tls)
		if o.height != o.stored {
			l.beginBlock(o, o.size)
			w = blockWriter{ctx, l}
		}
		if err := door.Write(w, o.frames...); err != nil {
			return err
		}
		if o.stored != 0 {
			if err := l.writeStored(ctx, o); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *line) takeOutput() (o output) {
	t := l.port.term
	o.frames, l.receipts, l.paced = l.receipts, nil, false
	if len(l.requests) > 0 {
		o.frames, l.requests = append(o.frames, door.Request{Numbers: l.requests}), nil
	}
	if t != nil {
		o.head = t.head
	}
	switch {
	case t == nil || !l.joined || l.next > t.head || l.conn.open.Err() != nil:
	case l.heightsOnly:
		l.next, l.beat = t.head+1, true
	default:
		o.height, o.paced = l.next, l.downloading()
		l.paced = o.paced
		if block, ok := t.live(l.next); ok && !o.paced {
			o.frames, o.size = append(o.frames, door.Block{Head: t.head, Encoded: block}), len(block)
		} else {
			o.stored = l.next
		}
		l.next++
	}
	if l.beat {
		o.status, l.beat = &door.Status{Leading: t != nil, Head: o.head}, false
	}
	if l.writing && (o.paced || o.status == nil && len(o.frames) == 0 && o.stored == 0) {
		l.writing, l.flushed = false, time.Now()
	}
	return o
}

// writeStored writes a block in parts, so that a seat which reads slowly keeps only a part in memory.
func (l *line) writeStored(ctx context.Context, o output) error {
	p, w := l.port, io.Writer(l.tls)
	if !o.paced {
		w = blockWriter{ctx, l}
	}
	for offset, rest := 0, uint32(1); rest > 0; {
		var part []byte
		var err error
		read := func() { part, rest, err = p.Part(o.stored, offset) }
		if !o.paced {
			read()
		} else if refused := p.work(ctx, l.seat, read); refused != nil {
			return refused
		} else if refused := l.seat.out.pay(ctx, p.onLink(len(part)+frameBytes)); refused != nil {
			return refused
		}
		if err != nil {
			return fmt.Errorf("reading block %d: %w", o.stored, err)
		}
		pieces := net.Buffers{part}
		if offset == 0 {
			l.beginBlock(o, len(part)+int(rest))
			// The header shares a record of TLS with the first bytes, and the others are not copied.
			first := min(len(part), withHeader)
			pieces = net.Buffers{append(door.BlockHeader(o.head, len(part)+int(rest)), part[:first]...), part[first:]}
		}
		if _, err := pieces.WriteTo(w); err != nil {
			return err
		}
		offset += len(part)
	}
	return nil
}

// The methods below are how the line's socket reports to its turn; see timedConn.

func (l *line) awaitAllowance() (bytes int, err error) {
	err = l.when(func() bool { return !l.joined || l.inTurn() && l.turn.Allowance() > 0 }, func() error {
		if l.joined {
			bytes = l.turn.Allowance()
		} else if bytes = l.unjoined; bytes <= 0 {
			return errTooManyBytes
		}
		return nil
	})
	return bytes, err
}

func (l *line) spend(bytes int) {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	if !l.joined {
		l.unjoined -= bytes
	} else if l.turn != nil {
		l.turn.Read(bytes)
	}
}

// endWait is called before the bytes that ended the wait are read. Afterwards the
// leader might owe the seat a request, and a seat that drew one with each frame
// would never be charged for the time between them.
func (l *line) endWait(w interval) {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	if l.inTurn() && !l.writing {
		l.waited += l.port.counted(min(w.end.Sub(w.start), w.end.Sub(l.flushed)))
	}
}

func (l *line) foundEmpty() {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	if !l.timed {
		_ = l.conn.tcp.SetReadDeadline(time.Time{}) // under the lock, or it could undo beginTurn's
		return
	}
	_ = l.conn.tcp.SetReadDeadline(time.Now().Add(l.port.slice())) // the read sees any error
	if !l.inTurn() {
		return
	}
	if !l.writing || l.waited > 0 {
		l.turn.Waited(l.waited)
		l.waited = 0
	}
	l.ask()
}

// foundFull runs the clock whatever was being written. The reader may be unable
// to: when TLS has to answer a record, it waits for the writer.
func (l *line) foundFull(w interval) {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	if l.queued = l.paying; l.inTurn() {
		l.turn.Stalled(l.port.counted(w.end.Sub(w.start)))
	}
}
