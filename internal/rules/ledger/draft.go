package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Draft is the next block in the making. Until it is finished the ledger
// shows its effects, and nothing else may use the ledger.
type Draft struct {
	l       *Ledger
	height  uint64
	time    int64
	before  counters
	undo    []func()
	view    moveView // It is here so that no check allocates one.
	entries []chain.Entry
	outcome chain.Outcome

	used      usage
	budget    budget
	recorded  uint64 // for the header
	noTick    bool   // See WithholdTick.
	unpaid    bool   // A closed epoch was unpaid when the block began.
	counts    bool   // See NextTickCounts.
	ownsBooks bool   // The ledger's list of books is this draft's own copy.
	tick      bool   // It is set by advance.

	passedOver []chain.Key // See Ledger.PassedOver.
}

// Draft starts the next block, at the leader's time in Unix milliseconds.
func (l *Ledger) Draft(timeMillis int64) *Draft {
	open := l.open()
	d := &Draft{l: l, height: l.head.Height + 1, time: timeMillis, before: l.counters, recorded: l.RecordedEpoch()}
	d.outcome = chain.Outcome{Epoch: open.Number, FirstMessage: open.Messages, FirstWithdrawal: open.Withdrawals}
	d.unpaid, d.counts = l.PaidEpoch()+1 < open.Number, l.NextTickCounts()
	d.remember(open.Number)
	d.countNotice()
	for _, g := range l.games {
		g.Begin()
	}
	return d
}

// Time is the block's, in Unix milliseconds.
func (d *Draft) Time() int64 { return d.time }

// Grow sets memory aside for so many more moves.
func (d *Draft) Grow(moves int) {
	const undosOfAWithdrawal = 2
	d.entries, d.undo = slices.Grow(d.entries, moves), slices.Grow(d.undo, undosOfAWithdrawal*moves)
	d.outcome.Messages, d.outcome.Charges = slices.Grow(d.outcome.Messages, moves), slices.Grow(d.outcome.Charges, moves)
}

// LaneFull reports whether the block has room for no more game moves.
func (d *Draft) LaneFull() bool { return d.l.constants.LaneFull(d.used.laneMoves, d.used.laneBytes) }

// Try adds a move to the block, or says why not. Busy means that the move
// does not fit this block, but may fit a later one.
func (d *Draft) Try(e chain.Entry) chain.Reason { return d.TryPrepared(new(d.l.prepareToCheck(e))) }

// TryPrepared is Try for a prepared move.
func (d *Draft) TryPrepared(e *Prepared) chain.Reason {
	d.view = moveView{d.l, e}
	apply, reason := check(&d.view, d.used, e.Entry, e.id)
	if reason != chain.OK {
		return reason
	}
	if !d.payBytes(&e.Entry) {
		return chain.Busy
	}
	apply(d)
	d.entries = append(d.entries, e.Entry)
	if e.Move.Kind().Amending() {
		d.used.amended = true
		return chain.OK
	}
	d.used.moves++
	if e.Move.Kind().Game() {
		d.used.laneMoves++
		d.used.laneBytes += uint64(chain.Size(e.Move))
	}
	return chain.OK
}

// WithholdTick keeps the block from being a tick although its lane is not full. The
// leader does that when it cannot say that every connected seat has been heard.
func (d *Draft) WithholdTick() { d.noTick = true }

// BuildAndUndo returns the block, and leaves the ledger as it was before the draft.
func (d *Draft) BuildAndUndo() *chain.Block {
	b := d.endBlock()
	d.rollBack()
	return b
}

// advance follows the block's entries, but for those of an appendix: debts may be paid, the clock ticks, claims may win, seats may be vacated,
// stipends are paid, unbonded money is returned, a state may be recorded, an epoch may close.
func (d *Draft) advance() {
	l, tick := d.l, !d.noTick && !d.LaneFull()
	d.tick = tick
	d.settleDebts()
	d.endGames(tick)
	if tick {
		l.sinceClose++
	}
	var heard uint64
	if tick && d.counts {
		heard = 1
	}
	d.chargeSeats(tick)
	d.ageSeats(heard)
	d.payStipends()
	d.returnUnbonded()
	d.endRecord(tick)
	if l.mayClose(d.height) {
		d.close()
	}
	d.keepPace()
	d.noteFee()
	d.noteFormerFee()
}

func (d *Draft) endBlock() *chain.Block {
	l, out := d.l, &d.outcome
	if !d.used.appendix {
		d.advance()
	}
	out.Messages, out.Charges = nilIfEmpty(out.Messages), nilIfEmpty(out.Charges)
	d.reportDebts()
	d.reportBooks()
	out.Escrow, out.Fees, out.Burnt = l.totals.Escrow, l.totals.Fees, l.totals.Burnt
	out.Standing, out.Progress, out.Amended = l.Standing(), l.Progress(), l.Amended()
	l.head = chain.Header{
		Height: d.height, Time: d.time,
		Parent: l.parent(), Body: chain.BodyDigest(d.entries), Results: out.Digest(), Recorded: d.recorded, Tick: d.tick,
	}
	l.recent.end(l.head)
	d.noteIncarnation()
	return &chain.Block{Header: l.head, Entries: d.entries, Outcome: *out}
}

// nilIfEmpty undoes Grow, so that a block equals its decoded copy.
func nilIfEmpty[T any](list []T) []T {
	if len(list) == 0 {
		return nil
	}
	return list
}

// parent is what the next block's header names.
func (l *Ledger) parent() chain.Hash {
	if l.head.Height == 0 {
		return chain.Hash(l.id)
	}
	return l.head.Hash()
}

func (d *Draft) onUndo(f func()) { d.undo = append(d.undo, f) }

// rememberEntry makes a change to one entry of a map undoable.
func rememberEntry[K comparable, V any](d *Draft, m map[K]V, a K) {
	old, existed := m[a]
	d.onUndo(func() {
		if existed {
			m[a] = old
		} else {
			delete(m, a)
		}
	})
}

func (d *Draft) rollBack() {
	l := d.l
	for i := len(d.undo) - 1; i >= 0; i-- {
		d.undo[i]()
	}
	l.applied.forget(d.height)
	l.references.forget(d.height)
	l.counters = d.before
	for _, g := range l.games {
		g.Rollback()
	}
}

// keep makes a draft final, once its block has ended. What it does shows in no block, and so
// never needs undoing.
func (d *Draft) keep() {
	l := d.l
	for _, g := range l.games {
		g.Commit()
	}
	l.passedOver = d.passedOver
	l.regrow()
	l.prune()
	if d.height > l.constants.MoveLifetime {
		l.applied.forget(d.height - l.constants.MoveLifetime)
		l.references.forget(d.height - l.constants.MoveLifetime)
	}
}
