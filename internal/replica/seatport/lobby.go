package seatport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// New connections wait in a queue of the kernel's, which drops those that do not fit. Strangers can fill
// that with a fifth of a gigabit, which is no jam, and so can the other seats.
//
// So each of a seat's two validators has a lobby: a listener on the same port, with a queue of its own. The kernel sends a call there
// if its very first packet shows that lobby's badge, wherever it comes from. Any other call waits at the common
// listener. They all take turns to have a knock judged.

const (
	// lobbyQueue is how many connections may wait in a lobby. A validator makes three calls at once.
	lobbyQueue = 16
	// saltLife is how long a badge is good. A call that is on its way at the change goes to the common listener.
	saltLife = 10 * time.Second
)

// keepLobbies has the kernel know the seats' badges until ctx ends. The kernel knows a lobby
// by its place in the order of their opening, so none is closed until then.
func (p *Port) keepLobbies(ctx context.Context, common net.Listener) {
	var accepting sync.WaitGroup
	defer accepting.Wait()
	opened := 0
	open := func(badges []seatwire.Badge) error {
		for ; opened < max(len(badges), 1); opened++ { // The kernel sorts nothing for a port with one listener.
			lobby, err := openLobby(common)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { lobby.Close() })
			accepting.Go(func() { p.accept(ctx, lobby) })
		}
		return steer(common, badges)
	}
	stale := time.NewTicker(saltLife)
	defer stale.Stop()
	for salt := rand.Uint64(); ; {
		select {
		case <-p.reseated:
		case <-stale.C:
			salt = rand.Uint64()
		case <-ctx.Done():
			return
		}
		err := open(p.Host.Badges(p.told.Load().Seats, salt))
		if ctx.Err() == nil {
			p.reportBadges(err)
		}
	}
}

// reportBadges notes that a part of that defence has failed. It has several, so the success of one takes nothing back.
func (p *Port) reportBadges(err error) {
	if err != nil {
		p.Defences.Report(p.Log, defence.Badges, fmt.Errorf("a flood of calls may keep seats from connecting: %w", err))
	}
}

// answerHails serves UDP at the listener's address until ctx ends.
func (p *Port) answerHails(ctx context.Context, at net.Addr) {
	for ctx.Err() == nil {
		socket, err := echo.Share(at.(*net.TCPAddr).AddrPort())
		if err != nil {
			p.reportBadges(err)
			wait.For(ctx, p.timing.Redial)
			continue
		}
		// A gigabit brings this much in 17 ms. Hails may have to wait that long for a core, and their replies for the link.
		const buffer = 2 << 20
		p.reportBadges(errors.Join(socket.SetReadBuffer(buffer), socket.SetWriteBuffer(buffer), dropShortHails(socket), noteAddressees(socket)))
		p.answerAt(ctx, socket)
	}
}

// answerAt closes a socket when ctx ends, or as soon as it is full of replies that cannot leave. A reply to a forged
// address on the replica's own network stays there for seconds, while the kernel looks for that host.
func (p *Port) answerAt(ctx context.Context, socket *net.UDPConn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	datagram, note := make([]byte, seatwire.HailSize), make([]byte, 64)
	for ctx.Err() == nil {
		n, noted, _, from, err := socket.ReadMsgUDPAddrPort(datagram, note)
		if err != nil {
			continue
		}
		reply := p.Host.Hailed(datagram[:n])
		if reply == nil {
			continue
		}
		_ = socket.SetWriteDeadline(time.Now().Add(p.timing.Sweep)) // The write sees any failure.
		_, _, err = socket.WriteMsgUDPAddrPort(reply, fromAddressee(note[:noted]), from)
		if errors.Is(err, os.ErrDeadlineExceeded) { // After any other error it is lost, like any datagram.
			return
		}
	}
}
