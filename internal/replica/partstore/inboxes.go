package partstore

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Inboxes holds the messages of some epoch and of all after it, in memory. That takes 36 bytes
// for each message, and the compressed copies that have been asked for. Whatever part a
// caller names, it costs at most 22 hashes and a copy of the answer.
//
// The zero value is empty. It is safe for concurrent use, and never waits for a disk.
type Inboxes struct {
	mu     sync.RWMutex
	oldest uint64 // It is zero until KeepFrom is called.
	epochs map[uint64]*inbox
}

type inbox struct {
	parts.Inbox
	// compressed has an element for each full part, which compresses its messages once.
	compressed []compressed
	// matched is the last inbox with which it was found to begin. Each head asks about hundreds.
	matched atomic.Pointer[chain.Inbox]
	// deposited is the sum of the deposits that Extend has added.
	deposited uint64
}

type compressed = func(messages []byte) []byte

func compressOnce() compressed {
	var once sync.Once
	var packed []byte
	return func(messages []byte) []byte {
		once.Do(func() { packed = partclient.PackMessages(messages) })
		return packed
	}
}

// Extend adds an epoch's messages from the first'th on, as far as they are new. It
// adds none that would leave a gap, or that belong to an epoch that is no longer kept.
func (x *Inboxes) Extend(epoch uint64, first uint32, messages []chain.Message) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if epoch < x.oldest {
		return
	}
	if x.epochs == nil {
		x.epochs = map[uint64]*inbox{}
	}
	if x.epochs[epoch] == nil {
		x.epochs[epoch] = new(inbox)
	}
	held := x.epochs[epoch]
	held.extend(first, len(messages), func(i int) chain.Hash {
		if messages[i].Type() == abi.Deposit {
			held.deposited += messages[i].Amount
		}
		return messages[i].Chunk()
	})
}

// extend asks once for each message that it adds, and for no other.
func (b *inbox) extend(first uint32, count int, message func(i int) chain.Hash) {
	for i := range count {
		if first+uint32(i) == b.Len() {
			b.Append(message(i))
		}
	}
	for len(b.compressed) < int(b.Len()/parts.PartMessages) {
		b.compressed = append(b.compressed, compressOnce())
	}
}

// KeepFrom lets go of the epochs before one.
func (x *Inboxes) KeepFrom(oldest uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if oldest != x.oldest {
		x.oldest = oldest
		maps.DeleteFunc(x.epochs, func(epoch uint64, _ *inbox) bool { return epoch < oldest })
	}
}

// Clear forgets every message.
func (x *Inboxes) Clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.oldest, x.epochs = 0, nil
}

// Len is how many of an epoch's messages are held.
func (x *Inboxes) Len(epoch uint64) uint32 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if held := x.epochs[epoch]; held != nil {
		return held.Len()
	}
	return 0
}

// Deposited is the sum of the deposits among an epoch's messages that are held, and how many messages those are.
func (x *Inboxes) Deposited(epoch uint64) (sum uint64, messages uint32) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if held := x.epochs[epoch]; held != nil {
		return held.deposited, held.Len()
	}
	return 0, 0
}

// Has reports whether an epoch begins with the given messages.
func (x *Inboxes) Has(want chain.Inbox) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.epochs[want.Epoch].has(want)
}

// has and part take a nil inbox for one that holds nothing.
func (b *inbox) has(want chain.Inbox) bool {
	if b == nil || b.Len() < want.Messages {
		return false
	}
	if last := b.matched.Load(); last == nil || *last != want {
		if b.RootAt(want.Messages) != want.Root {
			return false
		}
		b.matched.Store(new(want))
	}
	return true
}

// Get returns a part of an inbox, packed. The id's root is the receiver's to check. With byWeight it is packed as a Rolling chain's guard counts it.
func (x *Inboxes) Get(id parts.ID, byWeight bool) (packed []byte, ok bool) {
	x.mu.RLock()
	pack, ok := x.epochs[id.Epoch].part(id, byWeight)
	x.mu.RUnlock()
	return pack(), ok
}

// part returns a function that packs a part, and needs no lock for that.
func (b *inbox) part(id parts.ID, byWeight bool) (pack func() []byte, ok bool) {
	var proof, messages []byte
	if b != nil {
		proof, messages, ok = b.Part(id)
	}
	if byWeight {
		return func() []byte { return slices.Concat(proof, partclient.PackByWeight(messages)) }, ok
	}
	if ok && id.Full() {
		compress := b.compressed[id.First/parts.PartMessages]
		return func() []byte { return slices.Concat(proof, compress(messages)) }, true
	}
	return func() []byte { return slices.Concat(proof, partclient.PackMessages(messages)) }, ok
}

// clone returns an epoch's messages so far. It shares their memory until it is extended.
func (x *Inboxes) clone(epoch uint64) *inbox {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if held := x.epochs[epoch]; held != nil {
		return &inbox{Inbox: held.Clone(), compressed: slices.Clip(held.compressed)}
	}
	return new(inbox)
}
