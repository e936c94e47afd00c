package consensus

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A tunnel with a connection of its own costs the leader a handshake, and seats choose how many they ask for. So each replica keeps one standing
// connection to each peer, its trunk, which can carry any number of tunnels as strands. It is used only once a handshake has been slow,
// since strands share one queue and one window of TCP's. A slow handshake is then no failure, and no more are made for a while.
//
// A tunnel on a strand is judged like any other, from end to end. So a path gains nothing by driving a seat onto the trunk.
const (
	// A tunnel waits for its own connection for handshakeLeeway more than one and a half times what the trunk's took, and at most for mostHandshakeTime.
	// The rest of a seat's patience is left for a strand, since a machine that is slow with handshakes is slow with those too.
	handshakeLeeway, mostHandshakeTime = 400 * time.Millisecond, 1250 * time.Millisecond
	// trunkTime may be spent waiting for a trunk that is not yet there. A crowd of handshakes would otherwise keep it from opening.
	trunkTime = 500 * time.Millisecond
	// Only mostHandshakes are under way with a near peer at once, so that little work is wasted, and no trunk's dial waits behind a crowd.
	// A peer is far if its round trip takes over nearTrip. So few at a time would then be slow even if it were idle.
	mostHandshakes, nearTrip = 8, 20 * time.Millisecond
	// crowdedTime is how long tunnels go straight to the trunk after that.
	crowdedTime = time.Minute
	// maxStrands is more than all seats may have through one follower.
	maxStrands = 4096
	// A strand's bytes travel in pieces, so that strands take turns. Only strandWindow of them may be on
	// their way or unread, so that one strand which is not read holds up no other. They are granted back in batches.
	strandPiece, strandWindow, strandGrant = 16 << 10, 256, 64
)

// A trunk's frame has a strand's number, one of these kinds, and for the first kind a piece. Only the end that dialled opens strands.
const (
	strandData byte = iota
	strandOpened
	strandGranted
	strandClosed
)

const strandHeader = 9

// trunk is one end of a trunk.
type trunk struct {
	name tunnelID      // A strand's tunnel is named by the sum of this and its number.
	out  chan []byte   // Frames wait here for their turns, in order.
	took time.Duration // Its dial took so long, at the end that dialled.
	life context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	strands map[uint64]*strand
	opened  uint64
}

// strand is one connection within a trunk. Its user holds the other end of near.
type strand struct {
	number uint64
	near   net.Conn
	inbox  chan []byte   // These pieces have come. An empty one says that the other end has closed.
	spent  chan struct{} // It holds a token for each piece that has been sent, and not granted back.
}

func newTrunk(ctx context.Context, name tunnelID) *trunk {
	k := &trunk{name: name, out: make(chan []byte), strands: make(map[uint64]*strand)}
	k.life, k.end = context.WithCancel(ctx)
	return k
}

// run carries the strands until the trunk breaks or is ended. It gives accept each that the other end opens.
func (k *trunk) run(conn net.Conn, patience time.Duration, accept func(tunnelID, net.Conn)) error {
	defer k.end()
	context.AfterFunc(k.life, func() { sever(conn) })
	go k.write(patientConn{conn, patience})
	for from := bufio.NewReader(conn); ; {
		body, err := frame.Read(from, nil, strandHeader+strandPiece)
		if err == nil {
			err = k.take(body, accept)
		}
		if err != nil {
			return fmt.Errorf("reading a trunk: %w", err)
		}
	}
}

func (k *trunk) write(to net.Conn) {
	defer k.end()
	for {
		select {
		case whole := <-k.out:
			if _, err := to.Write(whole); err != nil {
				return
			}
		case <-k.life.Done():
			return
		}
	}
}

// take acts on a frame, and never waits.
func (k *trunk) take(body []byte, accept func(tunnelID, net.Conn)) error {
	if len(body) < strandHeader {
		return errors.New("a frame is too short")
	}
	number, kind, piece := binary.LittleEndian.Uint64(body), body[strandHeader-1], body[strandHeader:]
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.strands[number]
	switch {
	case kind == strandGranted:
		for i := 0; s != nil && i < strandGrant && len(s.spent) > 0; i++ { // A grant may come after its strand has ended.
			<-s.spent
		}
	case kind == strandOpened && s == nil && accept != nil && len(k.strands) < 2*maxStrands:
		accept(k.name+tunnelID(number), k.add(number, false))
	case s != nil && len(s.inbox) < cap(s.inbox) && (kind == strandData && len(piece) > 0 || kind == strandClosed && len(piece) == 0):
		s.inbox <- piece
	default:
		return fmt.Errorf("a frame of kind %d is out of place", kind)
	}
	return nil
}

