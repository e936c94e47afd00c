// Package stream carries messages one way, to one peer, over a connection that it keeps open.
// It drops what it cannot deliver, so its user must repeat what matters.
//
// A frame is an [Envelope] behind its length; an empty one keeps the stream alive.
// An envelope leaves out its roster, which is most of a heartbeat, if that is the last that the connection carried.
// The receiver sends single bytes back while it is hearing anything. So a
// connection that has gone dead in either direction is soon noticed and
// replaced, rather than left to TCP's ever longer retries.
package stream

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Envelope is a message as it travels, with the roster that its sender had.
type Envelope struct {
	Roster  place.Roster
	Message any
}

// Arriving is never sent. [Codec.Receive] delivers it while a long message comes in.
type Arriving struct{}

// Codec is all that a stream knows of its messages.
type Codec struct {
	Append func(b []byte, message any) ([]byte, error)
	// Parse keeps no reference to b. A message for which it returns [wire.ErrVersion] is skipped.
	Parse func(b []byte) (any, error)
	// Size is about the number of bytes that a message takes.
	Size func(message any) int
	// Coalesces picks out the messages of which only the newest that waits is worth sending.
	Coalesces func(message any) bool
	// MaxFrame bounds an encoded envelope, and MaxQueued the size of the messages that wait in a sender.
	MaxFrame, MaxQueued int
}

// Encode appends the roster behind its length, and then the message.
func (c Codec) Encode(b []byte, e Envelope) ([]byte, error) {
	var roster wire.Writer
	e.Roster.Write(&roster)
	w := wire.Writer(b)
	w.Bytes(roster)
	return c.Append(w, e.Message)
}

// Decode skips any sections that follow the roster. It keeps no reference to b.
func (c Codec) Decode(b []byte) (e Envelope, err error) {
	roster := wire.NewReader(b).Bytes()
	r := wire.NewReader(roster)
	e.Roster = place.ReadRoster(r)
	r.SectionsOrSkip(nil)
	if err = r.Done(); err == nil {
		e.Message, err = c.Parse(b[4+len(roster):])
	}
	return e, err
}

// Sender is the near end of a stream. It is safe for concurrent use.
type Sender struct {
	codec           Codec
	dial            func(context.Context) (net.Conn, error)
	pulse, patience time.Duration

	queue     *wait.Queue[Envelope]
	queued    atomic.Int64
	connected atomic.Bool
}

// keepAlives is how many empty frames an idle stream carries within its patience. Each wakes both ends twice, so more would cost more than the log does.
const keepAlives = 8

// NewSender makes a sender that dials again after a pulse, and gives up a connection that is silent for its patience.
func NewSender(codec Codec, dial func(context.Context) (net.Conn, error), pulse, patience time.Duration) *Sender {
	return &Sender{codec: codec, dial: dial, pulse: pulse, patience: patience, queue: wait.NewQueue[Envelope]()}
}

// Connected reports whether the connection works in both directions.
func (s *Sender) Connected() bool { return s.connected.Load() }

// Queued is the size of the messages that wait.
func (s *Sender) Queued() int { return int(s.queued.Load()) }

// Send never waits. It drops the message if too many are queued.
func (s *Sender) Send(e Envelope) {
	if s.Queued() < s.codec.MaxQueued {
		s.queued.Add(int64(s.codec.Size(e.Message)))
		s.queue.Put(e)
	}
}

// Take empties the queue, and returns what is still worth sending.
func (s *Sender) Take() []Envelope {
	all, newest := s.queue.Take(), -1
	for i, e := range all {
		s.queued.Add(-int64(s.codec.Size(e.Message)))
		if s.codec.Coalesces(e.Message) {
			newest = i
		}
	}
	kept := all[:0]
	for i, e := range all {
		if i == newest || !s.codec.Coalesces(e.Message) {
			kept = append(kept, e)
		}
	}
	return kept
}

