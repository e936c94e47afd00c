package seatwire

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"

	"github.com/flynn/noise"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// Caller is a seat's end of the handshake. It is safe for concurrent use.
type Caller struct {
	// Dial, if it is set before the first call, makes the connections in place of the system's network. Nothing is then hailed.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Owner names the seat. It is the playing key itself, unless it is replaced before the first call.
	Owner chain.Key

	chain     chain.ID
	authority chain.Key
	key       noise.DHKey

	mu     sync.Mutex
	hosts  map[string]*acquaintance // It holds what the notices have said, by the address of their replica.
	roster place.Roster             // It refuses none of the hosts.
}

// ErrReplaced means that the replica at an address has a key that the authority has since replaced.
var ErrReplaced = errors.New("the replica's key has been replaced")

// theLeader stands for the address of the replica to which the followers relay.
const theLeader = ""

// acquaintance is what a Caller knows of one replica.
type acquaintance struct {
	pair        *pair
	certificate place.Certificate
	tickets     [purposes]uint64
	salt        uint64
}

// NewCaller returns the caller for a playing key. It accepts any replica whose
// certificate the authority signed, at whatever address, until it learns of a higher one.
func NewCaller(secret ed25519.PrivateKey, id chain.ID, authority chain.Key) *Caller {
	return &Caller{Owner: chain.KeyOf(secret), chain: id, authority: authority, key: exchangeKey(secret), hosts: map[string]*acquaintance{}}
}

// DialTCP connects to a replica that has not answered a hail.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: tuneCall}).DialContext(ctx, "tcp", address)
}

// Call connects to the replica at an address for Play or Fetch, or through it to the leader for Relay.
// It knocks again at once if a notice has put it right. After any error, wait for Timing.Redial.
func (c *Caller) Call(ctx context.Context, address string, purpose Purpose) (conn *Conn, err error) {
	dial := dialer(c.Dial)
	if dial == nil {
		dial, err = c.hail(ctx, address, purpose)
	}
	// A knock may have to fetch the ticket, and a second validator with the same key may take that one.
	const tries = 3
	for try := 0; try < tries && dial != nil; try++ {
		conn, err = c.try(ctx, dial, address, purpose)
		if !errors.Is(err, Unproved) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("calling the seats' port at %s: %w", address, err)
	}
	return conn, nil
}

type dialer func(ctx context.Context, address string) (net.Conn, error)

func (c *Caller) try(ctx context.Context, dial dialer, address string, purpose Purpose) (*Conn, error) {
	raw, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := NewConn(raw, Cipher{})
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	packet, finish := c.Knock(address, purpose)
	_, _ = raw.Write(packet) // The read sees any failure, and a notice that came before it.
	reply, err := conn.readFrame(0)
	if err == nil {
		conn.Cipher, err = finish(reply)
	}
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// Knock returns a connection's first packet, and the function that takes the frame which comes in reply. It does no I/O.
func (c *Caller) Knock(address string, purpose Purpose) (packet []byte, finish func(reply []byte) (Cipher, error)) {
	packet, holder, handshake := c.knock(address, purpose)
	if purpose == Relay {
		var onward []byte
		onward, holder, handshake = c.knock(theLeader, Relayed)
		packet = append(packet, onward...)
	}
	return packet, func(reply []byte) (cipher Cipher, err error) {
		body := reply[min(HeaderSize, len(reply)):]
		if len(body) == 0 || Refusal(body[0]) != welcome {
			return Cipher{}, c.learn(address, body, purpose == Relay)
		}
		if handshake == nil {
			return Cipher{}, ErrForged
		}
		_, cipher.sending, cipher.receiving, err = handshake.ReadMessage(nil, body[1:])
		if err != nil {
			return Cipher{}, ErrForged
		}
		c.spend(address, purpose)
		if purpose == Relay {
			c.spend(theLeader, Relayed)
		}
		cipher.Holder = holder
		return cipher, nil
	}
}

// spend notes that a ticket has been used. If that is not noticed, the next knock fetches a notice.
func (c *Caller) spend(address string, purpose Purpose) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.hosts[address]; h != nil {
		h.tickets[purpose]++
	}
}

// knock makes one knock. To a replica that it has not met it sends blanks, which fetch a notice.
func (c *Caller) knock(address string, purpose Purpose) ([]byte, place.Certificate, *noise.HandshakeState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, h := knock{purpose: purpose, seat: c.Owner}, c.hosts[address]
	if h == nil {
		return append(k.encode(), make([]byte, noiseSize+macSize)...), place.Certificate{}, nil
	}
	k.ticket, k.badge = h.tickets[purpose], h.pair.badge(c.Owner, h.salt)
	handshake := h.pair.handshake(true, k)
	packet, _, _, _ := handshake.WriteMessage(k.encode(), nil) // Both keys passed the same exchange in newPair.
	return append(packet, h.pair.mac(packet)...), h.certificate, handshake
}

// learn takes in a notice, and returns its refusal. Nothing vouches for a notice, so one is taken as the leader's only in reply to
// a knock that was to be relayed. Otherwise whoever holds any one path could spoil the ticket for the relays on all the others.
func (c *Caller) learn(address string, body []byte, relayed bool) error {
	n, err := decodeNotice(body)
	if err != nil {
		return fmt.Errorf("reading the reply, which may not be from a seats' port: %w", err)
	}
	if n.purpose == Relayed && !relayed {
		return ErrForged
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.admit(n.certificate)
	switch {
	case c.roster.Refuses(n.certificate):
		return fmt.Errorf("%w: it is %s", ErrReplaced, n.certificate)
	case n.certificate.Place == 0 || c.roster.Holder(n.certificate.Place) != n.certificate:
		return errors.New("the chain's authority does not vouch for the certificate at this address")
	}
	if n.purpose == Relayed {
		// The follower passed the knock on, so it took its own ticket.
		if follower := c.hosts[address]; follower != nil {
			follower.tickets[Relay]++
		}
		address = theLeader
	}
	if h := c.hosts[address]; h == nil || h.certificate != n.certificate {
		pair, err := newPair(c.chain, c.key, n.certificate.Key)
		if err != nil {
			return err
		}
		c.hosts[address] = &acquaintance{pair: pair, certificate: n.certificate}
	}
	h := c.hosts[address]
	h.tickets[n.purpose], h.salt = n.ticket, n.salt
	return n.refusal
}

// Learn takes in the roster of a head, and returns the caller's own. From then on it calls no holder that this refuses.
func (c *Caller) Learn(told place.Roster) place.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.admit(told...)
	return c.roster
}

// admit adds to the roster, and forgets the replicas that it then refuses. It is called with the lock held.
func (c *Caller) admit(told ...place.Certificate) {
	roster, changed := c.roster.With(c.authority, told...)
	if changed {
		c.roster = roster
		maps.DeleteFunc(c.hosts, func(_ string, h *acquaintance) bool { return roster.Refuses(h.certificate) })
	}
}
