package provider

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// kestrel is what is known of Kestrel after a block. A copy stays true, since
// what it shares is never changed, or else is only appended to.
type kestrel struct {
	height uint64
	hash   chain.Hash

	// The closed epoch is zero unless it waits for its confirmation.
	confirmed, closed, open epoch
	balances                balances
	closing                 bool // The block closed the open epoch, whose end has yet to be executed.

	// owed is the balances, and the withdrawals and refunds that are due and not yet paid.
	owed, escrow uint64
}

// epoch is what executing an epoch has led to so far.
type epoch struct {
	number      uint64
	verdicts    []byte // There is one for each message, and it is 0 if the guest gave none.
	withdrawals uint32
	deposits    []deposit      // These are those that have records.
	refunds     uint64         // This is the sum of those that are not accepted.
	unpaid      uint64         // This is the sum of the accepted withdrawals and the refunds, less those paid.
	end         *machine.State // It is nil while the epoch is open.

	// The rest is for a guest other than the built-in one; see changes.go.
	traced         bool
	unknown        bool // The state was downloaded, and says nothing sure of its epoch's messages.
	stopped        bool // The guest has ended before its inbox did.
	mishandled     []mishandling
	mishandledSum  uint64
	changes        []change
	placed         int // So many of the changes have their blocks.
	tooManyChanges bool
}

// deposit has a message's place in the inbox, and its amount.
type deposit struct {
	message uint32
	amount  uint64
}

func (e *epoch) count(number uint32, m chain.Message) {
	if m.Kind == abi.Withdraw {
		e.withdrawals++
	} else if m.Refundable() {
		e.deposits = append(e.deposits, deposit{number, m.Amount})
	}
}

// stop is the alarm for a guest that has stopped early, or nil.
func (e epoch) stop() error {
	if !e.stopped {
		return nil
	}
	return fmt.Errorf("%w in epoch %d, and handles none of that epoch's later messages", errStopped, e.number)
}

// executedEpoch finds one of the three epochs, if its verdicts are known.
func (k kestrel) executedEpoch(number uint64) (epoch, bool) {
	for _, e := range []epoch{k.confirmed, k.closed, k.open} {
		if e.number == number && !e.unknown {
			return e, true
		}
	}
	return epoch{}, false
}

// isPlain reports whether a chain's guest is the built-in one.
func isPlain(g *genesis.Genesis) bool { return guest.IsBuiltIn(g.GuestDigest) }

// holding is what an account holds, and the block after which it does.
func (k kestrel) holding(account chain.Account) holding {
	return holding{account, k.balances.of(account), k.height, k.hash}
}

// uncovered is how much more Kestrel owes than the escrow holds. It is 0 unless the
// guest has made money, or a false claim has been paid.
func (k kestrel) uncovered() uint64 { return less(k.owed, k.escrow) }

// shortfall is uncovered as an error.
func (k kestrel) shortfall() error {
	if k.uncovered() == 0 {
		return nil
	}
	return fmt.Errorf("%w, by %s, so its program has made money; stop deposits", errUncovered, phrase.Dollars(k.uncovered()))
}

var (
	errFalseConfirmed = audit.ErrFalseConfirmed
	errStopped        = errors.New("Kestrel's program has stopped early")     //nolint:staticcheck // It starts with a name.
	errUncovered      = errors.New("Kestrel owes more than the escrow holds") //nolint:staticcheck // It starts with a name.
)

// executor executes the inbox, and keeps no history. It does no I/O.
//
// It believes nothing that the hash of its last block does not commit to. Each
// outcome is checked against its header, and each header against the next. The first
// block's outcome names the state and the inboxes from which it catches up. A quote
// names that hash, and the ledger refuses any but its own. So whoever feeds a
// provider false blocks or false parts can only stop it from buying.
//
// To catch up, call join with that first block.
// Then call follow and finish for each block. After an error it is of no more use.
type executor struct {
	kestrel
	genesis *genesis.Genesis
	live    *machine.Live // It is executing the open epoch.
	// alarm is set once a false claim is confirmed. Nothing more is executed then.
	alarm error
}

// newExecutor starts after an epoch that is confirmed and paid.
func newExecutor(g *genesis.Genesis, base epoch) (*executor, error) {
	e := &executor{genesis: g, kestrel: kestrel{confirmed: base, balances: balancesIn(base.end)}}
	return e, e.beginAfter(base)
}

func (e *executor) beginAfter(last epoch) (err error) {
	e.open, e.closing = epoch{number: last.number + 1, traced: !isPlain(e.genesis)}, false
	e.live, err = machine.NewLive(last.end, e.genesis.Program, e.genesis.Constants.TraceBits)
	return err
}

