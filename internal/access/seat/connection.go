package seat

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// dialTime is short, since the kernel waits longer and longer between its own attempts.
	dialTime = 2 * time.Second
	// handshakeTime allows for a replica that is flooded with other handshakes.
	handshakeTime = 10 * time.Second
	// writeBytes of bodies go in one write, so that new offers do not wait behind a whole lane.
	writeBytes = 64 << 10
)

// keepLinks opens and closes connections as the routes decide, until the client is closed.
func (c *Client) keepLinks() {
	ticker := time.NewTicker(c.routes.pace())
	defer ticker.Stop()
	for {
		c.locked(func() {
			for _, l := range c.routes.review(time.Now(), len(c.waiting.submissions) > 0) {
				ctx, cancel := context.WithCancel(c.ctx)
				l.wake, l.hangUp = make(chan struct{}, 1), cancel
				c.running.Go(func() { c.ended(l, c.converse(ctx, l)) })
			}
			c.hangUpDropped()
		})
		select {
		case <-ticker.C:
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
	}
}

// hangUpDropped is called with mu held.
func (c *Client) hangUpDropped() {
	for _, l := range c.routes.links {
		if l.dropped {
			l.hangUp()
		}
	}
}

// converse runs one connection from its dialling to its end.
func (c *Client) converse(ctx context.Context, l *link) error {
	defer l.hangUp()
	// This comes first, so that the greeting follows the connecting at once.
	identity, err := door.SeatTLS(c.config.Secret, c.config.Genesis.Authority, door.Protocol)
	if err != nil {
		return err
	}
	raw, err := (&net.Dialer{Timeout: dialTime}).DialContext(ctx, "tcp", c.config.Doors[l.door])
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() }) // TLS's own farewell could wait on a dead link
	conn, err := handshake(ctx, raw, identity, l.passTo)
	if err != nil {
		return err
	}
	c.running.Go(func() { c.write(ctx, l, conn) })
	for r := bufio.NewReader(listener{conn, c, l}); ; {
		frame, err := door.Read(r, door.MaxFromReplica)
		if err == nil {
			err = c.receive(ctx, l, frame)
		}
		if err != nil {
			return err
		}
	}
}

// handshake also sets a deadline for the first status, which clears it.
func handshake(ctx context.Context, raw net.Conn, identity *tls.Config, passTo uint64) (*tls.Conn, error) {
	if err := raw.SetReadDeadline(time.Now().Add(handshakeTime)); err != nil {
		return nil, err
	}
	conn := tls.Client(raw, identity)
	if err := conn.HandshakeContext(ctx); err != nil || passTo == 0 {
		return conn, err
	}
	return door.PassThrough(ctx, conn, passTo, identity)
}

// listener notes the time of every read, so that a large block on a slow link
// is not taken for silence.
type listener struct {
	net.Conn
	client *Client
	link   *link
}

func (r listener) Read(p []byte) (n int, err error) {
	if n, err = r.Conn.Read(p); n == 0 {
		return n, err
	}
	first := false
	r.client.locked(func() { first, r.link.heard = r.link.heard.IsZero(), time.Now() })
	if first && err == nil {
		err = r.SetReadDeadline(time.Time{})
	}
	return n, err
}

func (c *Client) receive(ctx context.Context, l *link, frame door.Frame) error {
	switch f := frame.(type) {
	case door.Status:
		if f.Chain != c.chain {
			return fmt.Errorf("the replica keeps chain %s, but the genesis is of chain %s", f.Chain, c.chain)
		}
		c.receiveStatus(l, f)
	case door.Refusal:
		return f.Reason
	case door.Request:
		c.locked(func() { l.requested = append(l.requested, f.Numbers...) })
		wait.Wake(l.wake)
	case door.Receipts:
		c.receiveReceipts(l, f)
	case door.Block:
		if height, to := c.noteBlock(l, f.Head); to != nil {
			to.deliver(ctx, height, f.Encoded)
		}
	default:
		return fmt.Errorf("the replica sent a %T, which only a seat may send", frame)
	}
	return nil
}

