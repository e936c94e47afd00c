package partstore

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Annals holds the annal of every recorded epoch, in memory. The zero value is empty. It is safe for concurrent use.
type Annals struct {
	mu  sync.RWMutex
	all []parts.Annal // That of epoch 1 comes first.
}

// Follow adds the epochs that a ledger has recorded since the last call, and returns the newest annal. That is zero if there is none.
func (x *Annals) Follow(l *ledger.Ledger) (newest parts.Annal) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for number := uint64(len(x.all)) + 1; number <= l.RecordedEpoch(); number++ {
		e, _ := l.Epoch(number)
		next := parts.Annal{Start: e.Start, Inbox: chain.Inbox{Epoch: number, Messages: e.Messages, Root: e.Inbox}}
		if number > 1 {
			next.Before = x.all[number-2].ID().Hash
		}
		x.all = append(x.all, next)
	}
	if l.RecordedEpoch() == 0 {
		return parts.Annal{}
	}
	return x.all[l.RecordedEpoch()-1]
}

// Clear forgets them all, for a ledger that may have another past.
func (x *Annals) Clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.all = nil
}

// Get returns an annal's part.
func (x *Annals) Get(id parts.ID) (packed []byte, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if id.Epoch == 0 || id.Epoch > uint64(len(x.all)) || x.all[id.Epoch-1].ID() != id {
		return nil, false
	}
	return x.all[id.Epoch-1].Encode(), true
}
