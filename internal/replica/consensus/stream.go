package consensus

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// peerStream carries messages one way, to one peer, over a connection that it keeps
// open. Each peer has two, so that large entries never delay a heartbeat. A
// stream drops what it cannot deliver, since the core repeats what matters.
//
// A frame is a letter behind its length; an empty one keeps the stream alive.
// A letter leaves out its roster, which is most of a heartbeat, if that is the last that the connection carried.
// The receiver sends single bytes back while it is hearing anything. So a
// connection that has gone dead in either direction is soon noticed and
// replaced, rather than left to TCP's ever longer retries.
type peerStream struct {
	dial  func(context.Context) (net.Conn, error)
	pulse time.Duration
	// patience is the silence after which a connection counts as dead.
	patience time.Duration

	queue     *queue[letter]
	queued    atomic.Int64
	connected atomic.Bool
}

// maxQueuedBytes bounds the messages that wait in a stream.
const maxQueuedBytes = 2 * maxInflightBytes

func (s *peerStream) send(l letter) {
	if s.queued.Load() < maxQueuedBytes {
		s.queued.Add(int64(weight(l.m)))
		s.queue.put(l)
	}
}

func (s *peerStream) take() []letter {
	letters := s.queue.take()
	for _, l := range letters {
		s.queued.Add(-int64(weight(l.m)))
	}
	return withoutOldHeartbeats(letters)
}

// withoutOldHeartbeats keeps only the newest, whose answer confirms every barrier that the others were for.
// Each barrier anywhere makes a heartbeat, and on a slow link they would queue for ever before everything else.
func withoutOldHeartbeats(letters []letter) []letter {
	var newest *pb.Message
	heartbeat := func(l letter) *pb.Message {
		m, ok := l.m.(*pb.Message)
		if !ok || m.GetType() != pb.MsgHeartbeat {
			return nil
		}
		return m
	}
	for _, l := range letters {
		newest = cmp.Or(heartbeat(l), newest)
	}
	return slices.DeleteFunc(letters, func(l letter) bool { return heartbeat(l) != nil && heartbeat(l) != newest })
}

// run connects again and again until ctx ends, and tells failed why.
func (s *peerStream) run(ctx context.Context, failed func(error)) {
	for ctx.Err() == nil {
		conn, err := s.dial(ctx)
		if err == nil {
			err = s.carry(ctx, conn)
		}
		if ctx.Err() == nil {
			failed(err)
		}
		s.connected.Store(false)
		s.take()
		wait.For(ctx, s.pulse)
	}
}

func (s *peerStream) carry(ctx context.Context, conn net.Conn) error {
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

func (s *peerStream) hearPulses(conn net.Conn) error {
	var pulses [64]byte
	for {
		if _, err := (patientConn{conn, s.patience}).Read(pulses[:]); err != nil {
			return err
		}
		s.connected.Store(true)
	}
}

func (s *peerStream) writeFrames(ctx context.Context, conn net.Conn) error {
	w := bufio.NewWriterSize(conn, 64<<10)
	idle := time.NewTicker(s.pulse)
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
		case <-s.queue.filled:
			letters := s.take()
			for i, l := range letters {
				if slices.Equal(l.roster, roster) {
					letters[i].roster = nil
				}
				roster = l.roster
			}
			scratch, err = writeLetters(w, scratch, letters)
		}
		if err := cmp.Or(err, w.Flush()); err != nil {
			return err
		}
	}
}

// writeLetters encodes in scratch, and returns it for the next call.
func writeLetters(w io.Writer, scratch []byte, letters []letter) (_ []byte, err error) {
	for _, l := range letters {
		scratch, err = appendLetter(scratch[:0], l)
		if err != nil {
			return nil, err
		}
		if err := frame.Write(w, scratch); err != nil {
			return nil, err
		}
	}
	return scratch, nil
}

// readFrames is the far end of a stream. It returns when the connection fails.
func readFrames(conn io.ReadWriter, pulse time.Duration, deliver func(letter)) error {
	pulsing := &pulsingReader{conn: conn, every: pulse, busy: func() { deliver(letter{m: arriving{}}) }}
	r := bufio.NewReaderSize(pulsing, 64<<10)
	var body []byte
	var roster place.Roster
	for {
		var err error
		body, err = frame.Read(r, body, maxMessage)
		if err != nil {
			return err
		}
		pulsing.partial = 0
		if len(body) == 0 {
			continue
		}
		l, err := parseLetter(body)
		if err != nil && !errors.Is(err, wire.ErrVersion) {
			return err
		}
		if len(l.roster) > 0 {
			roster = l.roster
		}
		if err == nil {
			deliver(letter{roster, l.m})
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

// patientConn fails a read or a write that takes longer than its patience.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c patientConn) Read(b []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.patience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

func (c patientConn) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}
