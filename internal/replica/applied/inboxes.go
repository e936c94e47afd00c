package applied

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func (a *Chain) FillInboxes(ctx context.Context) {
	a.filling.Lock()
	defer a.filling.Unlock()
	unread := map[uint64]uint64{}
	for _, e := range a.unfilledEpochs() {
		unread[e.Number] = a.fillInbox(ctx, e, max(a.unread[e.Number], e.OpenedAt))
	}
	a.unread = unread
}

// unfilledEpochs lists the kept epochs that lack messages. The recorded ones come last, since no defence waits for those.
func (a *Chain) unfilledEpochs() (epochs []ledger.Epoch) {
	a.RLock()
	defer a.RUnlock()
	l := a.Ledger
	a.Inboxes.KeepFrom(l.OldestKept())
	for _, span := range [][2]uint64{{l.RecordedEpoch() + 1, l.OpenEpoch()}, {l.OldestKept(), l.RecordedEpoch()}} {
		for number := span[0]; number <= span[1]; number++ {
			if e, _ := l.Epoch(number); a.Inboxes.Len(number) < e.Messages {
				epochs = append(epochs, e)
			}
		}
	}
	return epochs
}

// fillInbox adds the messages from a block on, and returns the first block that it did not read.
// It stops at one that the archive lacks, which the archive then fetches.
func (a *Chain) fillInbox(ctx context.Context, e ledger.Epoch, height uint64) uint64 {
	for ; a.Inboxes.Len(e.Number) < e.Messages && ctx.Err() == nil; height++ {
		b, err := a.Archive.Block(height)
		if err != nil {
			a.log.Debug("cannot read an inbox from the archive yet", "epoch", e.Number, "error", err)
			break
		}
		a.Inboxes.Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
	}
	return height
}
