package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// This file decides which order a command takes up, and when that order is deleted. It and its neighbours keep four rules:
//
//  1. An order has a trace from before it is signed until it is deleted.
//  2. No command makes a new order while its payment has a trace, unless it has that order, or has --anew and the order is another's.
//  3. An order and its trace go only once its fate has been told, no equal command is alive, and the newest of them has not failed.
//     Each command therefore leaves word of itself before its first call, in a form that outlasts it.
//     One that is refused for another's sake counts as the newest from then on.
//  4. An order that stays after a success can be reported by the next equal command, even if its directory has been deleted.

// join enters the party of equal commands, and takes up the orders that may be for the move.
// It makes no call, so an equal command that was alive as this one began cannot end unnoticed meanwhile.
func (w *Wallet) join(ctx context.Context, j *job) error {
	if w.PrintOnly {
		return nil
	}
	p, alone, err := joinParty(ctx, w.shelf(), w.partyName(j), w.Timeout)
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err // Nothing is wrong with the directory.
	} else if err != nil {
		return w.errUnusable(fmt.Errorf("looking for an equal command: %w", err))
	}
	j.party = p
	err = p.amend(func(m *minutes) error {
		m.Joined, m.Told = m.Joined+1, fate{}
		p.number = m.Joined
		if home, err := filepath.Abs(w.keysSignposts()); err == nil && w.Signposts != "" && !slices.Contains(m.Homes, home) {
			m.Homes = append(m.Homes, home)
		}
		if alone {
			return w.takeOne(ctx, j, m)
		}
		j.seen = len(m.Orders)
		if err := w.awaitKeeper(ctx, j); err != nil {
			return err
		}
		err := w.takeUp(j, func(k *kept) bool { return slices.Contains(m.Orders, k.ID()) })
		if err != nil || len(m.Orders) > 0 {
			return err
		}
		return w.takeOne(ctx, j, m) // The first member may have failed before it could look.
	})
	j.endReservations()
	p.endTurn()
	if err != nil {
		return errors.Join(fmt.Errorf("reading the orders that were made earlier: %w", err), p.leave(ctx, fate{}, func(fate) error { return nil }))
	}
	if w.Reference == "" && (!alone || slices.ContainsFunc(j.found, (*kept).inUse)) {
		w.note("Another command is making the same move. This one joins it, and makes no second. To make a second, use --anew.")
	}
	return nil
}

// errUnusable is for a directory of orders that cannot be written. It advises another only if this one has never
// been used. Otherwise the order may be here, and if the home has no trace of it, another directory would pay again.
func (w *Wallet) errUnusable(cause error) error {
	if unused(w.OrdersDir) {
		return fmt.Errorf("%w; name another directory with --orders-dir", cause)
	}
	return fmt.Errorf("%w; an earlier run may have left this move's order in %s, so mend that and run the same command again", cause, w.OrdersDir)
}

// partyName is the same for equal commands. One that asks for a new payment is a party by itself.
func (w *Wallet) partyName(j *job) chain.MoveID {
	if w.Reference != "" {
		return chain.MoveID{} // All commands with one reference meet, whatever they ask for.
	}
	name := client.Order{Sender: w.Key(), Move: j.asked}
	// A key's first command does not know its chain, and must meet the second, which does.
	if pinned := PinnedChain(w.OrdersDir); pinned != (chain.ID{}) && pinned != w.ChainID {
		name.Chain = w.ChainID
	}
	if w.Anew {
		name.Salt = rand.Uint64()
	}
	return name.ID()
}

// candidates lists the orders on the disk that may be for the job's move, and that it does not hold. The newest
// is first, and those that are marked as rejected are last.
func (w *Wallet) candidates(j *job) ([]*kept, error) {
	orders, err := listKept(w.shelf())
	if err != nil {
		return nil, err
	}
	var live, rejected []*kept
	slices.SortStableFunc(orders, func(a, b *kept) int { return cmp.Compare(b.Expiry, a.Expiry) })
	for _, k := range orders {
		held := slices.ContainsFunc(j.found, func(other *kept) bool { return other.ID() == k.ID() })
		switch {
		case w.Reference != "" && !j.mayBeFor(k, w.ChainID):
			return nil, w.errReferenceTaken(k)
		case held || k.Sender != w.Key() || !j.mayBeFor(k, w.ChainID):
		case w.Reference == "" && !j.knownToBeFor(k):
		case k.rejected():
			rejected = append(rejected, k)
		default:
			live = append(live, k)
		}
	}
	return append(live, rejected...), nil
}

