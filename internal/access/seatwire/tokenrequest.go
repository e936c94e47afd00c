package seatwire

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A seat that has just started knows neither the salt nor the replica's key. So before each call it sends a token request,
// which is a datagram to the same port, and is answered with a notice. Anyone can send one. But a token request is so long that one core
// answers about as many as a gigabit carries, and one that is lost is soon sent again.
const (
	// TokenRequestSize is the length of a token request: an initiation's fields, and then padding. Any path carries this much in one packet.
	TokenRequestSize = 1200
	// A token request is sent again after tokenRequestPause.
	tokenRequestPause = 20 * time.Millisecond
	// mostAsked of a name's addresses are tried.
	mostAsked = 8
)

// tokenRetries is how many token requests are sent, and for how many pauses an answer is awaited. After patient ones that get none, the seat calls as a stranger would.
type tokenRetries struct{ sends, pauses int }

var (
	patientTokenRequests = tokenRetries{50, 50}
	// These wait for a round trip of a sound path, and for the longest queue that a replica's probes allow.
	// They cost a replica that is down about as much as the patient ones do.
	briefTokenRequests = tokenRetries{3, 20}
	// These are for a path that has been dropping token requests, where the call follows in any case.
	hastyTokenRequests = tokenRetries{3, 8}
)

// echo is what the reply to a token request begins with. It is the token request's ticket, which is random, so that only someone on the path can reply.
func echo(tokenRequest []byte) []byte {
	return tokenRequest[AdmissionTokenOffset-8 : AdmissionTokenOffset : AdmissionTokenOffset]
}

// TokenRequested returns the reply to a datagram, or nil if that is no token request. It changes nothing, unless the token request asks for a lobby or informs.
func (h *Host) TokenRequested(datagram []byte) []byte {
	k, ok := readInitiation(datagram)
	if !ok || len(datagram) != TokenRequestSize {
		return nil
	}
	if k.purpose == Inquire {
		return append(echo(datagram), h.answerInquiry(k)...)
	}
	if k.purpose == Inform {
		return append(echo(datagram), h.takeInformation(k, datagram)...)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	why := Unproved
	if h.callers[k.seat] == nil {
		why = Unseated
	}
	_, reply, _ := h.refuse(why, k)
	return append(echo(datagram), reply[HeaderSize:]...)
}

// tokenRequest takes in a replica's notice, and returns the way to call it. It fails only if none comes, or if the notice shows that no call would do.
func (c *Caller) tokenRequest(ctx context.Context, address string, purpose Purpose, how tokenRetries) (dialer, error) {
	// A process that is new to the replica needs the first notice to make its request for a lobby, and the second brings the grant.
	var from net.Addr
	for range 1 + len(c.heldKeys()) {
		var shown chain.Key
		k := initiation{purpose: purpose, seat: c.Owner, process: c.process, ticket: rand.Uint64()}
		k.admissionToken, shown, _ = c.request(address)
		tokenRequest := make([]byte, TokenRequestSize)
		copy(tokenRequest, k.encode())
		body, sender, answered := c.exchange(ctx, address, tokenRequest, how)
		if !answered {
			return nil, errUnanswered
		}
		if err := c.learn(address, body, shown); !errors.Is(err, Unproved) {
			return nil, err
		}
		from = sender
		if _, _, granted := c.request(address); granted {
			break
		}
	}
	// This dial sends nothing until the first write, so it could not try each of a name's addresses.
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return (&net.Dialer{Control: tuneCallWithToken}).DialContext(ctx, "tcp", from.String())
	}, nil
}

// request returns the request for a lobby at an address, the key that makes it, and whether the last notice from there granted one.
func (c *Caller) request(address string) (_ AdmissionToken, playing chain.Key, granted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.hosts[address]
	if h == nil {
		return AdmissionToken{}, chain.Key{}, false
	}
	_, granted = h.show(c.Owner, c.process)
	return h.pair.request(h.salt, c.process), h.playing, granted
}

// exchange sends a token request until it is answered, or refused, or has been sent often enough.
func (c *Caller) exchange(ctx context.Context, address string, tokenRequest []byte, how tokenRetries) (body []byte, from net.Addr, answered bool) {
	addresses := c.pathTo(address).found
	if how == patientTokenRequests || len(addresses) == 0 {
		return exchangeAmong(ctx, c.find(ctx, address), tokenRequest, how)
	}
	if body, from, answered = exchangeAmong(ctx, addresses, tokenRequest, how); !answered && how == briefTokenRequests {
		c.find(ctx, address) // The replica may have moved. Nothing waits for this call to fail.
	}
	return body, from, answered
}

// find looks up a name, and keeps what it finds for the spare calls.
func (c *Caller) find(ctx context.Context, address string) (found []string) {
	host, port, _ := net.SplitHostPort(address) // A bad address leaves no host.
	ips, _ := c.lookUp(ctx, host)               // The call that follows fails too, and says why.
	for _, ip := range ips[:min(len(ips), mostAsked)] {
		found = append(found, net.JoinHostPort(ip, port))
	}
	if len(found) > 0 {
		c.notePath(address, func(p *path) { p.found = found })
	}
	return found
}

// exchangeAmong token requests a name's addresses in turn, since any of them may be dead.
func exchangeAmong(ctx context.Context, addresses []string, tokenRequest []byte, how tokenRetries) (body []byte, from net.Addr, answered bool) {
	var conns []net.Conn
	for _, address := range addresses {
		conn, err := (&net.Dialer{Control: tuneTokenRequest}).DialContext(ctx, "udp", address)
		if err == nil {
			defer conn.Close()
			conns = append(conns, conn)
		}
	}
	reply := make([]byte, TokenRequestSize)
	for try := 0; try < how.pauses && len(conns) > 0 && ctx.Err() == nil; try++ {
		conn := conns[0]
		conns = conns[1:]
		_ = conn.SetDeadline(time.Now().Add(tokenRequestPause)) // The write sees any failure.
		var n int
		var err error
		if try < how.sends {
			_, err = conn.Write(tokenRequest)
		}
		if err == nil {
			n, err = conn.Read(reply)
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if body, ok := bytes.CutPrefix(reply[:n], echo(tokenRequest)); ok {
			return body, conn.RemoteAddr(), true
		}
		conns = append(conns, conn)
	}
	return nil, nil, false
}