// open returns a new strand, and the name of its tunnel. It does not wait for the other end.
func (k *trunk) open() (tunnelID, net.Conn, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.strands) >= maxStrands {
		return 0, nil, errors.New("the trunk is full")
	}
	k.opened++
	return k.name + tunnelID(k.opened), k.add(k.opened, true), nil
}

// add is called with the lock held, and returns the user's end of the strand. That is forgotten once each end has closed it.
func (k *trunk) add(number uint64, announce bool) net.Conn {
	near, user := net.Pipe()
	s := &strand{number, near, make(chan []byte, strandWindow+1), make(chan struct{}, strandWindow)}
	k.strands[number] = s
	go func() {
		if announce {
			k.send(s, strandOpened, nil)
		}
		defer context.AfterFunc(k.life, func() { sever(near) })()
		var pumps sync.WaitGroup
		pumps.Go(func() { k.pumpOut(s) })
		k.pumpIn(s)
		pumps.Wait()
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.strands, number)
	}()
	return user
}

// send waits for its turn. The frame is dropped if the trunk has ended.
func (k *trunk) send(s *strand, kind byte, piece []byte) {
	whole := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+strandHeader+len(piece)), uint32(strandHeader+len(piece)))
	whole = append(append(binary.LittleEndian.AppendUint64(whole, s.number), kind), piece...)
	select {
	case k.out <- whole:
	case <-k.life.Done():
	}
}

func (k *trunk) pumpOut(s *strand) {
	defer k.send(s, strandClosed, nil)
	piece := make([]byte, strandPiece)
	for {
		n, err := s.near.Read(piece)
		if err != nil {
			return
		}
		select {
		case s.spent <- struct{}{}:
			k.send(s, strandData, piece[:n])
		case <-k.life.Done():
			return
		}
	}
}

func (k *trunk) pumpIn(s *strand) {
	defer sever(s.near)
	for count := 1; ; count++ {
		var piece []byte
		select {
		case piece = <-s.inbox:
		case <-k.life.Done():
		}
		if len(piece) == 0 {
			return
		}
		_, _ = s.near.Write(piece) // If the user has closed its end, the rest is dropped.
		if count%strandGrant == 0 {
			k.send(s, strandGranted, nil)
		}
	}
}

// standby is what a replica has for opening tunnels to one peer. The member's lock guards it.
type standby struct {
	trunk        *trunk // It is nil while there is none.
	crowdedUntil time.Time
	far          bool          // The last trunk showed that.
	turns        chan struct{} // It holds a token for each handshake that is under way, unless the peer is far.
}

// keepTrunk keeps a trunk to a peer open until the member stops. It is made beforehand, since nobody knows who will lead.
func (m *Member) keepTrunk(to ID) {
	t := m.transport
	for pause := time.Duration(0); wait.For(m.life, pause); {
		err := m.holdTrunk(to)
		// A peer that is away is called as often as its streams call it, so that the trunk is there before that peer can lead.
		if !t.connected(to) {
			pause = t.pulse
			continue
		}
		m.logger.Debug("there is no trunk to a peer", "peer", to, "error", err)
		pause = min(pause+t.pulse, t.patience)
	}
}

func (m *Member) holdTrunk(to ID) error {
	began := time.Now()
	dialled, err := m.transport.dial(m.life, to, protocolTrunk)
	if err != nil {
		return err
	}
	conn := dialled.(*tls.Conn)
	defer sever(conn)
	name, err := nameOf(conn)
	if err != nil {
		return err
	}
	k := newTrunk(m.life, name)
	k.took = time.Since(began)
	socket := conn.NetConn().(*peerConn).Conn
	far := leastTrip(socket) > nearTrip
	set := func(k *trunk) {
		m.mu.Lock()
		defer m.mu.Unlock()
		s := m.standbys[to]
		s.trunk, s.far = k, far
		m.standbys[to] = s
	}
	set(k)
	defer set(nil)
	return k.run(conn, tunnelPatiences*m.transport.patience, nil)
}

