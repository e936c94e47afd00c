package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// session follows the ledger from one start.
type session struct {
	*process
	executor     *executor
	claims       games
	silence      silence
	announcement market.Announcement
	book         *market.Book // A watcher's stays empty.
	purses       map[chain.AssetID]purseBook
	ends         *ends // See view.
	trail        trail

	from        uint64 // It took the state after this epoch on the ledger's word.
	missed      uint64 // The epochs up to this one were confirmed before it began.
	head        uint64
	looked      time.Time // This is when look last returned.
	why         error     // This is why a provider is not buying, as it was last logged.
	uncovered   bool      // It has been logged that the escrow does not cover Kestrel.
	shortAssets int       // It has been logged that so many other assets are not covered.
	stopped     uint64    // It has been logged that the guest stopped in this epoch.
}

// session returns only when it cannot go on.
func (p *process) session(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	var guard sync.WaitGroup
	defer guard.Wait()
	guard.Go(func() { end(p.awaitRestore(ctx)) })
	end(p.followLedger(ctx))
	return context.Cause(ctx)
}

func (p *process) followLedger(ctx context.Context) error {
	s, first, err := p.start(ctx)
	if err != nil {
		return err
	}
	if lie := s.executor.alarm; lie != nil && p.alarm == nil && p.knowsOf(ctx, p.ledger, lie) {
		return p.awaitStateAfterLie(ctx, first, s.executor.oldest().number)
	}
	go p.fresh.keepAsking(ctx, p.ledger, p.callPatience())
	p.pace.Set(firstPace) // This comes before the session's first view.
	if err := s.conclude(ctx); err != nil {
		return err
	}
	go p.keepPace(ctx)
	for b, err := range p.ledger.Follow(ctx, first.Height+1, client.GameOnly(), client.OnHead(func(head uint64) { s.head = head })) {
		if err == nil {
			err = s.take(ctx, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// start returns a session that has caught up with a recent block.
func (p *process) start(ctx context.Context) (*session, *chain.Block, error) {
	began := time.Now()
	s := &session{process: p, book: market.NewBook(0), purses: map[chain.AssetID]purseBook{}, ends: newEnds(), why: errCatchingUp}
	b, err := p.newestBlock(ctx)
	if err == nil {
		for _, forget := range p.forgetters {
			forget() // The last session may have ended with a restore.
		}
		p.forgetUndoneReports(ctx, b.Height)
	}
	if err == nil && p.buys() {
		err = s.findAccounts(ctx)
	}
	if err == nil {
		s.executor, err = p.catchUp(ctx, b, s.keepConfirmed)
	}
	if err != nil {
		return nil, nil, err
	}
	standing := b.Outcome.Standing
	s.from, s.missed = standing.RecordedEpoch(), s.executor.confirmed.number
	s.followGame(b)
	s.announcement.Begin(&b.Outcome)
	status, err := p.ledger.Status(ctx) // Blocks have come while it was catching up.
	if err != nil {
		return nil, nil, fmt.Errorf("asking how the ledger stands: %w", err)
	}
	if s.head = status.Height; status.Assets > 0 {
		if s.executor.listed, err = p.ledger.Assets(ctx); err != nil {
			return nil, nil, fmt.Errorf("asking for the assets' escrows: %w", err)
		}
	}
	p.log.Info("caught up", "height", b.Height, "from_epoch", standing.RecordedEpoch(), "took", time.Since(began).Round(time.Millisecond))
	return s, b, nil
}

var (
	errCatchingUp  = errors.New("it is catching up with the ledger")
	errFalseBlocks = errors.New("the blocks that it followed are not the ledger's")
)

func (s *session) take(ctx context.Context, b *chain.Block) error {
	if err := s.executor.follow(ctx, b); err != nil {
		return err
	}
	if s.buys() {
		s.book.Follow(b.Height, &b.Outcome)
		for _, purse := range s.purses {
			purse.Follow(b.Height, &b.Outcome)
		}
		open := &s.executor.open
		checked := len(open.purchases)
		if s.addPurchases(open, b); s.executor.alarm == nil { // After an alarm no record is written.
			s.checkRepaid(*open, open.purchases[checked:], s.executor.live)
		}
	}
	settled := b.Outcome.SettlesOwn()
	if settled {
		if err := s.finish(ctx, b); err != nil {
			return err
		}
		s.executor.settleOwn(b)
	}
	s.followGame(b)
	s.announcement.Follow(&b.Outcome)
	if err := s.conclude(ctx); err != nil || settled {
		return err
	}
	if err := s.finish(ctx, b); err != nil {
		return err
	}
	if b.Outcome.Closed != nil && s.executor.traced {
		s.publish() // A feed waits for what the guest did at the epoch's end.
	}
	return nil
}

func (s *session) finish(ctx context.Context, b *chain.Block) error {
	err := s.executor.finish(ctx, b)
	if err == nil && b.Outcome.Closed != nil {
		s.checkClosed(s.executor.closed())
	}
	return err
}

// followGame keeps the claims on each pending epoch, and on one that the last block has closed.
func (s *session) followGame(last *chain.Block) {
	pending := slices.Clip(s.executor.pending)
	if c := last.Outcome.Closed; c != nil && c.Epoch > max(s.executor.closed().number, s.executor.confirmed.number) {
		pending = append(pending, epoch{number: c.Epoch, closedAt: last.Height})
	}
	s.claims = s.claims.following(pending)
	if s.executor.alarm != nil {
		s.claims = nil
	}
}

// keepConfirmed is called before any view shows the epoch as confirmed, so that no checkpoint is written ahead of its verdicts.
func (s *session) keepConfirmed(e epoch) {
	if s.ends.roots.Len() == 0 {
		s.recheckHistories(audit.Cursor{Epoch: e.number, End: e.end})
	}
	s.ends.roots.Add(e.number, e.end.Root())
	s.noteMishandled(e)
	s.keepEpoch(e)
}

// conclude shows what a block has led to, before it does anything that might wait.
func (s *session) conclude(ctx context.Context) error {
	histories, _ := s.histories.Get()
	found := cmp.Or(s.executor.alarm, s.auditProgress().alarm, histories.alarm)
	newAlarm := s.alarm == nil && found != nil
	s.alarm = cmp.Or(s.alarm, found)
	s.publish()
	if newAlarm {
		s.noteAlarm(s.executor.height, s.executor.hash)
	}
	// It cannot tell that blocks are waiting in its socket, since each names the head as it was when it was sent.
	// So it rests between looks, or slow answers would leave it further behind with every block.
	if s.nearHead() && time.Since(s.looked) >= s.blockTime()/2 {
		if err := s.look(ctx); err != nil {
			return err
		}
		s.publish()
	}
	return nil
}

// nearHead is false if it is so far behind that its quotes would expire before they could be used.
func (s *session) nearHead() bool { return s.executor.height+s.policy.Life/2 >= s.head }

func (s *session) publish() {
	k := s.executor.kestrel
	s.trail = s.trail.to(k.height, k.hash)
	v := view{heard: time.Now(), kestrel: k, ends: s.ends, from: s.from, missed: s.missed, trail: s.trail, claims: s.claims, silence: s.silence, Funds: s.book.Funds, Totals: s.book.Totals}
	v.stated, v.statedAt = s.book.Stated, s.book.FundsAt
	v.purses = s.purseFunds()
	s.noteMishandled(k.epochs()...)
	s.backdateUndoneLoss(k.open.number)
	v.doubt = cmp.Or(s.whyNotVouching(v), s.lossDoubt(v), s.claims.doubt(k.height, s.stallTicks()), s.silence.doubt(k, s.stallTicks()),
		k.anyUnconfirmed(epoch.depositAlarm), s.policy.Unapproved(s.genesis, k.open.terms, s.announcement))
	v.unready = cmp.Or(s.alarm, s.auditProgress().doubt(s.from))
	if v.unready == nil && (!s.nearHead() || s.executor.listed != nil || s.buys() && s.book.FundsAt == 0) {
		v.unready = errCatchingUp
	}
	s.view.Set(v)
	s.note(v)
}

// note logs when the escrow falls short or the guest stops, and when a provider starts or stops buying.
func (s *session) note(v view) {
	if err := v.shortfall(); err != nil && !s.uncovered {
		s.log.Error("ALARM: the escrow does not cover Kestrel", "height", v.height, "error", err)
	}
	if len(v.shortAssets) > s.shortAssets {
		s.log.Error("ALARM: an asset's escrow does not cover Kestrel", "height", v.height, "alarms", v.assetAlarms())
	}
	s.uncovered, s.shortAssets = v.uncovered() > 0, len(v.shortAssets)
	if err := v.open.stop(); err != nil && s.stopped != v.open.number {
		s.stopped = v.open.number
		s.log.Error("ALARM: the guest has stopped", "height", v.height, "error", err)
	}
	why := v.whyNotBuying()
	switch {
	case !s.buys():
	case why == nil && s.why != nil:
		s.log.Info("buying", "height", v.height)
	case why != nil && (s.why == nil || kindOf(why) != kindOf(s.why) && !errors.Is(why, errCatchingUp)):
		s.log.Warn("not buying", "height", v.height, "why", why)
	}
	s.why = why
}

// kindOf is a reason without the details that are wrapped around it, which may change with each block.
func kindOf(why error) string {
	for errors.Unwrap(why) != nil {
		why = errors.Unwrap(why)
	}
	return why.Error()
}

// look asks the ledger for what the blocks' outcomes do not show.
func (s *session) look(ctx context.Context) error {
	defer func() { s.looked = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, max(2*s.blockTime(), 2*time.Second))
	defer cancel()
	s.lookAtGame(ctx)
	s.lookAtSeats(ctx)
	s.lookAtAnnouncement(ctx)
	if s.buys() {
		return s.lookAtFunds(ctx)
	}
	return nil
}

// lookAtGame asks how the claims stand, once it knows the true end states. Without an answer they grow doubtful.
func (s *session) lookAtGame(ctx context.Context) {
	var ends []chain.StateRoot
	for _, e := range s.executor.pending {
		ends = append(ends, e.end.Root())
	}
	if len(ends) == 0 {
		return
	}
	answer, err := s.ledger.Tally(ctx, ends[0], ends[1:]...)
	if err != nil || answer.Game.GetEpoch() != s.claims.oldest().epoch {
		return
	}
	told := s.claims.told(answer, len(ends))
	for i, c := range told {
		if c.tally.GetRivals() > s.claims[i].tally.GetRivals() {
			s.log.Warn("ALARM: false claims", "epoch", c.epoch, "all", c.tally.Rivals, "true_claim_made", c.tally.Claimed)
		}
	}
	s.claims = told
}

func (s *session) lookAtAnnouncement(ctx context.Context) {
	a := &s.announcement
	t, err := s.rulebook().Named(ctx, a.Pending)
	if err == nil {
		a.Terms, a.Of = t, a.Pending
	}
	if tooOld := errors.Is(err, wire.ErrVersion); !s.tooOld.Swap(tooOld) && tooOld {
		s.log.Error("ALARM: upgrade this node, which cannot execute an epoch of the announced terms", "error", err)
	}
}
