package seatport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// arrival is a connection that has been admitted, on its way to the loop.
type arrival struct {
	seatwire.Guest
	near *socket
}

// accept keeps nothing for a stranger. The kernel holds each connection until it has sent something,
// and if that is not a good initiation, it is reset at once. It waits for no caller.
//
// A lobby is busy if it has had a turn within busyFor. The busy ones wait in a line of their own, and only the first of
// that line waits with the rest. So however many lobbies the liars flood, they hold up neither a quiet one nor the common listener for long.
func (p *Port) accept(ctx context.Context, listener net.Listener, isLobby bool) {
	const busyFor = 200 * time.Millisecond
	packet := make([]byte, seatwire.MaxFirstPacket)
	var lastTurn time.Time
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if stream, ok := conn.(env.Stream); ok {
			go func() { // No kernel has held this connection until it sent something.
				_ = stream.AwaitData()                         // It has no deadline.
				_ = p.judge(stream, make([]byte, len(packet))) // Only a kernel's socket can fail to be detached.
			}()
		} else if err == nil {
			judge := p.judge
			if isLobby && time.Since(lastTurn) < busyFor {
				judge = p.judgeBehindBusy
			}
			err = judge(conn, packet)
			lastTurn = time.Now()
		}
		if err != nil {
			wait.For(ctx, p.timing.Sweep) // The process may be out of descriptors.
		}
	}
}

// judgeBehindBusy is judge, once the busy lobbies that were waiting have had their turns.
func (p *Port) judgeBehindBusy(conn net.Conn, packet []byte) error {
	p.busy <- struct{}{}
	defer func() { <-p.busy }()
	return p.judge(conn, packet)
}

// judge waits for its listener's turn, and reads a connection's first packet into a buffer.
func (p *Port) judge(conn net.Conn, packet []byte) error {
	p.judging <- struct{}{}
	defer func() { <-p.judging }()
	s, err := detach(conn)
	if err != nil {
		return err
	}
	awaitInitiation(s)
	n, _ := s.read(packet) // Whatever went wrong, there is then no initiation.
	p.admit(s, packet[:n])
	return nil
}

func (p *Port) admit(s *socket, packet []byte) {
	guest, reply, refusal := p.Host.Admit(packet, time.Now())
	if refusal == nil {
		p.noteTracking(s)
		p.noteCaller(s)
	}
	if err := s.write(reply); refusal != nil || err != nil {
		p.Counts.Refused.Add(1)
		s.reset()
		return
	}
	p.handOver(arrival{guest, s})
}

func (p *Port) handOver(a arrival) {
	select {
	case <-p.stopped:
		a.near.reset()
		return
	default:
	}
	select {
	case p.arrivals <- a:
	default:
		a.near.reset()
	}
}