func (c *Client) receiveStatus(l *link, s door.Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head, c.failures[l.door] = max(c.head, s.Head), nil
	if !c.routes.heardStatus(l, s, time.Now()) {
		if l.joined && c.config.SubmitOnly && s.Head >= l.next { // the status stands for the block
			c.acknowledge(l, s.Head)
		}
		return
	}
	l.joined, l.next = true, s.Head+1
	if c.subscriber != nil {
		l.next = c.subscriber.next.Load()
	}
	l.outbox = append(l.outbox, door.Join{From: l.next, HeightsOnly: c.config.SubmitOnly})
	c.offer()
	c.config.Log.Info("joining the leader", "replica", s.Replica, "term", s.Term, "address", c.config.Doors[l.door], "through_follower", l.passTo != 0)
}

func (c *Client) receiveReceipts(l *link, r door.Receipts) {
	var counts map[chain.Reason]int
	c.locked(func() {
		c.head = max(c.head, r.Height)
		counts = l.answer(&c.waiting, r, l.status.Replica)
		c.offer()
	})
	for reason, n := range counts {
		switch reason {
		case chain.Malformed, chain.Oversized, chain.BadProof, chain.OverEscrow, chain.OverQuota:
			c.config.Log.Error("moves were refused", "moves", n, "reason", reason.Error())
		case chain.Unbonded:
			c.config.Log.Error("moves were refused; this key needs a free bond (kestrel bond)", "moves", n)
		default: // the others come of racing other players, and the next call of Owe sorts them out
			c.config.Log.Debug("moves were answered", "moves", n, "height", r.Height, "reason", reason.String())
		}
	}
}

// noteBlock returns the height of the block that a link has brought, and whoever wants it.
func (c *Client) noteBlock(l *link, head uint64) (uint64, *subscriber) {
	c.mu.Lock()
	defer c.mu.Unlock()
	height := l.next
	c.head, l.status.Head = max(c.head, head), head
	c.acknowledge(l, height)
	return height, c.subscriber
}

// acknowledge tells the leader that a block has arrived. The caller holds mu.
func (c *Client) acknowledge(l *link, height uint64) {
	c.routes.heardBlock(l, height, time.Now())
	c.hangUpDropped()
	l.outbox = append(l.outbox, door.Seen{Height: height})
	wait.Wake(l.wake)
}

// write sends whatever a link has to say, until its connection ends.
func (c *Client) write(ctx context.Context, l *link, conn io.Writer) {
	for ctx.Err() == nil {
		frames := c.takeOutgoing(l)
		if door.Write(conn, frames...) != nil {
			return // the reader meets the same failure, after the receipts that came before it
		}
		if len(frames) == 0 {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
		}
	}
}

func (c *Client) takeOutgoing(l *link) (frames []door.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames, l.outbox = l.outbox, nil
	if l.offerMore {
		l.offerMore = false
		if names := l.more(&c.waiting, time.Now()); len(names) > 0 {
			frames = append(frames, door.Offer{Names: names})
		}
	}
	return append(frames, l.bodies(writeBytes, c.head+1+c.config.Genesis.Constants.MoveLifetime/2)...)
}

// ended is called with the reason for which a link's connection ended.
func (c *Client) ended(l *link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	addr, refused := c.config.Doors[l.door], errors.Is(err, chain.Unbonded)
	wasSeatless := c.routes.refusedSince(time.Time{})
	c.routes.end(l, refused, time.Now())
	c.waiting.refuse(c.routes.refusedSince)
	if !wasSeatless && c.routes.refusedSince(time.Time{}) {
		c.config.Log.Warn("this key has no seat, so the replicas turn it away; take one with kestrel bond", "key", chain.KeyOf(c.config.Secret))
	}
	if l.joined {
		wait.Wake(c.wake)
	}
	if l.spare || l.dropped || l.open() || refused || c.ctx.Err() != nil {
		return
	}
	if c.failures[l.door] == nil {
		c.config.Log.Warn("cannot reach a replica's seats' port", "address", addr, "error", err)
	}
	c.failures[l.door] = fmt.Errorf("connecting to %s: %w", addr, err)
}
