package seatport

import (
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// TimelinessOf is what heads tell each seat of its own votes, by its owner. It is nil unless the ledger has votes.
func TimelinessOf(l *ledger.Ledger) map[chain.Key]seatwire.Timeliness {
	if !l.Played().Voting() {
		return nil
	}
	short := func(n uint64) uint32 { return uint32(min(n, math.MaxUint32)) }
	all, describe, bucket := map[chain.Key]seatwire.Timeliness{}, l.Timeliness(), l.Played().WaitBucket()
	for _, seat := range l.Seats() {
		t := describe(seat)
		all[seat.Key] = seatwire.Timeliness{
			Voted: t.Voted, OwedTicks: short(t.OwedTicks), LateTicks: short(t.LateTicks),
			Tokens: short(t.Tokens), SafeTokens: short(bucket.SafeTokens()), FullTokens: short(bucket.Tokens(0)),
			Awaited: t.Awaited, OwedBlocks: short(t.OwedBlocks), AbsentTicks: short(seat.Absent),
		}
	}
	return all
}

// Validators returns, by owner, how many validators each seat had at this port when heads were last sent.
func (p *Port) Validators() map[chain.Key]int {
	if counts := p.validators.Load(); counts != nil {
		return *counts
	}
	return nil
}

func (l *loop) countValidators() {
	counts := make(map[chain.Key]int, len(l.seats))
	for _, s := range l.seats {
		answering := 0 // A machine that has lost its power closes nothing, and TCP goes on trying for minutes.
		for _, p := range s.players {
			if !p.unanswered(max(8*l.timing.Head, 2*time.Second)) {
				answering++
			}
		}
		counts[s.heard.Owner] = min(s.heard.Validators(), answering)
	}
	l.validators.Store(&counts)
}
