package check

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// resumption measures how soon payouts follow each outage of a majority, on a chain of edition 5.
type resumption struct {
	Outages      int     `json:"outages"`
	ResumeBlocks uint64  `json:"resume_blocks"` // the most from the block that tells of one until a payout
	OutageGapS   float64 `json:"outage_gap_s"`  // the longest from the last block before one until a payout

	last, before chain.Header // the newest block; the last before an outage that no payout has yet followed
}

func (r *resumption) observe(b *chain.Block) {
	if slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindOutage }) {
		if r.Outages++; r.before.Height == 0 {
			r.before = r.last
		}
	}
	if r.last = b.Header; r.before.Height == 0 {
		return
	}
	raise(&r.ResumeBlocks, b.Height-r.before.Height-1)
	r.OutageGapS = max(r.OutageGapS, float64(b.Time-r.before.Time)/1000)
	if len(b.Outcome.Payouts) > 0 {
		r.before = chain.Header{}
	}
}
