package provider

import (
	"context"
	"errors"
	"io/fs"
	"sort"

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
func (p *provider) keepEnds(ctx context.Context, ledger *client.Client) {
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
		if last, places, err = c.lastStanding(ctx, v); err != nil {
			return err
		}
		// The auditor needs the undone ends, to tell whether it had passed through the session's start.
		compared := func(a progress) bool {
			now, _ := c.view.Get()
			return a.phase != opening && !a.recalled && (a.session == nil || a.session == now.ends)
		}
		if err := c.audited.Await(ctx, compared); err != nil {
			return err
		}
		if err := log.cut(places); err != nil {
			return err
		}
	}
	if err := log.setSince(v.ends.since); err != nil { // An older cursor only vouches for less.
		c.log.Warn("cannot note the ledger's era, so a long absence may cost it the verdicts of pruned epochs", "error", err)
	}
	c.last = last
	c.logged.Set(v.ends)
	return nil
}

// unbroken reports whether the ledger can have lost no block between two of its heads' cursors. An era has only one run before its
// first outage of a majority, and no disks can be put back without one. Unlike a block's hash, this outlasts pruning.
func unbroken(earlier, later string) bool {
	from, then, thenErr := api.ParseCursor(earlier)
	to, now, err := api.ParseCursor(later)
	stamped := thenErr == nil && err == nil && (then.Time > 0 || from.Height == 0) && now.Time > 0
	return stamped && from.Height <= to.Height && then.Era == now.Era && then.Past == api.Past_PAST_UNBROKEN && now.Past == api.Past_PAST_UNBROKEN
}

// stands returns nil if the ledger has a record's block, and errRestored if it has lost that.
func (c *endCopier) stands(ctx context.Context, v view, r endRecord) error {
	if r.height > v.height {
		return errRestored
	}
	err := c.checkBlock(ctx, c.ledger, r.height, r.hash.String())
	if errors.Is(err, client.ErrPruned) && unbroken(c.endLog().since(), v.ends.since) {
		return nil
	}
	return err
}

// lastStanding is endLog.lastBefore for the last record whose block the ledger is known to have.
func (c *endCopier) lastStanding(ctx context.Context, v view) (endRecord, int, error) {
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
	if prunedByAll(found) {
		return endRecord{}, 0, err
	}
	return last, places, errors.Join(err, found)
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
func (p *provider) prunedEnd(v view, epoch uint64, pruned error) (chain.StateRoot, error) {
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
