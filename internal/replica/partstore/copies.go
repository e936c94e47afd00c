package partstore

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Copies holds the inboxes and terms that a replica has fetched from its peers, because its own ledger or archive lacks them.
// They are kept apart from its own, since they rest on a head, which a thief may have made up.
//
// The zero value is empty. It is safe for concurrent use, and never waits for a disk.
type Copies struct {
	mu        sync.RWMutex
	epochs    map[uint64]*inbox
	preimages map[chain.Hash][]byte
}

// SetPreimages replaces the terms and the pieces that are held. The caller must not change them afterwards.
func (c *Copies) SetPreimages(all map[chain.Hash][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preimages = all
}

// Preimage returns one of those.
func (c *Copies) Preimage(hash chain.Hash) ([]byte, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	data, ok := c.preimages[hash]
	return data, ok
}

// Begin returns what is held of an epoch. If there is no copy yet, it starts one from the replica's own messages.
func (c *Copies) Begin(epoch uint64, own *Inboxes) chain.Inbox {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epochs == nil {
		c.epochs = map[uint64]*inbox{}
	}
	if c.epochs[epoch] == nil {
		c.epochs[epoch] = own.clone(epoch)
	}
	held := c.epochs[epoch]
	return chain.Inbox{Epoch: epoch, Messages: held.Len(), Root: held.RootAt(held.Len())}
}

// Empty is for a copy that has turned out to begin with other messages than it should.
func (c *Copies) Empty(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epochs[epoch] != nil {
		c.epochs[epoch] = new(inbox)
	}
}

// Extend adds messages to a copy from the first'th on, as far as they are new. It adds none that would leave a gap.
func (c *Copies) Extend(epoch uint64, first uint32, messages []chain.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.epochs[epoch]; held != nil {
		held.extend(first, len(messages), func(i int) chain.Hash { return messages[i] })
	}
}

// Retain drops each copy but those of some epochs.
func (c *Copies) Retain(epochs ...uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.epochs, func(epoch uint64, _ *inbox) bool { return !slices.Contains(epochs, epoch) })
}

// Drop drops one copy.
func (c *Copies) Drop(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.epochs, epoch)
}

// Has reports whether a copy begins with the given messages, and whether there is one of that epoch at all.
func (c *Copies) Has(want chain.Inbox) (all, begun bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held := c.epochs[want.Epoch]
	return held.has(want), held != nil
}

// Get returns a part of an inbox, packed, if a copy has it under the id's root.
func (c *Copies) Get(id parts.ID, byWeight bool) (packed []byte, ok bool) {
	c.mu.RLock()
	held := c.epochs[id.Epoch]
	if !id.Valid() || !held.has(chain.Inbox{Messages: id.Messages, Root: id.Hash}) {
		held = nil
	}
	pack, ok := held.part(id, byWeight)
	c.mu.RUnlock()
	return pack(), ok
}