// takeUp adds to the job each wanted order on the disk that may be for its move.
func (w *Wallet) takeUp(j *job, wanted func(*kept) bool) error {
	orders, err := w.candidates(j)
	if err != nil {
		return err
	}
	for _, k := range orders {
		if !wanted(k) {
			continue
		}
		if _, err := j.take(k, w.makesASecond()); err != nil {
			return err
		}
	}
	return nil
}

// takeOne adds at most one order to the job and its party. Equal payments that were made side by side leave an order each, and
// their retries may overlap. One that held them all would have the others pay again. So each takes one that was left,
// and they choose one at a time. If none was left, a command that asks for no new payment joins one that is in use.
func (w *Wallet) takeOne(ctx context.Context, j *job, m *minutes) error {
	if err := w.awaitKeeper(ctx, j); err != nil {
		return err
	}
	k, err := w.choose(ctx, j)
	if k == nil {
		return err
	}
	m.Orders = append(m.Orders, k.ID())
	j.seen = len(m.Orders)
	// The command that left the order may have done so just now. Its keeper must look before this command can delete it.
	return cmp.Or(err, w.awaitKeeper(ctx, j))
}

// choose returns the order that it has added to the job, or nil.
func (w *Wallet) choose(ctx context.Context, j *job) (*kept, error) {
	dir, err := lockDir(ctx, w.shelf(), w.Timeout)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	orders, err := w.candidates(j)
	if err != nil {
		return nil, err
	}
	if at := slices.IndexFunc(orders, (*kept).isReserved); at >= 0 && !w.makesASecond() {
		orders = orders[at : at+1] // It is being kept for this party, and would pass for the next payment if another were chosen.
	}
	for _, onlyIfLeft := range []bool{true, w.makesASecond()} {
		for _, k := range orders {
			taken, err := j.take(k, onlyIfLeft)
			if taken {
				return k, cmp.Or(err, j.signIn(k))
			} else if err != nil {
				return nil, err
			}
		}
	}
	if len(orders) > 0 && len(j.found) == 0 && w.makesASecond() {
		w.note("Another command is making the same move, as %s. This one makes a second.", orders[0].ID())
	}
	return nil, nil //nolint:nilnil // There is no order to take.
}

// takeAnother is for a job whose orders have all proved to be of no use.
func (w *Wallet) takeAnother(ctx context.Context, j *job, m *minutes) error {
	if err := w.adopt(j, m); err != nil || j.order != nil {
		return err
	}
	return w.takeOne(ctx, j, m)
}

// take shares the lock on an order, and adds it to the job. With onlyIfLeft it looks before
// it locks, or the order's own command would take this one for an heir, and leave the order to it.
func (j *job) take(k *kept, onlyIfLeft bool) (taken bool, err error) {
	opened, err := k.open()
	if !opened {
		return false, err
	}
	defer func() {
		if !taken {
			k.release()
		}
	}()
	if onlyIfLeft && k.inUse() {
		return false, nil
	}
	if err := lock(k.file); err != nil {
		return false, fmt.Errorf("locking %s: %w", k.path, err)
	}
	if onlyIfLeft {
		// Its command may have ended since it was opened, or another may have taken it up in the same instant.
		finished, err := deleted(k.file)
		if err != nil || finished || k.inUse() {
			return false, err
		}
	}
	j.found = append(j.found, k)
	return true, k.revive()
}

func (j *job) wholeStake() bool { return j.asked == chain.Unstake{} }

func (j *job) usualAmount() bool { return j.wholeStake() || j.asked == (chain.Stake{}) }

// marks are those that the job's order begins with.
func (j *job) marks() string {
	if j.usualAmount() {
		return wholeMark
	}
	return ""
}

