package flood

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// What seats do on their connections for downloads, and what anyone does with a first packet.

// everyPart lists the parts that a wiped validator needs. It takes the state's index from the replica.
func (l *line) everyPart(conn *seatwire.Conn) ([]parts.ID, error) {
	v, _ := l.view.Get()
	s, id := v.standing, parts.IndexOf(v.standing.State)
	ids := append(append(parts.InboxIDs(s.Closed, 0), parts.InboxIDs(s.Open, 0)...), id)
	if err := conn.Send(seatwire.Want(id)); err != nil {
		return nil, err
	}
	m, err := conn.Receive(0)
	packed, _ := m.(seatwire.Part)
	if data, err := partclient.Unpack(id, packed); err == nil {
		index, _ := parts.DecodeIndex(s.State, data) // Unpack has checked it.
		ids = append(ids, index.IDs()...)
	}
	return ids, err
}

// want keeps more wants on their way than the replica will read, and has the replies dealt with by read.
func (l *line) want(ctx context.Context, alter func(parts.ID) parts.ID, read func(*seatwire.Conn) error) error {
	conn, err := l.call(ctx, seatwire.Fetch)
	if err != nil {
		return err
	}
	ids, err := l.everyPart(conn)
	if err != nil {
		return err
	}
	go func() {
		for conn.Send(seatwire.Want(alter(ids[rand.N(len(ids))]))) == nil {
		}
	}()
	return read(conn)
}

func unaltered(id parts.ID) parts.ID { return id }

// readParts ends when there is another state or inbox to list. It throws the bytes away unopened, so that
// downloading costs the flood little. They are counted as they are read.
func (l *line) readParts(conn *seatwire.Conn) (err error) {
	first, _ := l.view.Get()
	buffer := make([]byte, 64<<10)
	for v := first; err == nil && v.standing.Closed == first.standing.Closed; v, _ = l.view.Get() {
		_, err = conn.Read(buffer)
	}
	return err
}

func (l *line) downloadParts(ctx context.Context) error { return l.want(ctx, unaltered, l.readParts) }

// burnParts wants pieces of an inbox that start anywhere, which no replica can have ready, and parts that do not exist.
func (l *line) burnParts(ctx context.Context) error {
	return l.want(ctx, func(id parts.ID) parts.ID {
		if id.Kind == parts.OfInbox {
			id.First = min(id.First+rand.N[uint32](256), id.Messages-1)
			return id
		}
		if v, _ := l.view.Get(); v.standing.Closed.Messages > 0 && rand.N(4) > 0 {
			return parts.InboxIDs(v.standing.Closed, rand.N(v.standing.Closed.Messages))[0]
		}
		return parts.ID{Hash: chain.Hash(randomSpan())}
	}, l.readParts)
}

// hoardParts reads nothing until its buffers are full. Then it hangs up, or draws all that has piled up at once.
func (l *line) hoardParts(ctx context.Context) error {
	return l.want(ctx, unaltered, func(conn *seatwire.Conn) error {
		wait.For(ctx, time.Until(time.Now().Truncate(5*l.blockTime()).Add(5*l.blockTime()))) // All seats stop waiting together.
		if l.earlier%2 == 0 {
			return nil
		}
		return errors.Join(conn.SetReadDeadline(time.Now().Add(l.blockTime())), l.readParts(conn))
	})
}

// sipParts reads a little in each sweep.
func (l *line) sipParts(ctx context.Context) error {
	return l.want(ctx, unaltered, func(conn *seatwire.Conn) (err error) {
		for sip := make([]byte, 256); err == nil && wait.For(ctx, seatwire.TimingOf(l.blockTime()).Sweep); {
			_, err = conn.Read(sip)
		}
		return err
	})
}

// shakeHands makes a connection for each purpose in turn, and hangs up.
func (l *line) shakeHands(ctx context.Context) error {
	_, err := l.call(ctx, []seatwire.Purpose{seatwire.Play, seatwire.Fetch}[l.earlier%2])
	return err
}

// strangersInitiate names a seat, which may be the honest one, and has a ticket and a MAC that are wrong.
func (l *line) strangersInitiate() []byte {
	packet, _ := seatwire.NewCaller(l.anySeat(), l.id, l.Genesis.Authority).Initiation(l.addr(), seatwire.Play)
	if len(l.seated) > 0 {
		copy(packet[2:], l.seated[l.number%len(l.seated)][:])
	}
	return packet
}

// initiation is the quickest way for a stranger to be judged, and to be sent a notice.
func (l *line) initiation(ctx context.Context) error {
	if l.packet == nil || l.earlier%1000 == 0 {
		l.packet = l.strangersInitiate()
	}
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return l.sendAndAwait(conn, l.packet)
}

// crowdLobby keeps a call in its seat's lobby, which takes turns with the honest seat's. The MAC is
// wrong, so it spends none of the seat's tickets, and earns a notice with the salt for the next admission token.
func (l *line) crowdLobby(ctx context.Context) error {
	if l.caller == nil {
		l.caller, l.withToken = seatwire.NewCaller(l.seat.secret, l.id, l.Genesis.Authority), true
	}
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	// A fresh initiation costs the flood more than it costs the replica, so most are repeats. Of two fresh ones, the first learns the salt.
	if l.packet == nil || l.earlier%20 < 2 {
		err = l.renewAdmissionToken(conn)
	} else {
		err = l.sendAndAwait(conn, l.packet)
	}
	if err != nil {
		wait.For(ctx, soon) // The port may be shut, which such a dial does not show.
	}
	return err
}

func (l *line) renewAdmissionToken(conn net.Conn) error {
	packet, finish := l.caller.Initiation(l.addr(), seatwire.Play)
	packet[len(packet)-1]++
	l.packet = packet
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	_, _ = conn.Write(packet) // The read sees any failure.
	notice := make([]byte, seatwire.TokenRequestSize)
	n, err := conn.Read(notice)
	_, _ = finish(notice[:n]) // It is always a refusal.
	return err
}

// tokenRequest sends a hundred token requests, and reads no reply. At the tactic's pace those take a fiftieth of a gigabit, since a jam is another attack.
func (l *line) tokenRequest(context.Context) error {
	conn, err := net.Dial("udp", l.addr())
	if err != nil {
		return err
	}
	defer conn.Close()
	tokenRequest := make([]byte, seatwire.TokenRequestSize)
	copy(tokenRequest, l.strangersInitiate())
	for i := 0; i < 100 && err == nil; i++ {
		_, err = countedConn{conn, l.counts}.Write(tokenRequest)
	}
	return err
}

// stopInitiating holds a connection on which it has said nothing, or half of an initiation.
func (l *line) stopInitiating(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return sendAndHold(conn, noise()[:l.number%2*seatwire.InitiationSize/2])
}

func (l *line) dribbleInitiation(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return dribble(ctx, conn, l.strangersInitiate())
}
