package links

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/pacing"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

var (
	errReplaced = errors.New("the peer has dialled again")
	errSilent   = errors.New("the peer has fallen silent")
)

// connection is one of a link's two. It has a goroutine that reads, one that writes, and one that counts pulses.
type connection struct {
	mesh   *Mesh
	peer   *peer
	number uint64 // It counts from 1, among all of the mesh's.
	end    context.CancelCauseFunc
	woken  chan struct{}
	silent atomic.Int32 // So many pulses have fallen due since a frame last came.

	// The mesh's lock guards the rest.

	// These count the pulses that have fallen due here, and give the newest that was sent, that the peer has
	// answered, and that has come from the peer.
	pulses, pulseSent, pulseAnswered, pulseHeard uint64

	roster     place.Roster // This was the replica's at the last pulse,
	rosterSent place.Roster // and this was the last to be sent.
	posted     map[slot]*posted
	lastMove   uint64 // This is the number of the last pooled move that was sent or skipped.

	asked, served []parts.ID // These are the last MaxWants requests and parts that it carried.
}

func (c *connection) unanswered() uint64 { return c.pulses - c.pulseAnswered }

// carry serves a connection until it fails or ctx ends, and then closes it.
func (m *Mesh) carry(ctx context.Context, p *peer, d direction, conn net.Conn) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	pacing.Tune(conn, m.config.Rate, 2*pieceSize)
	c := &connection{mesh: m, peer: p, end: end, woken: make(chan struct{}, 1), roster: m.config.Roster(), posted: map[slot]*posted{}}
	m.mu.Lock()
	m.opened++
	c.number = m.opened
	p.add(d, c)
	m.mu.Unlock()

	var running sync.WaitGroup
	running.Go(func() { end(c.read(ctx, conn)) })
	running.Go(func() { end(c.write(ctx, conn)) })
	end(c.beat(ctx))
	_ = conn.Close() // Whatever was lost with it is sent again on the next.
	running.Wait()

	m.mu.Lock()
	p.remove(d, c)
	m.mu.Unlock()
	m.config.Log.Debug("a link's connection ended", "peer", p.place, "dialled", d == dialled, "error", context.Cause(ctx))
}

func (c *connection) beat(ctx context.Context) error {
	for wait.For(ctx, pulseEvery) {
		if c.silent.Add(1) > mostSilent {
			return errSilent
		}
		roster := c.mesh.config.Roster()
		c.mesh.mu.Lock()
		c.pulses, c.roster = c.pulses+1, roster
		c.peer.choose()
		c.mesh.mu.Unlock()
		wait.Wake(c.woken)
	}
	return ctx.Err()
}

// write sends a piece of the most urgent message, again and again. So nothing waits behind more than a piece of a lesser one.
func (c *connection) write(ctx context.Context, conn net.Conn) error {
	out := sender{to: bufio.NewWriterSize(conn, pieceSize+64)}
	for {
		var err error
		switch m := c.next(out.underWay()); {
		case m != nil:
			err = out.begin(m)
		case out.underWay() < classes:
			err = out.sendPiece()
		default:
			if err = out.to.Flush(); err == nil {
				err = c.await(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) await(ctx context.Context) error {
	select {
	case <-c.woken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// next returns the most urgent message that the connection has yet to carry, if it is more urgent than a class. It counts as carried.
func (c *connection) next(above class) message {
	m := c.choose(above)
	if p, ok := m.(part); ok {
		p.packed, _ = c.mesh.config.ReadPart(p.id)
		return p
	}
	return m
}

// choose is next, but leaves a part to be read.
func (c *connection) choose(above class) message {
	m, p := c.mesh, c.peer
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case above == control:
		return nil
	case !slices.Equal(c.roster, c.rosterSent):
		c.rosterSent = c.roster
		return roster(c.roster)
	case c.pulseSent < c.pulses:
		c.pulseSent = c.pulses
		return pulse{c.pulses, c.pulseHeard}
	case c != p.active:
		return nil
	case len(p.toAsk) > 0:
		return want(carry(&p.toAsk, &c.asked))
	}
	if above > statements {
		var first *posted
		for at, s := range m.board.held {
			if c.posted[at] != s && !s.holders.has(c) && !c.roster.Refuses(s.Signer) && (first == nil || order(s, first) < 0) {
				first = s
			}
		}
		if first != nil {
			c.posted[slotOf(first.Statement)] = first
			return statement{first.Statement, time.Since(first.At)}
		}
	}
	if above > moves {
		for _, pooled := range m.pool.after(c.lastMove) {
			c.lastMove = pooled.number
			if !pooled.holders.has(c) {
				return move(pooled.move)
			}
		}
	}
	if above > bulk && len(p.toServe) > 0 {
		return part{id: carry(&p.toServe, &c.served)}
	}
	return nil
}

// carry takes the first of a queue, and notes it among the last MaxWants that were carried.
func carry(queue, carried *[]parts.ID) parts.ID {
	first := (*queue)[0]
	*queue, *carried = (*queue)[1:], append((*carried)[max(len(*carried)+1-MaxWants, 0):], first)
	return first
}

func (c *connection) read(ctx context.Context, conn net.Conn) error {
	in := receiver{from: bufio.NewReader(conn)}
	for {
		m, of, size, err := in.receivePiece()
		if err != nil {
			return err
		}
		c.silent.Store(0)
		if of == bulk {
			c.mesh.partBytes.Add(uint64(size))
		} else {
			c.mesh.floodBytes.Add(uint64(size))
		}
		if err := c.hear(ctx, m); err != nil {
			return err
		}
	}
}

// hear acts on a message, which may be nil.
func (c *connection) hear(ctx context.Context, heard message) error {
	m := c.mesh
	switch heard := heard.(type) {
	case pulse:
		m.mu.Lock()
		c.pulseHeard, c.pulseAnswered = heard.number, min(heard.answers, c.pulses)
		m.mu.Unlock()
	case roster:
		for _, certificate := range heard[:min(len(heard), int(m.config.Credentials.Replicas))] {
			m.config.Learn(certificate)
		}
	case want:
		m.hearWant(c.peer, parts.ID(heard))
	case statement:
		return m.hearStatement(c.peer.place, heard.Statement, heard.age)
	case move:
		return m.hearMove(ctx, c.peer.place, heard)
	case part:
		m.hearPart(c.peer, heard.id, heard.packed)
	}
	return nil
}
