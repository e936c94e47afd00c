package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

var (
	errFalseConfirmed = audit.ErrFalseConfirmed
	errStopped        = errors.New("Kestrel's program has stopped early")     //nolint:staticcheck // It starts with a name.
	errUncovered      = errors.New("Kestrel owes more than the escrow holds") //nolint:staticcheck // It starts with a name.
)

// executor executes the inbox, and keeps no history. It does no I/O, except to fetch an amendment's terms.
//
// It believes nothing that the hash of its last block does not commit to. Each
// outcome is checked against its header, and each header against the next. The first
// block's outcome names the state and the inboxes from which it catches up. A quote
// names that hash, and the ledger refuses any but its own. So whoever feeds a
// provider false blocks or false parts can only stop it from buying.
//
// To catch up, call join with that first block.
// Then call follow, finish and settleOwn for each block. After an error it is of no more use.
type executor struct {
	kestrel
	rulebook *terms.Cache
	live     *machine.Live // It is executing the open epoch.
	guestFee uint64        // See Watching.GuestFee.
	lists    spanLists
	// alarm is set once a false claim is confirmed. Nothing more is executed then.
	alarm error
	// onConfirmed, if it is set, is given each epoch that is confirmed with its true end.
	onConfirmed func(epoch)
	// listed is the ledger's word on every asset, until the executor has reached the block that it is of. See takeListed.
	listed *api.AssetsResponse
}

// newExecutor starts after an epoch that is confirmed and paid, given any terms that were in force once the next had opened.
func newExecutor(ctx context.Context, rulebook *terms.Cache, inForce chain.Enactment, base epoch) (*executor, error) {
	e := &executor{rulebook: rulebook, kestrel: kestrel{inForce: inForce, confirmed: base}}
	for older := true; older; {
		t, err := rulebook.Named(ctx, inForce.Terms)
		if err != nil {
			return nil, fmt.Errorf("finding the terms of epoch %d: %w", inForce.Since, err)
		}
		e.traced, older, inForce = e.traced || tracedFromStart(t), inForce != chain.Enactment{}, t.Follows
	}
	return e, e.beginAfter(ctx, base)
}

func (e *executor) beginAfter(ctx context.Context, last epoch) error {
	t, err := e.rulebook.Of(ctx, e.inForce, last.number+1)
	if err != nil {
		return fmt.Errorf("finding the terms of epoch %d: %w", last.number+1, err)
	}
	e.open, e.closing = epoch{number: last.number + 1, terms: t.Terms, traced: !isPlain(t.Terms), continuous: t.Constants.Continuous()}, false
	e.traced = e.traced || tracedFromStart(t.Terms)
	start := last.end.Installed(t.Install)
	if e.balances.tiles == nil || e.balances.kernel != e.open.hasKernel() {
		e.balances = balancesIn(start, e.open.hasKernel())
	}
	e.live, err = machine.NewLive(start, t.Program, t.Constants.TraceBits)
	if err == nil && len(t.Install) > 0 {
		e.scratch = nil // An installation may clear tiles that the guest never touches.
		e.copyScratch()
	}
	if err == nil {
		e.copyApplications()
	}
	return err
}

// execute runs the guest on the open epoch's next messages.
func (e *executor) execute(ctx context.Context, messages []chain.Hash) error {
	firstWithdrawal, refunds, run := e.open.withdrawals, e.open.refunds, e.executeAll
	if guest.IsKernel(e.open.terms.Guest) {
		run = e.executeKernel
	} else if e.open.traced {
		run = e.executeEach
	}
	first, held := e.live.Messages(), e.held()
	if err := run(ctx, messages); err != nil {
		return err
	}
	e.copyScratch()
	e.balances, e.open.stopped = e.balances.after(e.live), e.live.Ended()
	withdrawn := audit.Accepted(e.live, e.open.stamp, firstWithdrawal, e.open.withdrawals, e.balances.assetOf)
	if e.copyApplications(); e.open.hasKernel() {
		e.checkSums(first, held, withdrawn)
	}
	e.open.unpaid = e.open.unpaid.Plus(audit.Sums{e.open.refunds - refunds}, withdrawn)
	return nil
}

// executeAll is execute for the built-in guest.
func (e *executor) executeAll(ctx context.Context, messages []chain.Hash) error {
	first := e.live.Messages()
	for i, m := range messages {
		e.open.count(first+uint32(i), chain.ParseMessage(m))
	}
	e.live.Append(messages...)
	err := e.live.CatchUp(ctx)
	e.open.verdicts = append(e.open.verdicts, machine.Verdicts(e.live, first, e.live.Messages())...)
	return err
}

