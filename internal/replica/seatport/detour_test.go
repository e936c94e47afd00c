package seatport

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	player "github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const detourBlock = 400 * time.Millisecond

// delayed returns a connection that leads to the same place as another, and is late both ways.
func delayed(far net.Conn, by time.Duration) (net.Conn, error) {
	carry := func(to, from net.Conn) {
		type piece struct {
			data []byte
			at   time.Time
		}
		pieces := make(chan piece, 1<<12)
		defer close(pieces)
		go func() {
			defer to.Close()
			for p := range pieces {
				time.Sleep(time.Until(p.at))
				_, _ = to.Write(p.data) // The other direction sees any failure.
			}
		}()
		for {
			data := make([]byte, 16<<10)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			pieces <- piece{data[:n], time.Now().Add(by)}
		}
	}
	return connectTo(func(near *net.TCPConn) {
		go carry(near, far)
		carry(far, near)
	})
}

// sabotaged is a connection to the leader that works until the seat sends its first answer.
type sabotaged struct {
	net.Conn
	strike func(net.Conn) error
	struck atomic.Bool
}

func (s *sabotaged) Write(frame []byte) (int, error) {
	if len(frame) > seatwire.Overhead+seatwire.MaxBackingSize {
		s.struck.Store(true)
	}
	if s.struck.Load() {
		return len(frame), s.strike(s.Conn)
	}
	return s.Conn.Write(frame)
}

// gagged is a connection to the leader that passes on only its knock, and that the leader never sees end.
type gagged struct {
	net.Conn
	knocked bool
}

func (g *gagged) Write(packet []byte) (int, error) {
	if g.knocked {
		return len(packet), nil
	}
	g.knocked = true
	return g.Conn.Write(packet)
}

func (g *gagged) Close() error {
	return g.SetReadDeadline(time.Now())
}

// splits is a desk at which each seat has 500 splits of its own due in each round.
type splits struct{ taken int }

func (s *splits) Due(backers []round.Backer) []round.Due {
	due := make([]round.Due, len(backers))
	for i, b := range backers {
		for n := range uint64(500) {
			name := chain.Name{Kind: chain.KindSplit, Node: chain.Node{Epoch: uint64(b.Seat[0]), Start: n}}
			due[i].Questions = append(due[i].Questions, &seatwire.Question{Move: name})
		}
	}
	return due
}

func (s *splits) Take(chain.Key, seatwire.Question, []byte) round.Grade {
	s.taken++
	return round.Taken
}

// The other seats download from every replica meanwhile, and keep calling for relays whose questions they never answer.
func TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime(t *testing.T) {
	sabotage := func(strike func(net.Conn) error) func(net.Conn) (net.Conn, error) {
		return func(conn net.Conn) (net.Conn, error) { return &sabotaged{Conn: conn, strike: strike}, nil }
	}
	cut := func(conn net.Conn) (net.Conn, error) { return nil, errors.Join(conn.Close(), io.EOF) }
	slow := func(conn net.Conn) (net.Conn, error) { return delayed(conn, detourBlock/6) }
	sound := func(conn net.Conn) (net.Conn, error) { return conn, nil }
	gag := func(conn net.Conn) (net.Conn, error) { return &gagged{Conn: conn}, nil }
	// The first call only fetches a notice. The second holds the seat's backing, and so can vouch for the others.
	calls := 0
	slowAndThenGag := func(conn net.Conn) (net.Conn, error) {
		calls++
		if calls <= 2 {
			return slow(conn)
		}
		return gag(conn)
	}
	for name, paths := range map[string]struct {
		direct, relays func(net.Conn) (net.Conn, error)
	}{
		"cut off from the leader":  {cut, sound},
		"and so are two followers": {cut, cut},
		"and two relays are slow":  {cut, slow},
		"the direct path is slow":  {slow, sound},
		"and so are two relays":    {slow, slow},
		"it swallows answers":      {sabotage(func(net.Conn) error { return nil }), sound},
		"it swallows backings":     {gag, sound},
		"or all but the first":     {slowAndThenGag, sound},
		"it is reset at an answer": {sabotage(net.Conn.Close), sound},
	} {
		t.Run(name, func(t *testing.T) {
			r, desk := newRigOf(t, 4, detourBlock, func(r *rig, replica int, c *Config) {
				c.LinkRate, c.ReadPart = 25e6, largest
				if replica < 3 {
					c.Tunnel = func(ctx context.Context, leader uint8) (net.Conn, error) {
						conn, err := r.tunnel(ctx, leader)
						if err != nil {
							return nil, err
						}
						return paths.relays(conn)
					}
				}
			}), new(splits)
			r.ports[0].Lead(desk, r.view)
			r.harass()
			honest := player.New(player.Config{
				Secret: secret(0), Authority: r.authority, Ports: r.addresses,
				Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, 3000) },
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := seatwire.DialTCP(ctx, address)
					if err != nil || address != r.addresses[0] {
						return conn, err
					}
					return paths.direct(conn)
				},
			})
			honest.Back(backing)
			go honest.Run(t.Context())

			lost, inARow := 0, 0
			r.await("five ticks in a row that leave out no move", func() bool {
				defer r.apply()
				if !<-r.ports[0].Cut(time.Now().Add(detourBlock)) {
					return false
				}
				inARow++
				if desk.taken < 500 {
					lost, inARow = lost+1, 0
				}
				desk.taken = 0
				return inARow == 5
			})
			t.Logf("%d ticks were lost", lost)
		})
	}
}