// serveTrunk returns once the trunk and all its tunnels have ended.
func (m *Member) serveTrunk(from place.Certificate, conn net.Conn) {
	name, err := nameOf(conn.(*tls.Conn))
	if err != nil {
		return // The caller dials again.
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	err = newTrunk(m.life, name).run(conn, tunnelPatiences*m.transport.patience, func(id tunnelID, remote net.Conn) {
		serving.Go(func() {
			defer sever(remote)
			m.acceptTunnel(from, id, remote, m.giveToUser)
		})
	})
	m.logger.Debug("a peer's trunk closed", "peer", from.Place, "error", err)
}

// reach returns a connection that a peer has taken for a tunnel. It is the tunnel's own, unless handshakes with that peer are slow.
func (m *Member) reach(ctx context.Context, to ID) (tunnelID, net.Conn, error) {
	began := time.Now()
	k, crowded := m.standby(to, false)
	for k == nil && m.transport.connected(to) && time.Since(began) < trunkTime && wait.For(ctx, trunkTime/25) {
		k, crowded = m.standby(to, false)
	}
	if k == nil || !crowded {
		own, giveUp := context.WithCancel(ctx)
		defer giveUp()
		turns := m.turnsWith(to)
		patience := handshakeTime(k)
		if len(turns) == cap(turns) {
			patience = handshakeLeeway // The peer is near and has a queue, so a longer wait would only use up the seat's patience.
		}
		go func() {
			for pause := patience - time.Since(began); wait.For(own, pause); pause = trunkTime / 25 {
				if k, _ := m.standby(to, true); k != nil {
					giveUp()
				}
			}
		}()
		id, remote, err := m.callInTurn(own, to, turns)
		k, _ = m.standby(to, false)
		gaveUp := own.Err() != nil || errors.Is(err, errCrowded)
		if err == nil || !gaveUp || ctx.Err() != nil || k == nil {
			return id, remote, err
		}
	}
	id, remote, err := k.open()
	if err == nil {
		err = awaitTaken(ctx, remote)
	}
	if err != nil {
		k.end() // It may have died without a word, and is dialled again.
		return 0, nil, fmt.Errorf("using the trunk, since handshakes are slow: %w", err)
	}
	return id, remote, nil
}

// turnsWith returns the tokens for handshakes with a peer. For a far one, each caller gets a place of its own.
func (m *Member) turnsWith(to ID) chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.standbys[to]
	if s.far {
		return make(chan struct{}, 1)
	}
	if s.turns == nil {
		s.turns = make(chan struct{}, mostHandshakes)
		m.standbys[to] = s
	}
	return s.turns
}

var errCrowded = errors.New("handshakes have become slow meanwhile")

// callInTurn is call, once there is room for a handshake. The wait is not excused, so liars who fill the queue cannot keep a seat out unreported.
func (m *Member) callInTurn(ctx context.Context, to ID, turns chan struct{}) (tunnelID, net.Conn, error) {
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		if k, crowded := m.standby(to, false); crowded && k != nil {
			return 0, nil, errCrowded
		}
		return m.call(ctx, to, to)
	case <-ctx.Done():
		return 0, nil, fmt.Errorf("waiting for other handshakes: %w", ctx.Err())
	}
}

// handshakeTime is how long a tunnel waits for its own connection, beside a trunk that may be nil. The trunk's dial shows the peer's distance.
func handshakeTime(k *trunk) time.Duration {
	if k == nil {
		return mostHandshakeTime
	}
	return min(k.took*3/2+handshakeLeeway, mostHandshakeTime)
}

// standby returns the trunk to a peer, or nil, and whether a handshake with it has lately been slow. It is told if one is slow now.
func (m *Member) standby(to ID, slow bool) (k *trunk, crowded bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, now := m.standbys[to], time.Now()
	crowded = now.Before(s.crowdedUntil)
	if slow && !crowded {
		m.logger.Warn("a handshake with a peer is slow, so relays to it share one connection for a while", "peer", to)
		s.crowdedUntil = now.Add(crowdedTime)
		m.standbys[to] = s
	}
	return s.trunk, crowded
}
