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
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// New connections wait in a queue of the kernel's, which drops those that do not fit. Strangers can fill
// that with a fifth of a gigabit, which is no jam, and so can the other seats.
//
// So each of a seat's two validators has a lobby: a listener on the same port, with a queue of its own. The kernel sends a call there
// if its very first packet shows that lobby's admission token, wherever it comes from. Any other call waits at the common
// listener. They all take turns to have an initiation judged.
//
// Some paths drop token requests, or SYNs that carry data, and a seat's SYN is then bare. The kernel would drop that too if the common queue were full.
// So while that queue is crowded, bare SYNs go to the cookie listener. That has no queue, answers each with a SYN cookie, and keeps nothing.
// The kernel then picks a listener afresh for the packet that holds the initiation. With an admission token, that reaches its lobby.
// Without one, it has the same chance of a place in the common queue as a stranger's packet, and the seat sends copies until one gets in.

const (
	// lobbyQueue is how many connections may wait in a lobby. A validator makes three calls at once.
	lobbyQueue = 16
	// saltLife is how long an admission token is good. A call that is on its way at the change goes to the common listener.
	saltLife = 10 * time.Second

	// The common queue is crowded once so many calls wait in it. It is then cut to this length, so that a call which gets in is soon judged.
	crowd = 128
	// It is looked at every crowdWatch, and counts as crowded for crowdLife after it was last seen so.
	crowdWatch, crowdLife = 20 * time.Millisecond, 10 * time.Second
)

// lobbies is the listeners that share the common one's port. The kernel knows each
// by its place in the order of their opening, so none is closed until the port is. The cookie listener is first.
type lobbies struct {
	*Port
	common net.Listener
	// cookieListener is an ordinary lobby until it is first needed, since the kernel sends calls to any listener until it has a program.
	cookieListener  net.Listener
	accepting       sync.WaitGroup
	opened          int // This counts the cookie listener too.
	admissionTokens []seatwire.AdmissionToken

	crowdedAt time.Time // The common queue was last seen crowded then. It is zero once that no longer counts.
	usualRoom int       // The common queue had this length before it was cut.
	cookies   bool      // The kernel sent SYN cookies when that was last checked. Without them the cookie listener would answer nobody.
}

// keepLobbies has the kernel know the seats' admission tokens, and whether the cookie listener is in use, until ctx ends.
func (p *Port) keepLobbies(ctx context.Context, common net.Listener) {
	l := &lobbies{Port: p, common: common}
	defer l.accepting.Wait()
	stale, watch := time.NewTicker(saltLife), time.NewTicker(crowdWatch)
	defer stale.Stop()
	defer watch.Stop()
	for salt := rand.Uint64(); ; {
		var err error
		select {
		case <-p.reseated:
			err = l.renew(ctx, salt)
		case <-stale.C:
			salt = rand.Uint64()
			err = l.renew(ctx, salt)
		case <-watch.C:
			err = l.watchCrowd(time.Now())
		case <-ctx.Done():
			return
		}
		if ctx.Err() == nil {
			p.reportAdmissionTokens(err)
		}
	}
}

// renew makes the seats' admission tokens under a salt, and opens any listener that is missing.
func (l *lobbies) renew(ctx context.Context, salt uint64) error {
	admissionTokens := l.Host.AdmissionTokens(l.told.Load().Seats, salt)
	for ; l.opened < 1+len(admissionTokens); l.opened++ {
		listener, err := openLobby(l.common)
		if err != nil {
			return err
		}
		if l.opened == 0 {
			l.cookieListener = listener
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		l.accepting.Go(func() { l.accept(ctx, listener, true) })
	}
	noCookies := checkCookies()
	l.admissionTokens, l.cookies = admissionTokens, noCookies == nil
	return errors.Join(l.steer(), noCookies)
}

func openLobby(common net.Listener) (net.Listener, error) {
	return lobby.Open(common, lobbyQueue, tuneLobby)
}

func (l *lobbies) steer() error {
	return steer(l.common, l.admissionTokens, l.cookies && !l.crowdedAt.IsZero())
}

// steer sends each admission token to its lobby, and bare SYNs to the cookie listener if that is in use.
func steer(common net.Listener, admissionTokens []seatwire.AdmissionToken, useCookies bool) error {
	const cookieListener, firstLobby = 1, 2
	var routes []lobby.Route
	for i, admissionToken := range admissionTokens {
		routes = append(routes, lobby.Route{AdmissionToken: lobby.AdmissionToken(admissionToken), Lobby: firstLobby + i})
	}
	bare := 0
	if useCookies {
		bare = cookieListener
	}
	return lobby.Steer(common, seatwire.AdmissionTokenOffset, routes, bare)
}

// watchCrowd begins or ends the use of the cookie listener. It is not always in use, since a connection
// that is made by a cookie loses some of TCP's options, and the cookie listener loses one call in a minute.
func (l *lobbies) watchCrowd(now time.Time) error {
	waiting, room := queueOf(l.common)
	if waiting >= crowd {
		l.crowded.Store(true)
	}
	crowded := !l.crowdedAt.IsZero()
	switch {
	case waiting >= crowd && crowded:
		l.crowdedAt = now
	case waiting >= crowd && l.cookieListener != nil:
		l.crowdedAt, l.usualRoom = now, room
		l.Log.Info("strangers crowd the seats' port, so a seat that can show no admission token has to send copies of its initiation")
		return errors.Join(forceCookies(l.cookieListener), setQueue(l.common, crowd), l.steer())
	case crowded && now.Sub(l.crowdedAt) > crowdLife:
		l.crowdedAt = time.Time{}
		return errors.Join(setQueue(l.common, l.usualRoom), l.steer())
	}
	return nil
}

// reportAdmissionTokens notes that a part of that defence has failed. It has several, so the success of one takes nothing back.
func (p *Port) reportAdmissionTokens(err error) {
	if err != nil {
		p.Defences.Report(p.Log, defence.Badges, fmt.Errorf("a flood of calls may keep seats from connecting: %w", err))
	}
}

// answerTokenRequests serves UDP at the listener's address until ctx ends.
func (p *Port) answerTokenRequests(ctx context.Context, at net.Addr) {
	for ctx.Err() == nil {
		socket, err := echo.Share(at.(*net.TCPAddr).AddrPort())
		if err != nil {
			p.reportAdmissionTokens(err)
			wait.For(ctx, p.timing.Redial)
			continue
		}
		// A gigabit brings this much in 17 ms. Token requests may have to wait that long for a core, and their replies for the link.
		const buffer = 2 << 20
		p.reportAdmissionTokens(errors.Join(socket.SetReadBuffer(buffer), socket.SetWriteBuffer(buffer), dropShortTokenRequests(socket), noteAddressees(socket)))
		p.answerAt(ctx, socket)
	}
}

// answerAt closes a socket when ctx ends, or as soon as it is full of replies that cannot leave. A reply to a forged
// address on the replica's own network stays there for seconds, while the kernel looks for that host.
func (p *Port) answerAt(ctx context.Context, socket *net.UDPConn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	datagram, note := make([]byte, seatwire.TokenRequestSize), make([]byte, 64)
	for ctx.Err() == nil {
		n, noted, _, from, err := socket.ReadMsgUDPAddrPort(datagram, note)
		if err != nil {
			continue
		}
		reply := p.Host.TokenRequested(datagram[:n])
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