// harass has every seat but the first do what costs the replicas most, until the test ends.
func (r *rig) harass() {
	ctx := r.t.Context()
	for seat := 1; seat < len(r.view.Seats); seat++ {
		caller, address := r.caller(seat), r.addresses[seat%len(r.addresses)]
		for purpose, message := range map[seatwire.Purpose]seatwire.Message{seatwire.Relay: backing, seatwire.Fetch: seatwire.Want{}} {
			go func() {
				for wait.For(ctx, detourBlock/2) {
					if conn, err := caller.Call(ctx, address, purpose); err == nil {
						_ = conn.SetDeadline(time.Now().Add(detourBlock)) // This ends the copy.
						_, _ = conn.Send(message), conn.Send(message)
						_, _ = io.Copy(io.Discard, conn)
						conn.Close()
					}
				}
			}()
		}
	}
}

// withheld is a connection to the leader that brings nothing while it is locked, and whose writes are left to the test.
type withheld struct {
	net.Conn
	silence *sync.RWMutex
	writes  chan func()
}

func (w withheld) Read(into []byte) (int, error) {
	n, err := w.Conn.Read(into)
	w.silence.RLock()
	defer w.silence.RUnlock()
	return n, err
}

func (w withheld) Write(frame []byte) (int, error) {
	frame = slices.Clone(frame)
	w.writes <- func() { _, _ = w.Conn.Write(frame) }
	return len(frame), nil
}

// The seat's first link is silent until a second has backed, and then brings a later backing. Its answers all come while a block
// is being built, so it owes nothing when the next round begins. The second seems sound, so the seat calls no other to replace it.
func TestALineWhoseAnswersComeJustAfterEachTickLosesTheTurn(t *testing.T) {
	r, desk := newRigOf(t, 4, detourBlock, func(_ *rig, _ int, c *Config) { c.LinkRate = 25e6 }), new(splits)
	r.ports[0].Lead(desk, r.view)
	first, calls := withheld{silence: new(sync.RWMutex), writes: make(chan func(), 1<<12)}, 0
	release := func() {
		for range len(first.writes) {
			(<-first.writes)()
		}
	}
	honest := player.New(player.Config{
		Secret: secret(0), Authority: r.authority, Ports: r.addresses[:1],
		Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, 3000) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := seatwire.DialTCP(ctx, address)
			calls++
			if err != nil || calls != 2 { // The first call only fetches a notice.
				return conn, err
			}
			return withheld{conn, first.silence, first.writes}, nil
		},
	})
	honest.Back(backing)
	go honest.Run(t.Context())
	r.await("the first link's turn", func() bool {
		release()
		return r.ports[0].Counts.BytesIn.Load() > 500*3000
	})
	first.silence.Lock()
	time.Sleep(detourBlock)
	honest.Back(backing)
	time.Sleep(detourBlock / 4)
	first.silence.Unlock()
	time.Sleep(detourBlock / 4)
	release()
	time.Sleep(detourBlock / 4)
	r.endRound()
	desk.taken = 0

	lost := 0
	r.await("a tick that leaves out no move", func() bool {
		defer r.apply()
		tick := <-r.ports[0].Cut(time.Now().Add(detourBlock))
		whole := desk.taken >= 500
		desk.taken = 0
		release()
		if tick && !whole {
			lost++
		}
		return tick && whole
	})
	t.Logf("%d ticks were lost", lost)
}

