package history

import (
	"context"
	"sync"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// inbox is the epoch's messages so far.
type inbox struct {
	mu       sync.Mutex
	messages []merkle.Hash // only ever appended to, so a copy of the slice needs no lock
	closed   bool
	changed  chan struct{} // closed and replaced at each change
}

func newInbox() *inbox { return &inbox{changed: make(chan struct{})} }

func (in *inbox) append(messages []merkle.Hash) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed && len(messages) > 0 || len(in.messages)+len(messages) > abi.MaxMessages {
		panic("history: append to an inbox that is closed or full")
	}
	in.messages = append(in.messages, messages...)
	in.announce()
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.announce()
}

func (in *inbox) announce() {
	close(in.changed)
	in.changed = make(chan struct{})
}

// await returns the messages once there are n or the inbox is closed. It also
// returns when ctx ends, and then whatever was made from them must be dropped.
func (in *inbox) await(ctx context.Context, n int) []merkle.Hash {
	for {
		in.mu.Lock()
		messages, closed, changed := in.messages, in.closed, in.changed
		in.mu.Unlock()
		if closed || len(messages) >= n {
			return messages
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return messages
		}
	}
}