// knownToBeFor narrows mayBeFor for a job that asks for the usual amount. An order for another amount
// must not be held even for a moment, or its own command would leave it to this one.
func (j *job) knownToBeFor(k *kept) bool {
	return !j.usualAmount() || k.marked(wholeMark) || j.status != nil && k.asksFor(j.move)
}

// mayBeFor is isFor as far as can be told without the ledger, which may have yet to give the chain and the amount.
func (j *job) mayBeFor(k *kept, id chain.ID) bool {
	if id != (chain.ID{}) && k.Chain != id {
		return false
	}
	if j.usualAmount() {
		return k.Move.Kind() == j.asked.Kind()
	}
	return k.asksFor(j.asked)
}

// isFor reports whether an order is for the job's move. One for the whole stake has the amount that the stake then had.
func (j *job) isFor(k *kept) bool {
	return k.Chain == j.status.ChainID() && (k.asksFor(j.move) || j.wholeStake() && k.marked(wholeMark))
}

func (j *job) resume(k *kept) {
	j.order = k
	if j.wholeStake() {
		j.move = k.Move
	}
}

// adopt gives the job the order that another member of its party has made since it last looked, if there is one.
func (w *Wallet) adopt(j *job, m *minutes) error {
	news, known := m.Orders[j.seen:], len(j.found)
	j.seen = len(m.Orders)
	if len(news) == 0 {
		return nil
	}
	if err := w.takeUp(j, func(k *kept) bool { return slices.Contains(news, k.ID()) }); err != nil {
		return fmt.Errorf("reading the order that an equal command has made: %w", err)
	}
	for _, k := range j.found[known:] {
		if j.isFor(k) {
			w.note("Another command has ordered the same move, as %s. This one joins it, and makes no second. To make a second, use --anew.", k.ID())
			j.resume(k)
			return nil
		}
		if w.Reference != "" {
			return w.errReferenceTaken(k)
		}
	}
	return nil
}

// keepNew makes an order the job's and its party's, in place of any that has failed or is spent.
func (w *Wallet) keepNew(j *job, m *minutes, o client.Order) error {
	if gone, _ := deleted(j.party.file); gone && w.Reference == "" { // An equal command could then neither join this one nor see it.
		return w.giveWay(j, fmt.Errorf("%s was deleted while this command ran, and an equal one may have made the move meanwhile", w.OrdersDir))
	}
	// The party hears of the order before it exists. If this command were killed with the order
	// on the disk and not in the minutes, another member would make a second, and a retry might send the first.
	m.Orders = append(m.Orders, o.ID())
	j.seen = len(m.Orders)
	if err := j.party.write(m); err != nil {
		return w.errUnusable(fmt.Errorf("telling equal commands of the order: %w", err))
	}
	for _, old := range []*kept{j.replaces, j.spent} {
		if old == nil {
			continue
		}
		w.wipeTraces(old)
		old.dismissGuests()
		if err := old.discard(); err != nil {
			return fmt.Errorf("deleting the earlier order: %w", err)
		}
	}
	k, err := keep(w.shelf(), o, j.marks())
	if err == nil && w.Reference != "" {
		err = syncDir(w.OrdersDir) // The shelf lies one level deeper than keep makes safe.
	}
	if err != nil {
		return w.errUnusable(fmt.Errorf("keeping the order: %w", err))
	}
	// Commands that have different directories meet only in their traces. Each leaves its own and then looks, so no two can both go on.
	// They do that one at a time, or each might be refused for the other's order, and nothing would keep their retries from both paying.
	defer w.lockTraces(k.Chain)()
	w.leaveTrace(j, k)
	if err := w.checkTraces(j, k.Chain); err != nil {
		defer k.release()
		if k.inUse() {
			return err // A guest has taken it up, and may have signed it.
		}
		w.wipeTraces(k)
		return errors.Join(err, k.discard())
	}
	j.order, j.found = k, append(j.found, k)
	return nil
}

