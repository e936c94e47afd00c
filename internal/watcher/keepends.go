package watcher

import (
	"context"
	"errors"
	"io/fs"
	"sort"
	"strconv"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Verdicts on the disk are read with their epoch's end, so a watcher copies the ends into its log before the ledger prunes them.
// Each session first cuts off what a restore has undone. See journal/ends-of-pruned-epochs.md.

const (
	// anchorBlocks is how often the last end is recorded again, so that the log of a quiet chain still names a block that is kept.
	anchorBlocks = 16
	// endsAtOnce bounds the epochs that are looked up for one write.
	endsAtOnce = 64
)

// endCopier is the goroutine that changes the log.
type endCopier struct {
	past
	last endRecord
}

// keepEnds returns when ctx ends.
func (p *process) keepEnds(ctx context.Context, ledger *client.Client) {
	c := endCopier{past: past{p, ledger}}
	var v view
	due := func(next view) bool {
		v = next
		logged, _ := p.logged.Get()
		return v.confirmed.end != nil && (logged != v.ends || v.confirmed.number > c.last.epoch || v.height >= c.last.height+anchorBlocks)
	}
	for warned := false; ctx.Err() == nil && p.view.Await(ctx, due) == nil; wait.For(ctx, p.blockTime()) {
		err := c.place(ctx, v)
		if err == nil {
			err = c.extend(ctx, v)
		}
		if err != nil && !warned && ctx.Err() == nil {
			p.log.Warn("cannot keep the ends of past epochs, and will keep trying", "error", err)
		}
		warned = err != nil
	}
}

// place cuts the log back to what is known to be of a view's history, once for each session.
func (c *endCopier) place(ctx context.Context, v view) error {
	if logged, _ := c.logged.Get(); logged == v.ends {
		return nil
	}
	c.ledger.Forget()
	log := c.endLog()
	last, places, err := log.lastBefore(func(endRecord) bool { return false })
	if err != nil {
		return err
	}
	if places > 0 && c.stands(ctx, v, last) != nil {
		all := places
		if last, places, err = c.lastStanding(ctx, v, last); err != nil {
			return err
		}
		if places < all {
			err = c.cut(ctx, places)
		}
	}
	if err == nil {
		c.last = last
		c.logged.Set(v.ends)
	}
	return err
}

// cut waits for the auditor, which needs the undone ends to tell whether it had passed through the session's start.
func (c *endCopier) cut(ctx context.Context, places int) error {
	compared := func(a progress) bool {
		now, _ := c.view.Get()
		return a.phase != opening && !a.recalled && (a.session == nil || a.session == now.ends)
	}
	if err := c.audited.Await(ctx, compared); err != nil {
		return err
	}
	return c.endLog().cut(places)
}

// stands returns nil if the ledger has a record's block, and errRestored if it has lost that.
func (c *endCopier) stands(ctx context.Context, v view, r endRecord) error {
	if r.height > v.height {
		return errRestored
	}
	return c.checkBlock(ctx, c.ledger, r.height, r.hash.String())
}

// lastStanding is endLog.lastBefore for the last record whose block the ledger is known to have.
func (c *endCopier) lastStanding(ctx context.Context, v view, newest endRecord) (endRecord, int, error) {
	var found error // This is of the last record that was not undone.
	last, places, err := c.endLog().lastBefore(func(r endRecord) bool {
		if found != nil && !errors.Is(found, client.ErrPruned) {
			return true
		}
		err := c.stands(ctx, v, r)
		if !errors.Is(err, errRestored) {
			found = err
		}
		return errors.Is(err, errRestored)
	})
	if err != nil || !errors.Is(found, client.ErrPruned) {
		return last, places, errors.Join(err, found)
	}
	shared, err := c.sharedWithLedger(ctx, newest)
	switch {
	case err != nil:
		return last, places, err
	case shared >= last.height:
		return last, places, nil
	case !prunedByAll(found): // A replica that is away may yet show that more of them stand.
		return last, places, found
	}
	return c.endLog().lastBefore(func(r endRecord) bool { return r.height > shared })
}

// sharedWithLedger is a height up to which the log is known to be of the ledger's history. Unlike a block's hash, that outlasts pruning.
func (c *endCopier) sharedWithLedger(ctx context.Context, newest endRecord) (shared uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.prunedPatience())
	defer cancel()
	// A log of an earlier release has records above its cursor, and for those there is only the height.
	for _, cursor := range []string{c.endLog().cursor(), strconv.FormatUint(newest.height, 10)} {
		_, err := c.ledger.History(ctx, cursor)
		switch undone, unplaced := api.UndoneIn(err), api.UnplacedIn(err); {
		case err == nil:
			shared = max(shared, api.PositionOf(cursor).Height)
		case undone != nil:
			return undone.Shared, nil
		case unplaced != nil:
			shared = max(shared, unplaced.Height)
		case !prunedByAll(err) && connect.CodeOf(err) != connect.CodeInvalidArgument:
			return 0, err
		}
	}
	return shared, nil
}

// name has the log name the history of a view, before any record of that view is added.
func (c *endCopier) name(ctx context.Context, v view) error {
	ctx, cancel := context.WithTimeout(ctx, c.prunedPatience())
	defer cancel()
	cursor, err := c.ledger.CursorAt(ctx, "", v.height)
	if err != nil {
		return err
	}
	if _, block, _ := api.ParseCursor(cursor); block.Time != uint64(v.time) {
		return errRestored
	}
	return c.endLog().setCursor(cursor)
}

// extend adds the next of a view's confirmed epochs, or else the last one again.
func (c *endCopier) extend(ctx context.Context, v view) error {
	var records []endRecord
	for epoch := min(c.last.epoch+1, v.confirmed.number); epoch <= v.confirmed.number && len(records) < endsAtOnce; epoch++ {
		end, err := c.endIn(ctx, v, epoch)
		switch {
		case errors.Is(err, client.ErrPruned):
			epoch += uint64(sort.Search(int(v.confirmed.number-epoch), func(i int) bool {
				_, err := c.endIn(ctx, v, epoch+1+uint64(i))
				return !errors.Is(err, client.ErrPruned)
			}))
		case err != nil:
			return err
		default:
			records = append(records, endRecord{epoch, end, v.height, v.hash})
		}
	}
	if err := c.name(ctx, v); err != nil {
		return err
	}
	err := c.endLog().add(records)
	if err == nil {
		c.last = records[len(records)-1]
	} else {
		c.logged.Set(nil) // Some may have been written, so the last is read again.
	}
	return err
}

func (c *endCopier) endIn(ctx context.Context, v view, epoch uint64) (chain.StateRoot, error) {
	if epoch == v.confirmed.number {
		return v.confirmed.end.Root(), nil
	}
	if end, known := v.ends.roots.Peek(epoch); known {
		return end, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.prunedPatience())
	defer cancel()
	said, err := c.epoch(ctx, epoch)
	return said.End, err
}

// prunedEnd is endOf for an epoch that the ledger has called pruned. It returns that error if the log lacks the epoch too.
func (p *process) prunedEnd(v view, epoch uint64, pruned error) (chain.StateRoot, error) {
	logged, _ := p.logged.Get() // This comes first, since the log may be cut at any moment.
	end, err := p.endLog().endOf(epoch)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return end, pruned
	case err == nil && logged != v.ends:
		return end, errCatchingUp
	}
	return end, err
}