// Run connects again and again until ctx ends, and tells failed why.
func (s *Sender) Run(ctx context.Context, failed func(error)) {
	for ctx.Err() == nil {
		conn, err := s.dial(ctx)
		if err == nil {
			err = s.carry(ctx, conn)
		}
		if ctx.Err() == nil {
			failed(err)
		}
		s.connected.Store(false)
		s.Take()
		wait.For(ctx, s.pulse)
	}
}

func (s *Sender) carry(ctx context.Context, conn net.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		cancel(s.hearPulses(conn))
	}()
	cancel(s.writeFrames(ctx, conn))
	<-heard
	return context.Cause(ctx)
}

func (s *Sender) hearPulses(conn net.Conn) error {
	var pulses [64]byte
	for {
		if _, err := (DeadlineConn{conn, s.patience}).Read(pulses[:]); err != nil {
			return err
		}
		s.connected.Store(true)
	}
}

func (s *Sender) writeFrames(ctx context.Context, conn net.Conn) error {
	w := bufio.NewWriterSize(conn, 64<<10)
	idle := time.NewTimer(0)
	defer idle.Stop()
	var scratch []byte
	var roster place.Roster
	for {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-idle.C:
			err = frame.Write(w)
		case <-s.queue.Filled:
			for _, e := range s.Take() {
				if slices.Equal(e.Roster, roster) {
					e.Roster = nil
				} else {
					roster = e.Roster
				}
				if scratch, err = s.codec.Encode(scratch[:0], e); err != nil {
					return err
				}
				if err := frame.Write(w, scratch); err != nil {
					return err
				}
			}
		}
		if err := cmp.Or(err, w.Flush()); err != nil {
			return err
		}
		idle.Reset(max(s.pulse, s.patience/keepAlives))
	}
}

// Receive is the far end of a stream. It returns when the connection fails.
func (c Codec) Receive(conn io.ReadWriter, pulse time.Duration, deliver func(Envelope)) error {
	pulsing := &pulsingReader{conn: conn, every: pulse, busy: func() { deliver(Envelope{Message: Arriving{}}) }}
	r := bufio.NewReaderSize(pulsing, 64<<10)
	var body []byte
	var roster place.Roster
	for {
		var err error
		body, err = frame.Read(r, body, c.MaxFrame)
		if err != nil {
			return err
		}
		pulsing.partial = 0
		if len(body) == 0 {
			continue
		}
		e, err := c.Decode(body)
		if err != nil && !errors.Is(err, wire.ErrVersion) {
			return err
		}
		if len(e.Roster) > 0 {
			roster = e.Roster
		}
		if err == nil {
			deliver(Envelope{roster, e.Message})
		}
	}
}

// pulsingReader tells the sender that bytes are arriving, even in the middle
// of a long frame.
type pulsingReader struct {
	conn  io.ReadWriter
	every time.Duration
	last  time.Time
	// partial counts the bytes since the last whole frame. If there are some, busy is called with each pulse.
	partial int
	busy    func()
}

func (p *pulsingReader) Read(b []byte) (int, error) {
	n, err := p.conn.Read(b)
	if err == nil && time.Since(p.last) >= p.every {
		p.last = time.Now()
		_, err = p.conn.Write([]byte{0})
		if p.partial > 0 {
			p.busy()
		}
	}
	p.partial += n
	return n, err
}

// DeadlineConn fails a read or a write that takes longer than its patience.
type DeadlineConn struct {
	net.Conn
	Patience time.Duration
}

func (c DeadlineConn) Read(b []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.Patience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

func (c DeadlineConn) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.Patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// ParseFixed reads a struct of a fixed size in big-endian order, and skips any sections that follow it.
func ParseFixed[T any](b []byte) (m T, err error) {
	n, err := binary.Decode(b, binary.BigEndian, &m)
	if err != nil {
		return m, err
	}
	rest := wire.NewReader(b[n:])
	rest.SectionsOrSkip(nil)
	return m, rest.Done()
}
