package validator

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// newestState lends preview's machine to those who read balances, whenever it
// has executed all of the open inbox that it knows of.
type newestState struct {
	lent wait.Latest[struct{}] // set each time that it is

	mu       sync.Mutex
	live     *machine.Live // nil while preview may be changing it
	epoch    uint64
	messages uint32
	height   uint64
}

func (n *newestState) lend(live *machine.Live, epoch, height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.live, n.epoch, n.messages, n.height = live, epoch, live.Messages(), height
	n.lent.Set(struct{}{})
}

// takeBack returns once nobody is reading the machine.
func (n *newestState) takeBack() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.live = nil
}

// balance is nil unless the machine has executed every message of a view.
func (n *newestState) balance(w view, account uint32) *api.UnconfirmedBalance {
	n.mu.Lock()
	defer n.mu.Unlock()
	if open := w.inboxes.open; n.live == nil || n.epoch < open.epoch || n.epoch == open.epoch && n.messages < open.count {
		return nil
	}
	return &api.UnconfirmedBalance{Balance: machine.Balance(n.live, account), Height: max(n.height, w.height)}
}

// unconfirmedBalance counts every block up to a height, or else is nil.
func (d *verdicts) unconfirmedBalance(ctx context.Context, account uint32, height uint64) (b *api.UnconfirmedBalance) {
	d.asked.Set(true)
	ctx, cancel := context.WithTimeout(ctx, max(time.Duration(d.v.Genesis.Constants.BlockTime), time.Second))
	defer cancel()
	if w, err := d.await(ctx, func(w view) bool { return w.height >= height }); err == nil {
		_ = d.newest.lent.Await(ctx, func(struct{}) bool { // b stays nil if the time runs out
			b = d.newest.balance(w, account)
			return b != nil
		})
	}
	return b
}
