package flood

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// session is a seat's connection to the leader. One goroutine reads it, one
// sends the bodies that are requested, and the tactic's own makes the offers.
type session struct {
	*line
	conduct
	conn     net.Conn
	requests chan []uint64 // each offer is requested once at most, so MaxOffers bounds them
	blocks   chan uint64   // the height of the newest, until the offering goroutine takes it

	writing sync.Mutex

	mu      sync.Mutex
	offered map[uint64]offer // those without a receipt, by number
	next    uint64
	sent    map[uint64]door.Body // the true moves among them whose bodies have gone
}

type offer struct {
	name chain.Name
	move chain.Move // nil for a false one
}

// conduct is how a seat treats the leader.
type conduct struct {
	join     door.Join
	offers   func(view) []offer // after each block
	trickle  bool               // it also offers one new claim after another
	withhold bool               // it sends no body
	late     time.Duration      // how long it waits to say that it has seen a block; if negative, for ever
}

// awaitLeading connects, and returns once the replica takes a Join.
func (l *line) awaitLeading(ctx context.Context) (net.Conn, error) {
	conn, err := l.secure(ctx, door.Protocol)
	for err == nil {
		var f door.Frame
		f, err = door.Read(conn, door.MaxFromReplica)
		if status, ok := f.(door.Status); ok && status.Leading {
			break
		}
	}
	return conn, err
}

// play joins the replica when it leads, through a connection that wrap may slow down.
func (l *line) play(ctx context.Context, c conduct, wrap func(net.Conn) net.Conn) error {
	conn, err := l.awaitLeading(ctx)
	if err != nil {
		return err
	}
	if err := door.Write(conn, c.join); err != nil {
		return err
	}
	if wrap != nil {
		conn = wrap(conn)
	}
	s := &session{
		line: l, conduct: c, conn: conn, offered: map[uint64]offer{}, sent: map[uint64]door.Body{},
		requests: make(chan []uint64, door.MaxOffers), blocks: make(chan uint64, 1),
	}
	ctx, stop := context.WithCancelCause(ctx)
	var both sync.WaitGroup
	both.Go(func() { stop(s.sendBodies(ctx)) })
	both.Go(func() { stop(s.makeOffers(ctx)) })
	defer s.recordUnanswered()
	defer both.Wait()
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	stop(s.read())
	return context.Cause(ctx)
}

func (s *session) write(f door.Frame) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return door.Write(s.conn, f)
}

func (s *session) read() error {
	for from, head := bufio.NewReader(s.conn), uint64(0); ; {
		f, err := door.Read(from, door.MaxFromReplica)
		if err != nil {
			return err
		}
		before := head
		switch f := f.(type) {
		case door.Status:
			head = max(head, f.Head)
		case door.Block:
			head = max(head, f.Head)
		case door.Receipts:
			s.settle(f)
		case door.Request:
			if s.counts.requested.Add(int64(len(f.Numbers))); !s.withhold && len(s.requests) < cap(s.requests) {
				s.requests <- f.Numbers
			}
		}
		if head > before {
			select {
			case <-s.blocks:
			default:
			}
			s.blocks <- head
		}
	}
}

func (s *session) settle(r door.Receipts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, reason := range r.Reasons {
		number := r.First + uint64(i)
		if body, ok := s.sent[number]; ok && reason == chain.OK {
			s.record(body)
		}
		if reason == chain.OK {
			s.counts.accepted.Add(1)
		}
		delete(s.offered, number)
		delete(s.sent, number)
	}
}

func (s *session) recordUnanswered() {
	for _, body := range s.sent {
		s.record(body)
	}
}

// record signs a body, since that is how the record tells who sent it.
func (s *session) record(b door.Body) {
	if s.Record != nil {
		s.Record.Sent(chain.Envelope{Chain: s.id, Expiry: b.Expiry, Salt: b.Salt, Moves: []chain.Move{b.Move}}.Sign(s.seat.secret).Encode())
	}
}

func (s *session) sendBodies(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case numbers := <-s.requests:
			for _, body := range s.bodies(numbers) {
				if err := s.write(body); err != nil {
					return err
				}
				s.counts.bodies.Add(1)
			}
		}
	}
}

func (s *session) bodies(numbers []uint64) (bodies []door.Body) {
	v, _ := s.view.Get()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, number := range numbers {
		o, ok := s.offered[number]
		if !ok {
			continue
		}
		body := door.Body{Number: number, Expiry: s.expiry(v), Salt: rand.Uint64(), Move: o.move}
		if o.move == nil {
			body.Move = s.falseMove(o.name)
		} else {
			s.sent[number] = body
		}
		bodies = append(bodies, body)
	}
	return bodies
}

func (s *session) makeOffers(ctx context.Context) (err error) {
	var trickle <-chan time.Time
	if s.trickle {
		trickle = time.Tick(s.blockTime() / 20)
	}
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-trickle:
			v, _ := s.view.Get()
			err = s.offer([]offer{{name: freshClaim(v.epoch)}})
		case height := <-s.blocks:
			err = s.answerBlock(ctx, height)
		}
	}
	return err
}

func (s *session) answerBlock(ctx context.Context, height uint64) error {
	if wait.For(ctx, s.late); s.late >= 0 {
		if err := s.write(door.Seen{Height: height}); err != nil {
			return err
		}
	}
	// The mirror hears of the block at about the same time. If it is late, older names will do.
	brief, cancel := context.WithTimeout(ctx, s.blockTime()/4)
	defer cancel()
	_ = s.view.Await(brief, func(v view) bool { return v.height >= height })
	v, _ := s.view.Get()
	return s.offer(s.offers(v))
}

