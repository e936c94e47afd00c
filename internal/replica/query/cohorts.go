package query

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Withdrawals of one asset that one block saved on one page go through every stage together, so they make a cohort.
// After each block one goroutine looks at each cohort that has held calls. It wakes those calls only if there is news,
// and gives them all that they would have had to read from the disk. See journal/held-calls.md.

type cohortKey struct {
	saved, epoch uint64
	page         uint32
	asset        chain.AssetID
	line         line
}

type cohort struct {
	key    cohortKey
	sample archive.Move // It is any of its withdrawals.
	news   wait.Latest[news]

	calls int                            // cohorts.mu guards it.
	told  atomic.Pointer[api.Withdrawal] // It is the outline of the last news, or nil before the first.
}

// news is what a cohort's calls are woken with.
type news struct {
	*circumstances
	err error
}

// line changes with every restore, and with every outage that may have hidden one. A call's withdrawal may then be undone.
type line struct{ era, outages uint64 }

// cohorts are those that have held calls. The zero value is ready.
type cohorts struct {
	mu    sync.Mutex
	byKey map[cohortKey]*cohort
	calls atomic.Int64
	// examined is the newest block whose news has been given out.
	examined atomic.Uint64
}

// join adds a call. Its caller holds the ledger's lock, so every later block is examined with the call among them.
func (all *cohorts) join(w archive.Move, on line) *cohort {
	key := cohortKey{w.Height, w.Epoch, w.Page(), w.Sum.Asset, on}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKey == nil {
		all.byKey = map[cohortKey]*cohort{}
	}
	c := all.byKey[key]
	if c == nil {
		c = &cohort{key: key, sample: w}
		all.byKey[key] = c
	}
	c.calls++
	all.calls.Add(1)
	return c
}

func (all *cohorts) leave(c *cohort) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.calls.Add(-1)
	if c.calls--; c.calls == 0 {
		delete(all.byKey, c.key)
	}
}

func (all *cohorts) list() []*cohort {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Collect(maps.Values(all.byKey))
}

// HeldCalls counts the open calls of FollowWithdrawal.
func (q *Service) HeldCalls() int64 { return q.cohorts.calls.Load() }

// lineNow needs the ledger's lock.
func (q *Service) lineNow() line { return line{q.Applied.Era, q.Applied.Outages} }

// TellCohorts gives out the news of each block, until ctx ends.
func (q *Service) TellCohorts(ctx context.Context) error {
	q.Applied.AfterEachBlock(ctx, func() {
		var waiting []*cohort
		var now forecast.View
		var on line
		height := q.Applied.Look(func(l *ledger.Ledger) {
			if waiting = q.cohorts.list(); len(waiting) > 0 {
				now, on = q.forecast(l), q.lineNow()
			}
		})
		if q.Applied.Reach(ctx, height) != nil {
			return
		}
		for _, c := range waiting {
			q.examine(c, &now, on)
		}
		q.cohorts.examined.Store(height)
	})
	return nil
}

// examine wakes a cohort's calls if a block has news for them. It reads the disk only then, or if the epoch is confirmed.
func (q *Service) examine(c *cohort, now *forecast.View, on line) {
	if c.key.line != on {
		c.news.Set(news{err: errOtherLine})
		return
	}
	told := c.told.Load()
	if told.GetStage().Final() {
		return
	}
	outline, err := q.outline(now, c.sample)
	if err == nil && told != nil && !outline.Differs(told) {
		return
	}
	n := news{err: err}
	if err == nil {
		n.circumstances, n.err = q.readCircumstances(now, c.sample)
	}
	if n.err == nil {
		c.told.Store(outline)
	}
	c.news.Set(n)
}

// outline has only what api.Withdrawal.Differs looks at. Once the page is paid it says so, whatever the page did with each withdrawal.
func (q *Service) outline(now *forecast.View, w archive.Move) (*api.Withdrawal, error) {
	e, err := q.epochAsOf(*now, w.Epoch)
	if err != nil {
		return nil, err
	}
	if e.ConfirmedAt > 0 {
		if page, err := q.Applied.Archive.PageOf(w, now.Head.Height); err != nil || page.Height > 0 {
			return &api.Withdrawal{Stage: api.Stage_STAGE_PAID}, err
		}
	}
	o := now.In(w.Sum.Asset).Outlook(e, w.Height, w.Page())
	return &api.Withdrawal{Stage: o.Stage, Overdue: o.Overdue, Delayed: o.Delayed(), Expected: now.Estimate(o.Expected)}, nil
}