// The seat has a relay to replica 5, which then loses the lead to replica 1. The path to that swallows every backing.
func TestARelayToAnOldLeaderDoesNotKeepAnotherFromBeingCalled(t *testing.T) {
	for name, cutOff := range map[string]bool{"its follower hears of the new leader": false, "its follower is cut off": true} {
		t.Run(name, func(t *testing.T) {
			var via atomic.Int32
			r, desk := newRigOf(t, 5, detourBlock, func(r *rig, replica int, c *Config) {
				c.LinkRate = 25e6
				c.Tunnel = func(_ context.Context, leader uint8) (net.Conn, error) {
					if leader == 5 && replica == 0 {
						return nil, io.EOF
					}
					if leader == 5 {
						via.Store(int32(replica))
					}
					return connectTo(func(conn *net.TCPConn) { r.ports[leader-1].ServeTunnel(t.Context(), conn) })
				}
			}), new(splits)
			view := func(port int, leader uint8, term uint64) View {
				v := r.view
				v.Replica, v.Leader, v.Term, v.Serving = uint8(port+1), leader, term, leader != 0
				return v
			}
			for port, p := range r.ports {
				p.Tell(view(port, 5, 1))
			}
			r.ports[4].Lead(emptyDesk{}, view(4, 5, 1))
			time.Sleep(detourBlock)
			honest := player.New(player.Config{
				Secret: secret(0), Authority: r.authority, Ports: r.addresses,
				Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, 3000) },
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := seatwire.DialTCP(ctx, address)
					switch {
					case err == nil && address == r.addresses[4]:
						return nil, errors.Join(conn.Close(), io.EOF)
					case err == nil && address == r.addresses[0]:
						return &gagged{Conn: conn}, nil
					}
					return conn, err
				},
			})
			honest.Back(backing)
			go honest.Run(t.Context())
			r.await("a relay to the old leader", func() bool { news, _ := honest.News(); return news.Leader.Replica == 5 && news.Leader.Backed })

			r.view.Term = 2
			for port, p := range r.ports {
				if cutOff && (port == 4 || port == int(via.Load())) {
					p.Tell(view(port, 0, 1))
				} else {
					p.Tell(view(port, 1, 2))
				}
			}
			r.ports[0].Lead(desk, r.view)
			r.awaitWholeTick(desk)
		})
	}
}

// lingering is a connection whose end shows only as silence. What it brings comes later and later, by up to two fifths of a block.
type lingering struct {
	net.Conn
	source net.Conn
	reads  int
}

func (l *lingering) Read(into []byte) (n int, err error) {
	l.reads++
	if 2 < l.reads && l.reads <= 6 {
		l.source, err = delayed(l.source, detourBlock/10)
	}
	if err == nil {
		n, err = l.source.Read(into)
	}
	if err != nil {
		time.Sleep(detourBlock)
	}
	return n, err
}

