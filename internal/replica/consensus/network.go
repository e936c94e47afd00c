package consensus

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
)

// These protocols share the peers' port with HTTP/2. Links have nothing to do with the log, and package links keeps them.
const (
	protocolStream = "kestrel-stream/11"
	protocolLink   = "kestrel-link/1"
)

// streams is the way to one peer. It has two, so that large entries never delay a heartbeat.
type streams struct {
	address       string
	control, bulk *stream.Sender
}

func patienceFor(electionTimeout time.Duration) time.Duration {
	return max(2*electionTimeout, 2*time.Second)
}

// connect makes the member's transport and streams. It dials nobody yet.
func (m *Member) connect(cfg Config, addresses map[ID]string) {
	m.transport = peerport.New(peerport.Config{
		Credentials: cfg.Credentials, Addresses: addresses, Env: cfg.Env, Patience: m.patience, Logger: m.logger, Meet: m.meet,
	})
	m.streams = make(map[ID]streams)
	for id, address := range addresses {
		dial := func(ctx context.Context) (net.Conn, error) { return m.transport.Dial(ctx, id, protocolStream) }
		sender := func() *stream.Sender { return stream.NewSender(codec, dial, m.tickEvery, m.patience) }
		m.streams[id] = streams{address, sender(), sender()}
	}
}

func (s streams) send(e stream.Envelope) {
	if bulky(e.Message) {
		s.bulk.Send(e)
	} else {
		s.control.Send(e)
	}
}

func (s streams) connected() bool { return s.control.Connected() && s.bulk.Connected() }

// runNetwork serves the peers and keeps the streams open, until the member stops.
func (m *Member) runNetwork() {
	var dialling sync.WaitGroup
	defer dialling.Wait()
	protocols := peerport.Protocols{protocolLink: m.serveLink}
	if m.linksOnly {
		m.learnRoster()
	} else {
		protocols[protocolStream] = m.serveStream
		for id, s := range m.streams {
			dialling.Go(func() { s.control.Run(m.life, m.failureLogger(id, s)) })
			dialling.Go(func() { s.bulk.Run(m.life, func(error) {}) })
		}
	}
	if m.life.Err() == nil {
		close(m.mayLink)
	}
	if err := m.transport.Serve(m.life, m.listener, m.handler, protocols); err != nil {
		m.stop(err)
	}
}

// failureLogger logs a lost connection at once, and a lasting failure now and then.
func (m *Member) failureLogger(peer ID, s streams) func(error) {
	const quiet = 30 * time.Second
	next := time.Now().Add(m.patience) // peers that boot together need not boot in order
	return func(err error) {
		if s.control.Connected() || time.Now().After(next) {
			next = time.Now().Add(quiet)
			m.logger.Warn("cannot reach a peer", "peer", peer, "address", s.address, "error", err)
		}
	}
}

func (m *Member) serveStream(from place.Certificate, conn net.Conn) {
	m.step(func(c *core) { c.streamBegan(ID(from.Place)) })
	defer m.step(func(c *core) { c.streamEnded(ID(from.Place)) })
	err := codec.Receive(stream.DeadlineConn{Conn: conn, Patience: m.patience}, m.tickEvery, func(e stream.Envelope) { m.hear(from, e) })
	m.logger.Debug("a peer's stream closed", "peer", from.Place, "error", err)
}

// DialLink connects to a peer, which hands its end to [Config.Link]. It does not wait for the gate.
// Like any connection here, it fails once the key at either end is known to have been replaced.
func (m *Member) DialLink(ctx context.Context, to uint8) (net.Conn, error) {
	if m.linksOnly {
		select {
		case <-m.mayLink:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	conn, err := m.transport.Dial(ctx, ID(to), protocolLink)
	if err != nil {
		return nil, err
	}
	return peerport.Socket(conn), nil
}

func (m *Member) serveLink(from place.Certificate, conn net.Conn) {
	if m.link != nil {
		m.link(m.life, from.Place, peerport.Socket(conn))
	}
}

// Roster holds the highest certificate that the replica has seen for each place.
func (m *Member) Roster() place.Roster {
	return ofPlaces(m.transport.Roster(), m.Credentials().Replicas)
}

// Credentials are those with which the member was opened.
func (m *Member) Credentials() place.Credentials { return m.transport.Credentials() }
