package provider

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// An operator can restore the ledger from a backup, which undoes its last blocks. If the new ledger is higher than
// the old, its next block does not follow the session's last, and that ends the session. This file has the other cases.

var errRestored = errors.New("the ledger has gone back, as after a restore from a backup")

// awaitRestore returns errRestored once the ledger is lower than it was, or nil when ctx ends. The session itself would only wait,
// since its client refuses such answers. A replica answers a call only once it has every block that was committed before the call
// began. So neither one that lags, nor anyone who delays answers, can give a lower height than one that was seen before asking.
func (p *provider) awaitRestore(ctx context.Context) error {
	asker := p.ledger.Fork(0)
	for last := uint64(0); wait.For(ctx, max(p.blockTime(), restartPause)); {
		seen := p.ledger.Height()
		if seen != last {
			last = seen // While blocks come, there is nothing to ask.
			continue
		}
		asker.Forget()
		status, err := asker.Status(ctx)
		if err == nil && status.Height < seen {
			return fmt.Errorf("%w: from block %d to %d", errRestored, seen, status.Height)
		}
	}
	return nil
}

// awaitOtherBlock returns errRestored once the ledger has another block in place of b, or nil when
// ctx ends. Nobody has the parts that an undone block names, so a download of those would never end.
func (p *provider) awaitOtherBlock(ctx context.Context, b *chain.Block) error {
	const pause = 5 * time.Second
	for wait.For(ctx, pause) {
		for now, err := range p.ledger.Follow(ctx, b.Height, client.GameOnly()) {
			if err == nil && now.Hash() != b.Hash() {
				return fmt.Errorf("%w: block %d is another now", errRestored, b.Height)
			}
			break
		}
	}
	return nil
}

// endOf returns the root of the state in which a past epoch ended on the ledger as it is now. Verdicts on the
// disk count only if they are of that state. A session asks for each epoch once, however often strangers ask it.
func (w watcher) endOf(ctx context.Context, v view, epoch uint64) (end chain.StateRoot, err error) {
	if known, ok := v.ends.Load(epoch); ok {
		return known.(chain.StateRoot), nil
	}
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		return wait.Holding(ctx, w.desks, func() error {
			answer, err := w.feeds.Epoch(ctx, epoch)
			if err != nil {
				return err
			}
			return end.UnmarshalText([]byte(answer.Epoch.GetEnd()))
		})
	})
	if err != nil {
		return end, fmt.Errorf("looking up epoch %d: %w", epoch, err)
	}
	v.ends.Store(epoch, end)
	return end, nil
}
