package seat

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// mostAdmitted bounds the keys that are kept only because a replica once admitted them.
const mostAdmitted = 4

// keyring holds the playing keys of a client. Any of them may be the seat's: the owner may name the next one at any time, and a restore may bring back
// an earlier one. A replica that has lost its disk admits the genesis's key until it has caught up, so an admission only changes their order.
type keyring struct {
	first    ed25519.PrivateKey   // The client was made with this.
	own      ed25519.PrivateKey   // The operator now keeps this as the seat's key.
	next     ed25519.PrivateKey   // The owner is to name this one, or else it is own.
	admitted []ed25519.PrivateKey // Replicas have admitted these, the latest first. It begins with first.
}

func newKeyring(first ed25519.PrivateKey) keyring {
	return keyring{first: first, own: first, next: first, admitted: []ed25519.PrivateKey{first}}
}

func distinct(all ...ed25519.PrivateKey) (secrets []ed25519.PrivateKey) {
	for _, secret := range all {
		if !slices.ContainsFunc(secrets, func(s ed25519.PrivateKey) bool { return s.Equal(secret) }) {
			secrets = append(secrets, secret)
		}
	}
	return secrets
}

// all lists each key once, the likeliest first.
func (k keyring) all() []ed25519.PrivateKey {
	return distinct(slices.Concat([]ed25519.PrivateKey{k.admitted[0], k.next, k.own}, k.admitted, []ed25519.PrivateKey{k.first})...)
}

// Hold gives the client the key that its operator keeps as the seat's, and the one that the owner will name next, which may be the same.
// Each replica is called with either from the moment that it names that key.
func (c *Client) Hold(own, next ed25519.PrivateKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own.Equal(c.keys.own) && next.Equal(c.keys.next) {
		return
	}
	c.keys.own, c.keys.next = own, next
	c.caller.Hold(c.keys.all()...)
	if b, _ := c.backing.Get(); b.Vote.Valid() && !next.Equal(c.keys.admitted[0]) {
		c.backing.Set(b) // It is sent again, with that key's signature too.
	}
}

// Keys are the public halves of those that a client holds.
type Keys struct {
	Playing chain.Key // The serving replica that is furthest has admitted this. If none is heard, it is the last that any has, or the client's first.
	Own     chain.Key // Its operator keeps this as the seat's.
	Next    chain.Key // It is zero if that would be Playing.
	Filed   bool      // Playing is the operator's own key or the next one, and not one that has been replaced.
}

// Keys says which it holds.
func (c *Client) Keys() Keys {
	c.mu.Lock()
	defer c.mu.Unlock()
	keys := Keys{Playing: chain.KeyOf(c.keys.admitted[0]), Own: chain.KeyOf(c.keys.own)}
	var newest uint64
	for _, l := range c.dials.links {
		if l.secret != nil && l.head.Serving && l.head.Height >= newest && c.dials.sound(l, time.Now()) {
			newest, keys.Playing = l.head.Height, chain.KeyOf(l.secret)
		}
	}
	if next := chain.KeyOf(c.keys.next); next != keys.Playing {
		keys.Next = next
	}
	keys.Filed = keys.Playing == keys.Own || keys.Next == chain.Key{}
	return keys
}

// noteAdmitted follows a call that has succeeded, with the lock held. It returns the key's secret, or nil if that has been taken away since.
func (c *Client) noteAdmitted(playing chain.Key) ed25519.PrivateKey {
	for i, secret := range c.keys.all() {
		if chain.KeyOf(secret) != playing {
			continue
		}
		if i > 0 {
			c.log.Info("the seat has another playing key, which this validator holds and now plays with", "key", playing)
			admitted := distinct(slices.Concat([]ed25519.PrivateKey{secret}, c.keys.admitted)...)
			c.keys.admitted = admitted[:min(len(admitted), mostAdmitted)]
			c.caller.Hold(c.keys.all()...)
		}
		return secret
	}
	return nil
}

// backingFor returns the backing as a link must send it, which is signed with the key that its replica admitted. It is called with the lock held.
func (c *Client) backingFor(l *link) (seatwire.Backing, <-chan struct{}) {
	b, changed := c.backing.Get()
	if next := c.keys.next; b.Vote.Valid() && l.secret != nil && !next.Equal(l.secret) {
		b.NextKeyVote = seatwire.NextKeyVote{Key: chain.KeyOf(next), Signature: b.Vote.Sign(c.config.Chain, next)}
	}
	if l.secret == nil || l.secret.Equal(c.keys.first) {
		return b, changed
	}
	if b.Vote.Valid() {
		b.Vote.Signature = b.Vote.Sign(c.config.Chain, l.secret)
	}
	if b.Endorsement.Epoch != 0 {
		b.Endorsement.Signature = c.endorsed.Sign(l.secret)
	}
	return b, changed
}
