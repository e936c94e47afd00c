package seat

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// fetchPatience is how long a connection that owes a part may be silent before it is
// replaced. No download waits for that, since the other replicas are asked meanwhile.
const fetchPatience = 5 * time.Second

// source is one replica as a source of parts. It dials when a part is first wanted.
type source struct {
	client  *Client
	address string
	wants   chan *want
}

// want is one call of Part. Whoever takes it from source.wants must finish it.
type want struct {
	id     parts.ID
	packed []byte
	err    error
	done   chan struct{}
}

func (w *want) finish(packed []byte, err error) {
	w.packed, w.err = packed, err
	close(w.done)
}

func newSource(c *Client, address string) *source { return &source{c, address, make(chan *want)} }

// Part implements partclient.Source. Once a want is on its way it cannot be taken back,
// so the call lasts until the reply, and the downloader counts it until then.
func (s *source) Part(ctx context.Context, id parts.ID) ([]byte, error) {
	w := &want{id: id, done: make(chan struct{})}
	select {
	case s.wants <- w:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	<-w.done
	return w.packed, w.err
}

func (s *source) run(ctx context.Context) {
	for {
		select {
		case first := <-s.wants:
			conn, err := s.client.call(ctx, s.address, seatwire.Fetch)
			redial := time.Now().Add(s.client.timing().Redial)
			if err == nil {
				s.fetch(ctx, conn, first)
			} else {
				first.finish(nil, err)
			}
			wait.For(ctx, time.Until(redial))
		case <-ctx.Done():
			return
		}
	}
}

// fetch sends wants on a connection until it fails, or ctx ends.
func (s *source) fetch(ctx context.Context, conn *seatwire.Conn, w *want) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })

	sent := make(chan *want, partclient.Outstanding)
	defer close(sent)
	go func() {
		for w := range sent {
			w.finish(receivePart(conn, hangUp))
		}
	}()
	for {
		sent <- w
		if conn.Send(seatwire.Want(w.id)) != nil {
			return
		}
		select {
		case w = <-s.wants:
		case <-ctx.Done():
			return
		}
	}
}

// receivePart hangs up on any failure, since the next part could not be told from this one.
func receivePart(conn *seatwire.Conn, hangUp func()) ([]byte, error) {
	m, err := conn.Receive(fetchPatience)
	part, ok := m.(seatwire.Part)
	switch {
	case err == nil && !ok:
		err = fmt.Errorf("the replica sent a %T in place of a part", m)
	case err == nil && len(part) == 0:
		return nil, partclient.ErrLacking
	}
	if err != nil {
		conn.Close()
		hangUp()
	}
	return part, err
}
