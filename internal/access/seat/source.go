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
	// sending holds the context of the client's run, except while a caller has taken it to send a want. It guards the rest.
	sending chan context.Context

	conn   *seatwire.Conn // It is nil unless the last call succeeded.
	hangUp func()         // It closes conn.
	redial time.Time      // No call may begin before then.
	read   chan struct{}  // It is closed once the last part that was wanted on conn has been read, and nil if none was.
}

// Part implements partclient.Source. Once a want is on its way it cannot be taken back,
// so the call lasts until the reply, and the downloader counts it until then.
func (s *source) Part(ctx context.Context, id parts.ID) ([]byte, error) {
	run, err := receive(ctx, s.sending)
	if err != nil {
		return nil, err
	}
	if s.conn == nil || s.conn.Send(seatwire.Want(id)) != nil {
		err = s.dial(run, seatwire.Want(id))
	}
	conn, earlier, read := s.conn, s.read, make(chan struct{})
	defer close(read)
	s.read = read
	s.sending <- run
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		<-earlier
	}
	return receivePart(conn)
}

// dial replaces the connection, and sends its first want.
func (s *source) dial(run context.Context, first seatwire.Want) error {
	if s.conn != nil {
		s.hangUp()
	}
	wait.For(run, time.Until(s.redial))
	conn, err := s.client.call(run, s.address, seatwire.Fetch)
	s.conn, s.read, s.redial = conn, nil, time.Now().Add(s.client.timing().Redial)
	if err != nil {
		return err
	}
	life, hangUp := context.WithCancel(run)
	context.AfterFunc(life, func() { conn.Close() })
	s.hangUp = hangUp
	return conn.Send(first)
}

// receivePart closes the connection on any failure, since the next part could not be told from this one.
func receivePart(conn *seatwire.Conn) ([]byte, error) {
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
	}
	return part, err
}
