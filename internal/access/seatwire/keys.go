package seatwire

import (
	"crypto/ed25519"
	"slices"

	"github.com/flynn/noise"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A validator may hold its seat's next playing key beside the present one. A replica admits only the key that its newest head
// names, and the grant in its notices is a MAC under that key. So a caller can tell which key each replica wants, and needs
// no restart when the owner replaces it. Each address has a choice of its own, since replicas hear of a rekey at different times.

// playingKey is one of the keys that a Caller holds.
type playingKey struct {
	public   chain.Key
	exchange noise.DHKey
}

func newPlayingKey(secret ed25519.PrivateKey) playingKey {
	return playingKey{chain.KeyOf(secret), exchangeKey(secret)}
}

// Hold replaces the keys with which the caller may call. The first is the likeliest, and there must be one.
func (c *Caller) Hold(secrets ...ed25519.PrivateKey) {
	keys := make([]playingKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = newPlayingKey(secret)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keys = keys
}

func (c *Caller) heldKeys() []playingKey {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.keys
}

// chooseKey follows a notice, with the lock held. It takes the key for which the notice has a grant.
// If there is none, it takes the key after the one that has just been shown.
func (c *Caller) chooseKey(h *knownHost, shown chain.Key) error {
	for _, key := range c.keys {
		if err := h.use(c.chain, key); err != nil {
			return err
		}
		if _, granted := h.show(c.Owner, c.process); granted {
			return nil
		}
	}
	last := slices.IndexFunc(c.keys, func(key playingKey) bool { return key.public == shown })
	return h.use(c.chain, c.keys[(last+1)%len(c.keys)])
}

// use makes a key the one with which a replica is called.
func (h *knownHost) use(id chain.ID, key playingKey) error {
	if h.pairs[key.public] == nil {
		pair, err := newPair(id, key.exchange, h.certificate.Key)
		if err != nil {
			return err
		}
		h.pairs[key.public] = pair
	}
	h.playing, h.pair = key.public, h.pairs[key.public]
	return nil
}
