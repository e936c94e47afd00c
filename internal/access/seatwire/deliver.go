package seatwire

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// A call that shows no admission token shares a queue with strangers. While they crowd it, the replica's kernel still answers every SYN, but it drops
// each initiation that finds the queue full. TCP would repeat that initiation only a few times in a call. So a seat whose initiation has been
// lost sends copies on new connections, until one finds room. A ticket is good once, so at most one of the copies is admitted.
const (
	copyPause = 5 * time.Millisecond
	// mostCopies bounds the connections of one initiation. Only a replica that answers SYNs is sent any, so one that is down costs none.
	mostCopies = 400
)

// Whoever holds a path can lose every initiation on purpose, and a NAT before the seat remembers each copy for minutes. He could so
// fill its table, and close the other paths too. So each address has an allowance, which grows by one every copyCost up to savedCopies.
const savedCopies, copyCost = 5 * mostCopies, 50 * time.Millisecond

var errNoMoreCopies = errors.New("too many handshake initiations have been copied to this address")

func (c *Caller) mayCopy(address string, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.copied[address] == nil {
		c.copied[address] = rate.NewLimiter(rate.Every(copyCost), savedCopies)
	}
	return c.copied[address].AllowN(now, 1)
}

// outcome is how one connection that carried an initiation was answered.
type outcome struct {
	conn  *Conn
	reply []byte
	err   error
}

func (o outcome) welcomed() bool {
	return o.err == nil && len(o.reply) > HeaderSize && Refusal(o.reply[HeaderSize]) == welcome
}

// delivery is one initiation on its way. Only the goroutine in deliver touches its map.
type delivery struct {
	packet   []byte
	waiting  map[*Conn]bool // These have been sent the initiation, and have had no reply.
	outcomes chan outcome   // It has room for that of every connection.
}

// deliver sends an initiation on a connection, and if that loses it, on more that redial makes. It returns the welcome if any
// of them gets one, and otherwise a refusal or an error. It closes all but the connection that it returns, which may be nil.
func deliver(ctx context.Context, first net.Conn, packet []byte, redial func(context.Context) (net.Conn, error)) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := delivery{packet: packet, waiting: map[*Conn]bool{}, outcomes: make(chan outcome, 1+mostCopies)}
	defer d.hangUp(func(*Conn) bool { return true })
	d.send(first)

	var due <-chan time.Time
	if _, ok := first.(*net.TCPConn); ok { // No other kind of connection can tell that it has lost something.
		ticker := time.NewTicker(copyPause)
		defer ticker.Stop()
		due = ticker.C
	}
	dialled := make(chan net.Conn)
	for copies := 0; ; {
		select {
		case <-due:
			if copies < mostCopies && initiationOverdue(first) {
				copies++
				go dialInto(ctx, redial, dialled)
			}
		case raw := <-dialled:
			d.send(raw)
		case o := <-d.outcomes:
			return d.settle(ctx, o)
		case <-ctx.Done():
			return outcome{err: ctx.Err()}
		}
	}
}

func dialInto(ctx context.Context, dial func(context.Context) (net.Conn, error), dialled chan<- net.Conn) {
	raw, err := dial(ctx)
	if err != nil {
		return // It was only one more chance.
	}
	select {
	case dialled <- raw:
	case <-ctx.Done():
		NewConn(raw, Cipher{}).Close()
	}
}

func (d *delivery) send(raw net.Conn) {
	conn := NewConn(raw, Cipher{})
	d.waiting[conn] = true
	go func() {
		_, _ = raw.Write(d.packet) // The read sees any failure, and a notice that came before it.
		reply, err := conn.readFrame(0)
		d.outcomes <- outcome{conn, reply, err}
	}()
}

// settle takes the first outcome. A refusal may only mean that another copy has spent the ticket, and
// that one's welcome may come later. So it waits for each copy that has reached the replica.
func (d *delivery) settle(ctx context.Context, best outcome) outcome {
	delete(d.waiting, best.conn)
	d.hangUp(func(conn *Conn) bool { return !initiationArrived(conn.Conn) })
	for len(d.waiting) > 0 && !best.welcomed() {
		select {
		case o := <-d.outcomes:
			delete(d.waiting, o.conn)
			if o.welcomed() || best.err != nil {
				best, o = o, best
			}
			o.conn.Close()
		case <-ctx.Done():
			return best
		}
	}
	return best
}

func (d *delivery) hangUp(on func(*Conn) bool) {
	for conn := range d.waiting {
		if on(conn) {
			conn.Close()
			delete(d.waiting, conn)
		}
	}
}