// readRecords sums up the deposits that their records tell the ledger to refund, and notes each record that no longer agrees with its verdict.
func (e *epoch) readRecords(m machine.Memory, assets audit.Assets) (refunds audit.Sums) {
	for n, d := range e.deposits {
		accepted := machine.DepositStatus(m, e.stamp, uint32(n)) == abi.Accepted
		if !accepted {
			refunds.Add(assets(d.to), d.amount)
		}
		if verdict := e.verdicts[d.message]; accepted != (verdict == abi.Accepted || verdict == api.StatusLost+abi.Unanswered) {
			e.mishandle(d.message, assets(d.to), d.amount, "was answered, and its record was changed afterwards")
		}
	}
	return refunds
}

// endEpoch runs the open epoch to its end, hashes all that it changed, and begins the next.
func (e *executor) endEpoch(ctx context.Context, closedAt uint64, inbox chain.Hash) error {
	e.live.CloseInbox()
	t := tracer.New(e.live, e.balances.of)
	if err := t.Run(ctx); err != nil {
		return err
	}
	e.open.noteEnd(e.live.Messages()+1, t.Deltas)
	e.lists.add(&e.open, e.live.Messages()+1)
	e.copyScratch()
	// A faulty guest may have changed a balance or a record after its last message.
	e.balances, e.open.closedAt, e.open.inbox = e.balances.after(e.live), closedAt, inbox
	e.open.unpaid = e.open.readRecords(e.live, e.balances.assetOf).Plus(audit.Accepted(e.live, e.open.stamp, 0, e.open.withdrawals, e.balances.assetOf))
	e.open.end = e.live.End()
	e.pending = append(e.pending, e.open)
	return e.beginAfter(ctx, e.open)
}

// unrecorded is a closed epoch after the recorded one.
type unrecorded struct {
	inbox    chain.Inbox
	messages []chain.Hash
	closedAt uint64
	end      chain.StateRoot // It may be zero unless the epoch is confirmed.
	paidOut  []payment       // The escrows have paid these for it, if it is still being paid.
}

// progressOf fills in an outcome's progress from its standing, if it has none.
func progressOf(out *chain.Outcome) chain.Progress {
	if out.Progress != (chain.Progress{}) {
		return out.Progress
	}
	s := out.Standing
	p := chain.Progress{Confirmed: s.RecordedEpoch(), Paid: s.RecordedEpoch()}
	if s.Stage >= chain.Paying {
		p.Confirmed++
	}
	if s.Stage >= chain.Recording {
		p.Paid++
	}
	return p
}

// join catches up with a block, given the epochs that it names.
func (e *executor) join(ctx context.Context, b *chain.Block, closed []unrecorded, open []chain.Hash) error {
	progress := progressOf(&b.Outcome)
	for _, u := range closed {
		e.open.seenBy = idOf(b)
		if err := e.execute(ctx, u.messages); err != nil {
			return err
		}
		if err := e.endEpoch(ctx, u.closedAt, u.inbox.Root); err != nil {
			return err
		}
		if u.inbox.Epoch > progress.Confirmed {
			continue
		}
		if e.confirm(u.end); e.alarm != nil {
			e.reach(b)
			return nil
		}
		e.confirmed.unpaid = e.confirmed.unpaid.Less(e.sumUp(u.paidOut))
		e.dropPaid(progress.Paid)
	}
	e.open.seenBy = idOf(b)
	if err := e.execute(ctx, open); err != nil {
		return err
	}
	e.reach(b)
	return nil
}

// follow takes the next block. Call finish before the one after.
func (e *executor) follow(ctx context.Context, b *chain.Block) error {
	out := &b.Outcome
	if b.Results != out.Digest() || b.Parent != e.hash {
		return fmt.Errorf("block %d does not match its header, or the block before it", b.Height)
	}
	for _, c := range out.Confirmations() {
		if e.alarm != nil || c.Epoch == out.Epoch { // The block's own epoch is left to settleOwn.
			break
		}
		if c.Epoch != e.oldest().number || len(e.pending) == 0 {
			return fmt.Errorf("block %d confirms epoch %d, which is not the oldest pending one", b.Height, c.Epoch)
		}
		e.confirm(c.End)
	}
	if len(out.Messages) > 0 && e.alarm == nil {
		if err := e.executeBlock(ctx, b); err != nil {
			return err
		}
	}
	e.unpaid = slices.Clone(e.unpaid)
	for number, payments := range paidOut(out) {
		e.pay(number, e.sumUp(payments))
	}
	e.closing, e.inForce = out.Closed != nil, out.Amended.InForce
	e.reach(b)
	return nil
}

