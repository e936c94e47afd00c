package validator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// aheadBlocks is for how many blocks a run may have more messages than the heads name. Just after a retraction the
// newest head may be a little older than one that was true. Beyond that, the ledger does not have those messages.
const aheadBlocks = 3

// gather sends an epoch's messages in order: those that the disk holds, and then those that each head adds. It returns the
// inbox once that is closed and all of it has been sent. It holds all that it has to the root in each head, and fails with
// partclient.ErrOtherMessages at the first that differs. So false messages are found at once, and not when the game has begun.
func (v *Validator) gather(ctx context.Context, r *epochJob, to chan<- []chain.Hash, outbox *audit.Outbox) (chain.Inbox, error) {
	var tree merkle.Frontier
	send := func(messages []chain.Hash) error {
		select {
		case to <- messages: // There is room for a whole inbox, so the download starts before the state is there.
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, message := range messages {
			tree.Append(message)
			outbox.Count(chain.ParseMessage(message))
		}
		r.gathered.Store(uint32(tree.Len))
		return nil
	}
	file := v.file(r.epoch, inboxFile)
	keep := func(messages []chain.Hash) error {
		record := make([]byte, 0, 32*len(messages))
		for _, message := range messages {
			record = append(record, message[:]...)
		}
		file.Append(record)
		return send(messages)
	}
	told, _ := r.told.Get()
	if err := send(readMessages(ctx, file, told.inbox.Messages)); err != nil {
		return chain.Inbox{}, err
	}

	var aheadUntil uint64 // It is zero unless the run has more messages than the heads name.
	for patience := leastInboxPatience; ; {
		told, changed := r.told.Get()
		if p := v.findPreview(func(p *preview) bool { return p.inbox == told.inbox }); p != nil && tree.Len == 0 {
			if err := keep(p.messages); err != nil {
				return chain.Inbox{}, err
			}
		}
		have := chain.Inbox{Epoch: r.epoch, Messages: uint32(tree.Len), Root: tree.Root(trace.InboxHeight)}
		if have.Messages > told.inbox.Messages {
			aheadUntil = cmp.Or(aheadUntil, told.height+aheadBlocks)
			if told.closed || told.height >= aheadUntil {
				return chain.Inbox{}, partclient.ErrOtherMessages
			}
		} else {
			aheadUntil = 0
			downloading, stop := r.whileWanted(ctx, told, patience)
			err := v.downloads.RestOfInbox(downloading, told.inbox, have, keep)
			stop()
			switch {
			case errors.Is(err, errOutdated):
				patience = min(2*patience, mostInboxPatience)
				continue
			case err != nil, told.closed:
				return told.inbox, err
			}
			patience = leastInboxPatience
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return chain.Inbox{}, ctx.Err()
		}
	}
}

// A download that stands still is begun again after this long, if the heads name another inbox by then.
// The time doubles, so that a slow link still gets to the end of one.
const (
	leastInboxPatience = 2 * time.Second
	mostInboxPatience  = 16 * time.Second
)

var errOutdated = errors.New("the heads name another inbox now")

// whileWanted returns a context for the download of an inbox. Nobody has the parts of one that a thief has made up, or that a
// restore has undone. So it ends once the heads name another, if there has been a retraction or if no more messages come.
func (r *epochJob) whileWanted(ctx context.Context, first epochNews, patience time.Duration) (_ context.Context, stop func()) {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		look := time.NewTicker(patience)
		defer look.Stop()
		for had, still := r.gathered.Load(), false; ; {
			told, changed := r.told.Get()
			if told.inbox != first.inbox && (told.retractions != first.retractions || still && r.gathered.Load() == had) {
				end(errOutdated)
			}
			select {
			case <-changed:
			case <-look.C:
				has := r.gathered.Load()
				had, still = has, has == had
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, func() { end(nil) }
}

// readMessages returns no more than a head has named, since any others could not be checked yet.
func readMessages(ctx context.Context, file *cache.File, most uint32) (messages []chain.Hash) {
	for record := range file.Records(ctx) {
		if len(record)%32 != 0 || len(messages)+len(record)/32 > int(min(most, abi.MaxMessages)) {
			break
		}
		for message := range slices.Chunk(record, 32) {
			messages = append(messages, chain.Hash(message))
		}
	}
	return messages
}
