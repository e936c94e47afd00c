package leader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/witnessing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Run builds blocks until ctx ends or the replica stops leading. No block waits for a round.
func (l *Leader) Run(ctx context.Context) error {
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses := l.Witnesses.NewTerm()
	calling.Go(func() { witnesses.Run(ctx) })

	last := l.lastBlock()
	term := l.Seats.BeginTerm(l.term, last.Height, last.List)
	defer term.Resign()
	l.pool.TurnAway(func(rules *ledger.Ledger, e chain.Entry) chain.Reason {
		if l.Room.Surplus(rules, e) {
			return chain.Busy
		}
		return refuseEarlyTopUp(rules, e)
	})
	l.pool.WithholdData(l.WithholdsData)
	// The last block kept the leader from its pool for this long. At first that leaves the followers a moment to send their waiting moves again.
	away := l.BlockTime / 2
	for schedule := l.schedule(); ; {
		if err := l.gather(ctx, time.After(time.Until(cutAt(schedule.next(), time.Now(), away, l.BlockTime)))); err != nil {
			return err
		}
		if schedule.extra && l.pool.Len() == 0 {
			schedule.advance(time.Now())
			continue
		}
		cannotLeave := refusals{calls: l.Room.Refusing(), withdrawals: l.Room.RefusingWithdrawals()}
		l.Applied.Look(func(rules *ledger.Ledger) { cannotLeave = refusalsBefore(rules, cannotLeave) })
		lane, now, refused := term.Cut(), time.Now(), false
		heard := witnesses.Cut()
		lane.Tick = lane.Tick && schedule.mayTick(now)
		l.Metrics.DelaySeconds.Observe(max(now.Sub(schedule.next()), 0).Seconds())
		until := offerEnds(schedule.next(), l.BlockTime)
		schedule.advance(now)
		l.pool.EndWith(func(d *ledger.Draft) {
			refused = l.tally(d, lane.Votes) || refused
			l.hold(d, cannotLeave)
			l.agree(d, lane.Endorsements)
			l.settle(d, lane)
		})
		var era witnessing.Era
		err := l.commitBlock(ctx, now, func(d *ledger.Draft) {
			era = l.eraOfNextBlock()
			l.begin(d, lane, heard)
			refused = l.place(d, lane)
		}, func(b *chain.Block) *chain.Block { return l.offer(ctx, term, lane, b, until) })
		if err != nil {
			return err
		}
		if witnesses.Committed(heard, era) {
			l.Log.Warn("the witnesses have shown a restore, so a new era begins, which fences off the disks of the lost history")
			l.Member.BeginEra(l.term)
			return consensus.ErrDeposed
		}
		last = l.lastBlock()
		last.Refused, last.Restored = refused, lane.Restored
		term.Applied(last)
		away = time.Since(now)
	}
}

func (l *Leader) lastBlock() (b hearing.Block) {
	l.Applied.Look(func(l *ledger.Ledger) {
		b = hearing.Block{Height: l.Height(), Tick: l.Head().Tick, List: worklist.Of(l)}
	})
	return b
}

// place puts the seats' moves into a block, and keeps room for their votes and pages. It reports whether it has refused a move that is due.
// An honest move may have been dropped as a copy of that one, so no tick is risked. The caller holds the ledger's lock.
func (l *Leader) place(d *ledger.Draft, lane hearing.Lane) (refused bool) {
	rules := l.Applied.Ledger
	// A pipelined chain takes one claim of a seat in a block. An honest seat has no second, since it is asked for that only once the first is in.
	claimed := map[chain.Key]bool{}
	voting := rules.Played().Voting()
	if voting { // The call may list the pages of several epochs, which are paid in order.
		slices.SortStableFunc(lane.Entries, func(a, b hearing.Entry) int { return cmp.Compare(pageEpoch(a.Move), pageEpoch(b.Move)) })
	}
	for _, e := range lane.Entries {
		isClaim := e.Move.Kind() == chain.KindClaim
		if seat, _ := rules.Seat(e.Seat); isClaim && (seat.Playing != e.Playing || claimed[e.Seat]) {
			continue
		}
		reason := d.Try(chain.Entry{Sender: e.Seat, Expiry: rules.Height() + 1, Move: e.Move})
		if isClaim && reason == chain.OK {
			claimed[e.Seat] = rules.Played().Pipelined()
		}
		awaitsEarlierPage := voting && reason == chain.Early && pageEpoch(e.Move) > rules.PaidEpoch()+1
		if reason != chain.OK && !e.Excuses(reason) && !awaitsEarlierPage {
			l.Log.Error("a block refuses a move that the work list took", "kind", e.Move.Kind(), "reason", reason)
			refused = true
		}
	}
	if !lane.Tick || refused {
		d.WithholdTick()
	}
	l.pool.SetAside(endingOf(rules, lane))
	return refused
}

// pageEpoch is 0 for any move but a page.
func pageEpoch(m chain.Move) uint64 {
	page, _ := m.(chain.PayPage)
	return page.Epoch
}