// Each direct link is ended at the leader after it has had a turn, so the seat begins the next round with none. Its last
// heads come late, so the relay that stands by sends its backing only when too little of that round is left for a turn.
func TestARelayIsNotBlamedForATurnThatBeganLate(t *testing.T) {
	r, desk := newRigOf(t, 5, detourBlock, func(r *rig, _ int, c *Config) {
		c.LinkRate = 25e6
		c.Tunnel = func(ctx context.Context, leader uint8) (net.Conn, error) {
			conn, err := r.tunnel(ctx, leader)
			if err != nil {
				return nil, err
			}
			return delayed(conn, detourBlock/32)
		}
	}), new(splits)
	r.ports[0].Lead(desk, r.view)
	var newest, asked atomic.Pointer[net.Conn]
	honest := player.New(player.Config{
		Secret: secret(0), Authority: r.authority, Ports: r.addresses,
		Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, 3000) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			far, err := seatwire.DialTCP(ctx, address)
			if err != nil || address != r.addresses[0] {
				return far, err
			}
			newest.Store(&far)
			return &sabotaged{Conn: &lingering{Conn: far, source: far}, strike: func(net.Conn) error { asked.Store(&far); return nil }}, nil
		},
	})
	go honest.Run(t.Context())
	r.await("the leader's head", func() bool { news, _ := honest.News(); return news.Leader.Serving })
	time.Sleep(detourBlock)
	(*newest.Load()).Close()
	time.Sleep(4 * detourBlock) // A second direct link is made, and then a relay that stands by.
	r.endRound()
	honest.Back(backing)

	lost, inARow := 0, 0
	var record []int
	defer func() { t.Logf("%d ticks were lost; the ticks took %v moves", lost, record) }()
	r.await("five ticks in a row that leave out no move", func() bool {
		defer r.apply()
		tick := <-r.ports[0].Cut(time.Now().Add(detourBlock))
		if far := asked.Swap(nil); far != nil {
			(*far).Close()
			time.Sleep(detourBlock / 50)
		}
		if !tick {
			return false
		}
		inARow++
		if desk.taken < 500 {
			lost, inARow = lost+1, 0
		}
		record, desk.taken = append(record, desk.taken), 0
		return inARow == 5
	})
}

// misled is a connection to the leader whose knock is spoilt. Its notice is held back, and altered to tell of the ticket for relays.
type misled struct {
	net.Conn
	hold func()
	read int
}

func (m *misled) Write(knock []byte) (int, error) {
	last := len(knock) - 1
	return m.Conn.Write(append(slices.Clone(knock[:last]), ^knock[last]))
}

func (m *misled) Read(into []byte) (int, error) {
	if m.read == 0 {
		m.hold()
	}
	n, err := m.Conn.Read(into)
	if purpose := seatwire.HeaderSize + 1 - m.read; 0 <= purpose && purpose < n {
		into[purpose] = byte(seatwire.Relayed)
	}
	m.read += n
	return n, err
}

// Each call for a relay fetches the right ticket. Before the next can use it, a notice on the direct path tells of a wrong one.
func TestANoticeOnTheDirectPathDoesNotSpoilTheTicketForRelays(t *testing.T) {
	relayed := make(chan time.Time, 1<<10)
	r, desk := newRigOf(t, 5, detourBlock, func(r *rig, _ int, c *Config) {
		c.LinkRate = 25e6
		c.Tunnel = func(ctx context.Context, leader uint8) (net.Conn, error) {
			relayed <- time.Now()
			return r.tunnel(ctx, leader)
		}
	}), new(splits)
	r.ports[0].Lead(desk, r.view)
	honest := player.New(player.Config{
		Secret: secret(0), Authority: r.authority, Ports: r.addresses,
		Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, 3000) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := seatwire.DialTCP(ctx, address)
			if err != nil || address != r.addresses[0] {
				return conn, err
			}
			return &misled{Conn: conn, hold: func() {
				select {
				case at := <-relayed:
					time.Sleep(time.Until(at.Add(detourBlock / 8)))
				case <-ctx.Done():
				}
			}}, nil
		},
	})
	honest.Back(backing)
	go honest.Run(t.Context())

	r.awaitWholeTick(desk)
}

// awaitWholeTick builds blocks until a tick takes all of the seat's moves, and logs how many did not.
func (r *rig) awaitWholeTick(desk *splits) {
	r.t.Helper()
	lost := 0
	defer func() { r.t.Logf("%d ticks were lost", lost) }()
	r.await("a tick that leaves out no move", func() bool {
		defer r.apply()
		tick := <-r.ports[0].Cut(time.Now().Add(detourBlock))
		whole := desk.taken >= 500
		desk.taken = 0
		if tick && !whole {
			lost++
		}
		return tick && whole
	})
}