// execute runs the guest on the open epoch's next messages.
func (e *executor) execute(ctx context.Context, messages []chain.Hash) error {
	firstWithdrawal, refunds, run := e.open.withdrawals, e.open.refunds, e.executeAll
	if e.open.traced {
		run = e.executeEach
	}
	if err := run(ctx, messages); err != nil {
		return err
	}
	e.balances, e.open.stopped = e.balances.after(e.live), e.live.Ended()
	e.open.unpaid = add(e.open.unpaid, add(e.open.refunds-refunds, accepted(e.live, e.open.number, firstWithdrawal, e.open.withdrawals)))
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
func (e *epoch) readRecords(m machine.Memory) (refunds uint64) {
	for n, d := range e.deposits {
		accepted := machine.DepositStatus(m, e.number, uint32(n)) == abi.Accepted
		if !accepted {
			refunds += d.amount
		}
		if verdict := e.verdicts[d.message]; accepted != (verdict == abi.Accepted || verdict == api.StatusLost+abi.Unanswered) {
			e.mishandle(d, "was answered, and its record was changed afterwards")
		}
	}
	return refunds
}

// accepted sums up what some of an epoch's records tell the ledger to pay.
func accepted(m machine.Memory, epoch uint64, first, end uint32) (sum uint64) {
	page := new(chain.Page)
	for number := first; number < end; number++ {
		m.Read(abi.Outbox+uint64(number)*abi.RecordSize, page[:abi.RecordSize])
		if r := chain.RecordAt(page, 0, epoch); r.Status == abi.Accepted {
			sum = add(sum, r.Amount)
		}
	}
	return sum
}

// endEpoch runs the open epoch to its end, hashes all that it changed, and begins the next.
func (e *executor) endEpoch(ctx context.Context) error {
	e.live.CloseInbox()
	t := newTracer(e.live, e.balances)
	if err := t.run(ctx); err != nil {
		return err
	}
	e.open.note(e.live.Messages()+1, chain.Message{}, 0, t.deltas)
	// A faulty guest may have changed a balance or a record after its last message.
	e.balances, e.closed = e.balances.after(e.live), e.open
	refunds := e.closed.readRecords(e.live)
	e.closed.unpaid = add(refunds, accepted(e.live, e.open.number, 0, e.open.withdrawals))
	e.closed.end = e.live.End()
	return e.beginAfter(e.closed)
}

// join catches up with a block, given the messages of the inboxes that its standing names.
func (e *executor) join(ctx context.Context, b *chain.Block, closed, open []chain.Hash) error {
	s := b.Outcome.Standing
	if s.Stage != chain.Resting {
		if err := e.execute(ctx, closed); err != nil {
			return err
		}
		if err := e.endEpoch(ctx); err != nil {
			return err
		}
	}
	if err := e.execute(ctx, open); err != nil {
		return err
	}
	if s.Stage >= chain.Paying {
		e.confirm(s.End)
		// It has not seen which pages are paid, and must not raise a false alarm. If the
		// escrow cannot cover those that are left, the replicas raise one of their own.
		e.confirmed.unpaid = 0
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
	if out.Confirmed != nil && e.alarm == nil {
		if out.Confirmed.Epoch != e.closed.number || e.closed.end == nil {
			return fmt.Errorf("block %d confirms epoch %d, which is not the closed one", b.Height, out.Confirmed.Epoch)
		}
		e.confirm(out.Confirmed.End)
	}
	if len(out.Messages) > 0 && e.alarm == nil {
		if err := e.executeBlock(ctx, b); err != nil {
			return err
		}
	}
	for _, p := range out.Payouts {
		if p.Paid() {
			e.confirmed.unpaid = less(e.confirmed.unpaid, p.Amount)
		}
	}
	for _, r := range out.Refunds {
		e.confirmed.unpaid = less(e.confirmed.unpaid, r.Amount)
	}
	e.closing = out.Closed != nil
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
	err := e.execute(ctx, messages)
	e.open.place(b)
	return err
}

func (e *executor) confirm(end chain.StateRoot) {
	e.alarm = audit.Check(e.closed.number, e.closed.end.Root(), end)
	if e.alarm == nil {
		e.confirmed, e.closed = e.closed, epoch{}
	}
}

// reach notes that all of a block has been taken in.
func (e *executor) reach(b *chain.Block) {
	e.height, e.hash, e.escrow = b.Height, b.Hash(), b.Outcome.Escrow
	if b.Outcome.Standing.Stage != chain.Paying {
		e.confirmed.unpaid = 0 // What is left was for accounts that the ledger does not have.
	}
	if e.alarm == nil {
		e.owed = add(add(e.balances.sum(), e.confirmed.unpaid), add(e.closed.unpaid, e.open.unpaid))
	}
}

// finish ends the epoch, if the last block closed it. That can take seconds, so
// it is kept apart from follow, and what the block did is shown first.
func (e *executor) finish(ctx context.Context, b *chain.Block) error {
	if b.Outcome.Closed == nil || e.alarm != nil {
		return nil
	}
	err := e.endEpoch(ctx)
	e.closed.place(b)
	return err
}
