package seat

import (
	"crypto/ed25519"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// keyring holds the playing keys of a client. Any of them may be the seat's: the owner
// may name the next one at any time, and a restore may bring back the first.
type keyring struct {
	first    ed25519.PrivateKey // The client was made with this.
	admitted ed25519.PrivateKey // A replica has last admitted this. It is the first until one has.
	next     ed25519.PrivateKey // It may be nil.
}

// all lists each key once, the likeliest first.
func (k keyring) all() (secrets []ed25519.PrivateKey) {
	for _, secret := range []ed25519.PrivateKey{k.admitted, k.next, k.first} {
		if secret != nil && !slices.ContainsFunc(secrets, func(s ed25519.PrivateKey) bool { return s.Equal(secret) }) {
			secrets = append(secrets, secret)
		}
	}
	return secrets
}

// HoldNext gives the client the key that the owner will name next, or with nil takes that away.
// Each replica is called with it from the moment that it names that key.
func (c *Client) HoldNext(secret ed25519.PrivateKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !secret.Equal(c.keys.next) {
		c.keys.next = secret
		c.caller.Hold(c.keys.all()...)
		if b, _ := c.backing.Get(); b.Vote.Valid() && secret != nil && !secret.Equal(c.keys.admitted) {
			c.backing.Set(b) // It is sent again, with that key's signature too.
		}
	}
}

// Keys returns the key that a replica has last admitted, or else the client's first. Next is zero unless it has been given another.
func (c *Client) Keys() (playing, next chain.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys.next != nil && !c.keys.next.Equal(c.keys.admitted) {
		next = chain.KeyOf(c.keys.next)
	}
	return chain.KeyOf(c.keys.admitted), next
}

// noteAdmitted follows a call that has succeeded, with the lock held. It returns the key's secret, or nil if that has been taken away since.
func (c *Client) noteAdmitted(playing chain.Key) ed25519.PrivateKey {
	for i, secret := range c.keys.all() {
		if chain.KeyOf(secret) != playing {
			continue
		}
		if i > 0 {
			c.log.Info("the seat has another playing key, which this validator holds and now plays with", "key", playing)
			c.keys.admitted = secret
			c.caller.Hold(c.keys.all()...)
		}
		return secret
	}
	return nil
}

// backingFor returns the backing as a link must send it, which is signed with the key that its replica admitted. It is called with the lock held.
func (c *Client) backingFor(l *link) (seatwire.Backing, <-chan struct{}) {
	b, changed := c.backing.Get()
	if next := c.keys.next; b.Vote.Valid() && next != nil && !next.Equal(l.secret) {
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
