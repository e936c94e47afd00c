package history

import (
	"context"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// inbox is the epoch's messages so far. One goroutine at a time adds to it.
type inbox struct{ wait.Latest[arrived] }

type arrived struct {
	messages []merkle.Hash // They are only ever appended to, so a copy of the slice stays true.
	closed   bool
}

// has reports whether the first n messages are known, if only to be zeros.
func (a arrived) has(n int) bool { return a.closed || len(a.messages) >= n }

func (in *inbox) add(messages []merkle.Hash, closed bool) {
	before, _ := in.Get()
	if before.closed && len(messages) > 0 || len(before.messages)+len(messages) > abi.MaxMessages {
		panic("history: append to an inbox that is closed or full")
	}
	in.Set(arrived{append(before.messages, messages...), before.closed || closed})
}

// await returns the messages once there are n or the inbox is closed. It also
// returns when ctx ends, and then whatever was made from them must be dropped.
func (in *inbox) await(ctx context.Context, n int) (messages []merkle.Hash) {
	_ = in.Await(ctx, func(now arrived) bool {
		messages = now.messages
		return now.has(n)
	})
	return messages
}