func (e *executor) executeBlock(ctx context.Context, b *chain.Block) error {
	out := &b.Outcome
	if out.Epoch != e.open.number || out.FirstMessage != e.live.Messages() {
		return fmt.Errorf("block %d does not go on from message %d of epoch %d", b.Height, e.live.Messages(), e.open.number)
	}
	messages := make([]chain.Hash, len(out.Messages))
	for i, m := range out.Messages {
		messages[i] = m.Chunk()
	}
	e.open.seenBy = idOf(b)
	err := e.execute(ctx, messages)
	e.open.place(b)
	return err
}

// confirm takes the ledger's end of the oldest pending epoch.
func (e *executor) confirm(end chain.StateRoot) {
	oldest := e.oldest()
	if e.alarm = audit.Check(oldest.number, oldest.end.Root(), end); e.alarm != nil {
		return
	}
	e.unpaid, e.confirmed, e.pending = append(e.unpaid, e.confirmed), oldest, slices.Clone(e.pending[1:])
	if e.onConfirmed != nil {
		e.onConfirmed(oldest)
	}
}

// payment is money that has left an escrow, in its payee's asset.
type payment struct {
	payee  chain.Account
	amount uint64
}

// paidOut lists by epoch what a block has paid, or has turned into debts.
func paidOut(out *chain.Outcome) map[uint64][]payment {
	payments := map[uint64][]payment{}
	for _, p := range out.Payouts {
		if p.Paid() || p.Status == chain.Owed {
			payments[p.Epoch] = append(payments[p.Epoch], payment{p.Payee, p.Amount})
		}
	}
	for _, r := range out.Refunds {
		payments[r.Epoch] = append(payments[r.Epoch], payment{r.Payee, r.Amount})
	}
	return payments
}

// sumUp needs the payments' epoch to have been executed, since that may have opened their purses.
func (e *executor) sumUp(payments []payment) (sums audit.Sums) {
	for _, p := range payments {
		sums.Add(e.balances.assetOf(p.payee), p.amount)
	}
	return sums
}

// pay notes that the escrow has paid some of what a confirmed epoch owes. No copy may share the list of unpaid epochs.
func (e *executor) pay(number uint64, paid audit.Sums) {
	paying := &e.confirmed
	if i := slices.IndexFunc(e.unpaid, func(u epoch) bool { return u.number == number }); i >= 0 {
		paying = &e.unpaid[i]
	}
	if paying.number == number { // A refund that was a debt can be of a much older epoch.
		paying.unpaid = paying.unpaid.Less(paid)
	}
}

// dropPaid lets go of the epochs up to one. What those still owe was for accounts that the ledger does not have.
func (e *executor) dropPaid(paid uint64) {
	e.unpaid = slices.DeleteFunc(slices.Clone(e.unpaid), func(u epoch) bool { return u.number <= paid })
	if e.confirmed.number <= paid {
		e.confirmed.unpaid = nil
	}
}

// reach notes that all of a block has been taken in.
func (e *executor) reach(b *chain.Block) {
	e.time = b.Time
	e.height, e.hash, e.escrow, e.recorded = b.Height, b.Hash(), b.Outcome.Escrow, b.Outcome.Standing.RecordedEpoch()
	e.dropPaid(progressOf(&b.Outcome).Paid)
	if e.alarm != nil {
		return
	}
	owed := e.held()
	for _, owing := range e.epochs() {
		owed = owed.Plus(owing.unpaid)
	}
	e.takeListed()
	e.noteBooks(b.Outcome.Books)
	e.owed, e.shortAssets = add(owed.Cents(), b.Outcome.Debts.Sum), e.uncoveredAssets(owed)
}

// finish ends the epoch, if the last block closed it. That can take seconds, so
// it is kept apart from follow, and what the block did is shown first.
func (e *executor) finish(ctx context.Context, b *chain.Block) error {
	if b.Outcome.Closed == nil || e.alarm != nil {
		return nil
	}
	e.open.seenBy = idOf(b)
	if err := e.endEpoch(ctx, b.Height, b.Outcome.Closed.Inbox); err != nil {
		return err
	}
	e.pending[len(e.pending)-1].place(b)
	return nil
}

// settleOwn follows finish, if the block's appendix has confirmed the epoch that the block closed.
// Until then the block's escrow has paid what the executor still takes to be owed, so nothing may be shown.
func (e *executor) settleOwn(b *chain.Block) {
	out := &b.Outcome
	if e.alarm != nil || !out.SettlesOwn() {
		return
	}
	won := out.Confirmations()
	e.confirm(won[len(won)-1].End)
	e.pay(out.Epoch, e.sumUp(paidOut(out)[out.Epoch]))
	e.reach(b)
}
