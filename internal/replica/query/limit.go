package query

import (
	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

// limitAt is the limit after one block. A flood of refusals would otherwise have it worked out for each.
type limitAt struct {
	height uint64
	limit  *api.Limit
}

// Limit says why moves wait to be saved, or is nil if none do. The caller must not change it, or hold the ledger's lock.
func (q *Service) Limit() *api.Limit {
	head, _ := q.Applied.Head.Get()
	known := q.limit.Load()
	if known == nil || known.height != head.Height {
		rationed := q.Rationed()
		known = &limitAt{height: head.Height}
		q.Applied.Look(func(l *ledger.Ledger) { known.limit = q.forecast(l).Limit(l, head.Rates, rationed) })
		q.limit.Store(known)
	}
	return known.limit
}

// ScrapeLimit shows which limit binds, and how full the guard is.
func (q *Service) ScrapeLimit(s *scrape.Readings) {
	limit := q.Limit()
	for _, name := range forecast.Limits() {
		s.With("limit", string(name), func() {
			s.Flag("limit", "1 while moves wait to be saved because of this limit.", limit.GetName() == string(name))
		})
	}
	s.Gauge("limit_until_block", "The block by which that limit is expected to lift, or 0.", float64(limit.GetUntil().GetHeight()))
	q.Applied.Look(func(l *ledger.Ledger) {
		bytes, steps := l.Unrecorded()
		s.Gauge("unrecorded_bytes", "What the guard counts of the messages since the recorded state.", float64(bytes))
		s.Gauge("unrecorded_steps", "Their allowances.", float64(steps))
	})
}