// offer makes as many of the offers as the leader allows.
func (s *session) offer(offers []offer) error {
	var names []chain.Name
	s.mu.Lock()
	for _, o := range offers[:min(len(offers), door.MaxOffers-len(s.offered))] {
		s.offered[s.next], names = o, append(names, o.name)
		s.next++
	}
	s.mu.Unlock()
	if len(names) == 0 {
		return nil
	}
	s.counts.offers.Add(int64(len(names)))
	return s.write(door.Offer{Names: names})
}

// everythingDue offers every due name, and a new claim in case none is, with no true body.
func everythingDue(v view) []offer {
	offers := []offer{{name: freshClaim(v.epoch)}}
	for _, name := range v.due {
		offers = append(offers, offer{name: name})
	}
	return offers
}

// offerGarbage offers all that it may. Seats differ in what the leader finds
// wrong: the bodies of new claims, the bodies of due moves, the names, or the frames.
func (l *line) offerGarbage(ctx context.Context) error {
	const sorts = 4
	if l.number%sorts == 3 {
		return l.sendUnwantedFrames(ctx)
	}
	return l.play(ctx, conduct{join: door.Join{HeightsOnly: true}, offers: func(v view) []offer {
		offers := make([]offer, door.MaxOffers)
		for i := range offers {
			switch {
			case l.number%sorts == 1 && len(v.due) > 0:
				offers[i].name = v.due[i%len(v.due)]
			case l.number%sorts == 2:
				offers[i].name = nodeName(chain.Node{Epoch: v.epoch, Start: 2 * uint64(i), Height: 1, Span: randomSpan()})
			default:
				offers[i].name = freshClaim(v.epoch)
			}
		}
		return offers
	}}, nil)
}

// sendUnwantedFrames writes frames that nobody asked for, as fast as they are
// read: small ones, which cost the most for each byte, or the largest bodies.
func (l *line) sendUnwantedFrames(ctx context.Context) error {
	conn, err := l.awaitLeading(ctx)
	if err != nil {
		return err
	}
	go io.Copy(io.Discard, conn) //nolint:errcheck // the write sees any error
	frames := slices.Repeat(door.Append(door.Append(nil, door.Seen{}), door.Offer{}), 4096)
	if rand.N(2) == 0 {
		frames = door.Append(nil, door.Body{Move: chain.Prove{Witness: largestWitness()}})
	}
	for err = door.Write(conn, door.Join{HeightsOnly: true}); err == nil; {
		_, err = conn.Write(frames)
	}
	return err
}

func (l *line) offerCopies(ctx context.Context) error {
	return l.play(ctx, conduct{offers: func(v view) (offers []offer) {
		for _, move := range v.moves {
			offers = append(offers, offer{chain.NameOf(move), move})
		}
		return offers
	}}, nil)
}

// offerAndWithhold also tries to hold the block open. Seats differ in how late
// they admit to the last block, and half of them go on making new offers.
func (l *line) offerAndWithhold(ctx context.Context) error {
	late := l.blockTime() * time.Duration(l.number/2%4) / 4
	return l.play(ctx, conduct{join: door.Join{HeightsOnly: true}, offers: everythingDue, withhold: true, trickle: l.number%2 == 1, late: late}, nil)
}

// dribbleFrames tries to look like a seat that the leader itself has held up.
// Seats differ in whether they are slow to write, to read, or to say what they have seen.
func (l *line) dribbleFrames(ctx context.Context) error {
	c := conduct{offers: everythingDue}
	pace := l.blockTime() / 100
	switch l.number % 4 {
	case 0: // a whole offer, and then its body a byte at a time
		c.offers = func(v view) []offer { return []offer{{name: freshClaim(v.epoch)}} }
		return l.play(ctx, c, func(conn net.Conn) net.Conn { return &dribbler{Conn: conn, pace: pace, writesOver: 64} })
	case 1:
		c.late, c.withhold = -1, true
		return l.play(ctx, c, nil)
	case 2:
		c.join.From = 1
	}
	return l.play(ctx, c, func(conn net.Conn) net.Conn { return &dribbler{Conn: conn, pace: pace, reads: 256} })
}

// joinFromTheStart has the leader send every block, again and again.
func (l *line) joinFromTheStart(ctx context.Context) error {
	conn, err := l.awaitLeading(ctx)
	if err == nil {
		err = door.Write(conn, door.Join{From: 1})
	}
	v, _ := l.view.Get()
	for seen := uint64(0); err == nil && seen < v.height; {
		var f door.Frame
		if f, err = door.Read(conn, door.MaxFromReplica); err == nil {
			if _, ok := f.(door.Block); ok {
				seen++
			}
		}
	}
	return err
}

// dribbler is a connection that is slow in one direction.
type dribbler struct {
	net.Conn
	pace       time.Duration
	reads      int // if it is set, the most bytes that are read in each pace
	writesOver int // if it is set, longer writes go a byte in each pace
}

func (d *dribbler) Read(p []byte) (int, error) {
	if d.reads > 0 {
		time.Sleep(d.pace)
		p = p[:min(len(p), d.reads)]
	}
	return d.Conn.Read(p)
}

func (d *dribbler) Write(p []byte) (int, error) {
	if d.writesOver == 0 || len(p) <= d.writesOver {
		return d.Conn.Write(p)
	}
	for i := range p {
		if _, err := d.Conn.Write(p[i : i+1]); err != nil {
			return i, err
		}
		time.Sleep(d.pace)
	}
	return len(p), nil
}
