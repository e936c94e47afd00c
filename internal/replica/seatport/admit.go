package seatport

import (
	"context"
	"errors"
	"io"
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

	// A relay has a second socket, which leads to the leader.
	far    *socket
	leader uint8
}

func (a arrival) reset() {
	a.near.reset()
	if a.far != nil {
		a.far.reset()
	}
}

// accept keeps nothing for a stranger. The kernel holds each connection until it has sent something,
// and if that is not a good knock, it is reset at once. It waits for no caller.
//
// A lobby is busy if it has had a turn within busyFor. The busy ones wait in a line of their own, and only the first of
// that line waits with the rest. So however many lobbies the liars flood, they hold up neither a quiet one nor the common listener for long.
func (p *Port) accept(ctx context.Context, listener net.Listener, isLobby bool) {
	const busyFor = 200 * time.Millisecond
	packet := make([]byte, 2*seatwire.KnockSize+1)
	var lastTurn time.Time
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if stream, ok := conn.(env.Stream); ok {
			go func() { // No kernel has held this connection until it sent something.
				_ = stream.AwaitData()                              // It has no deadline.
				_ = p.judge(ctx, stream, make([]byte, len(packet))) // Only a kernel's socket can fail to be detached.
			}()
		} else if err == nil {
			judge := p.judge
			if isLobby && time.Since(lastTurn) < busyFor {
				judge = p.judgeBehindBusy
			}
			err = judge(ctx, conn, packet)
			lastTurn = time.Now()
		}
		if err != nil {
			wait.For(ctx, p.timing.Sweep) // The process may be out of descriptors.
		}
	}
}

// judgeBehindBusy is judge, once the busy lobbies that were waiting have had their turns.
func (p *Port) judgeBehindBusy(ctx context.Context, conn net.Conn, packet []byte) error {
	p.busy <- struct{}{}
	defer func() { <-p.busy }()
	return p.judge(ctx, conn, packet)
}

// judge waits for its listener's turn, and reads a connection's first packet into a buffer.
func (p *Port) judge(ctx context.Context, conn net.Conn, packet []byte) error {
	p.judging <- struct{}{}
	defer func() { <-p.judging }()
	s, err := detach(conn)
	if err != nil {
		return err
	}
	awaitKnock(s)
	n, _ := s.read(packet) // Whatever went wrong, there is then no knock.
	p.admit(ctx, s, packet[:n], false)
	return nil
}

// TunnelAnswer is how long a follower may take to open a tunnel and have its knock answered. After that the tunnel has failed.
// The seat and the leader must each wait longer, or a path could have one of them hang up first, which is no failure.
const TunnelAnswer = 2500 * time.Millisecond

// ServeTunnel takes a connection that a follower relays for a seat.
func (p *Port) ServeTunnel(ctx context.Context, conn net.Conn) {
	packet := make([]byte, seatwire.KnockSize)
	_ = conn.SetReadDeadline(time.Now().Add(2 * TunnelAnswer)) // The read sees any failure.
	if _, err := io.ReadFull(conn, packet); err != nil {
		return
	}
	if s, err := detach(conn); err == nil {
		s.tunnel, _ = conn.(timedTunnel)
		p.admit(ctx, s, packet, true)
	}
}

func (p *Port) admit(ctx context.Context, s *socket, packet []byte, fromFollower bool) {
	guest, reply, refusal := p.Host.Admit(packet, fromFollower, time.Now())
	a := arrival{Guest: guest, near: s}
	if refusal == nil && !fromFollower {
		p.noteTracking(s)
		p.noteCaller(s)
	}
	switch err := s.write(reply); {
	case refusal != nil || err != nil || p.Hearing != nil && (fromFollower || guest.Purpose == seatwire.Relay):
		p.Counts.Refused.Add(1)
		a.reset()
	case guest.Purpose == seatwire.Relay:
		go p.openRelay(ctx, a)
	default:
		p.handOver(a)
	}
}

// tunnelPatience bounds the opening of a tunnel, and with Timing.Redial, how many a seat has opening at once.
const tunnelPatience = 2 * time.Second

func (p *Port) openRelay(ctx context.Context, a arrival) {
	ctx, cancel := context.WithTimeout(ctx, tunnelPatience)
	defer cancel()
	v := p.told.Load()
	if v.Leader == 0 || v.Leader == v.Replica {
		a.reset()
		return
	}
	conn, err := p.Tunnel(ctx, v.Leader)
	if err == nil {
		a.leader = v.Leader
		a.far, err = detach(conn)
	}
	if err != nil || a.far.write(a.Onward) != nil {
		a.reset()
		return
	}
	a.far.sendWithBBR()
	p.handOver(a)
}

func (p *Port) handOver(a arrival) {
	select {
	case <-p.stopped:
		a.reset()
		return
	default:
	}
	select {
	case p.arrivals <- a:
	default:
		a.reset()
	}
}
