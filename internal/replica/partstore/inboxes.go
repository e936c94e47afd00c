package partstore

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Inboxes holds the messages of the two newest epochs, and of the recorded one, in memory. That takes at most
// 72 MiB for each, and the compressed copies that have been asked for. Whatever part a
// caller names, it costs at most 22 hashes and a copy of the answer.
//
// The zero value is empty. It is safe for concurrent use, and never waits for a disk.
type Inboxes struct {
	mu       sync.RWMutex
	newest   uint64
	recorded uint64 // It is zero until KeepRecorded is called.
	epochs   map[uint64]*inbox
}

type inbox struct {
	parts.Inbox
	// compressed has an element for each full part, which compresses its messages once.
	compressed []compressed
}

type compressed = func(messages []byte) []byte

func compressOnce() compressed {
	var once sync.Once
	var packed []byte
	return func(messages []byte) []byte {
		once.Do(func() { packed = partclient.Compress(messages) })
		return packed
	}
}

// Extend adds an epoch's messages from the first'th on, as far as they are new. It
// adds none that would leave a gap, or that belong to an epoch that is no longer kept.
func (x *Inboxes) Extend(epoch uint64, first uint32, messages []chain.Message) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.newest = max(x.newest, epoch)
	maps.DeleteFunc(x.epochs, func(old uint64, _ *inbox) bool { return !x.keeps(old) })
	if !x.keeps(epoch) {
		return
	}
	if x.epochs == nil {
		x.epochs = map[uint64]*inbox{}
	}
	if x.epochs[epoch] == nil {
		x.epochs[epoch] = new(inbox)
	}
	held := x.epochs[epoch]
	for i, m := range messages {
		if first+uint32(i) == held.Len() {
			held.Append(m.Chunk())
		}
	}
	for len(held.compressed) < int(held.Len()/parts.PartMessages) {
		held.compressed = append(held.compressed, compressOnce())
	}
}

// KeepRecorded names the newest recorded epoch. A validator that was away needs its messages to check its end.
func (x *Inboxes) KeepRecorded(epoch uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recorded = epoch
}

func (x *Inboxes) keeps(epoch uint64) bool { return epoch+1 >= x.newest || epoch == x.recorded }

// Clear forgets every message.
func (x *Inboxes) Clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.newest, x.recorded, x.epochs = 0, 0, nil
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

// Get returns a part of an inbox, packed. The id's root is the receiver's to check.
func (x *Inboxes) Get(id parts.ID) (packed []byte, ok bool) {
	proof, messages, compress, ok := x.find(id)
	if compress != nil {
		messages = compress(messages)
	}
	return slices.Concat(proof, messages), ok
}

func (x *Inboxes) find(id parts.ID) (proof, messages []byte, compress compressed, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	held := x.epochs[id.Epoch]
	if held == nil {
		return nil, nil, nil, false
	}
	proof, messages, ok = held.Part(id)
	if ok && id.Full() {
		compress = held.compressed[id.First/parts.PartMessages]
	}
	return proof, messages, compress, ok
}