// leave takes the job out of its party, and returns the command's error. The order is deleted
// only once nobody is left who might take the move to have failed, and run the command again.
func (w *Wallet) leave(ctx context.Context, j *job, outcome error) error {
	if j.party == nil {
		return outcome
	}
	rejected, abandoned := errors.Is(outcome, ErrRejected), w.Callers.GaveUp()
	reported := outcome == nil || rejected
	var said fate
	if reported && !abandoned {
		said = fate{j.order.ID(), rejected}
		w.dropClaim(j)
	}
	err := j.party.leave(ctx, said, func(told fate) error {
		j.homes = j.party.homes
		switch {
		case abandoned: // Nobody hears how this command ends, and a later one has been heard.
			return w.finish(j, told, j.awaited)
		case reported:
			j.heard = true
			return w.finish(j, fate{j.order.ID(), rejected || told.Rejected}, func() error {
				if w.Callers.GaveUp() {
					return errStillWanted
				}
				return cmp.Or(ctx.Err(), j.awaited())
			})
		}
		return nil
	})
	if outcome == nil && !abandoned {
		w.bequeath(j, j.order)
	}
	switch {
	case outcome == nil && err == nil && !abandoned:
		j.letGo()
		w.Succeed()
	case errors.Is(err, errStillWanted):
	case reported && ctx.Err() != nil && errors.Is(err, ctx.Err()):
		return errGoesOn(j.order, err)
	case reported && err != nil && !errors.Is(err, os.ErrNotExist):
		w.note("Delete %s, or the same command will report this move again and make no new one: %v", w.filesOf(j, j.order), err)
	case reported && abandoned:
		w.note("Whoever started this command has gone. If they run it again, it reports this move and makes no second.")
	}
	return outcome
}

// errStillWanted stops the deletion of an order, since a retry has begun or is to be expected.
var errStillWanted = errors.New("another try may need the order")

func (j *job) awaited() error {
	if j.party.awaited() {
		return errStillWanted
	}
	return nil
}

// finish deletes an order whose fate has been told, or marks it as rejected.
func (w *Wallet) finish(j *job, told fate, stopped func() error) error {
	isIt := func(k *kept) bool { return k.ID() == told.Order }
	if !slices.ContainsFunc(j.found, isIt) {
		if err := w.takeUp(j, isIt); err != nil {
			return err
		}
	}
	at := slices.IndexFunc(j.found, isIt)
	if at < 0 {
		return nil
	}
	k := j.found[at]
	if left, err := w.handOver(context.Background(), j, k); left || err != nil { // The wait has a limit of its own.
		return err
	}
	if told.Rejected {
		return k.mark(rejectedMark)
	}
	if w.Reference != "" {
		return k.unmark(rejectedMark) // Whoever called it rejected has been overruled.
	}
	err := k.forget(func() error {
		if j.heard {
			if err := w.leaveKeeper(j); err != nil {
				w.note("The move is made, even if this command is said to have failed. Nothing could be started to watch for that: %v", err)
			}
		}
		if err := w.wantedOutside(j, k); err != nil {
			return err // A command in another directory must not find the trace missing, even for a moment.
		}
		// Nothing slow may come after the deletion.
		w.wipeTracesInAllHomes(j, k)
		return cmp.Or(stopped(), w.wantedOutside(j, k))
	})
	if errors.Is(err, os.ErrNotExist) {
		// The order was lost while this command ran, but its fate has been told. Only an equal command still needs the trace.
		// It had no order to reserve, so here even a command with --anew heeds its claim, unless another trace will stop its retry.
		onlyTrace := len(w.tracesOfPayment(j, w.traces(k.Chain))) == 1
		if wanted := w.owedToAnEqual(j, k.Chain) || onlyTrace && w.claimed(j, k.Chain); !wanted {
			w.wipeTracesInAllHomes(j, k)
		}
	} else if err != nil {
		w.leaveTrace(j, k)
	}
	return err
}

// letGo must come before the last turn ends, or the next member to leave would keep the order for this one.
// An exit will not do, since it ends a process's locks one by one, and may end the turn first.
func (j *job) letGo() {
	j.endNotice()
	j.endReservations()
	for _, k := range j.found {
		k.release()
	}
}

func (j *job) release() {
	j.letGo()
	if j.party != nil {
		j.party.close()
	}
}
