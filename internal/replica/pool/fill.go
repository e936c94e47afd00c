package pool

import (
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// fill gives the rest of a block to users, and returns the answers for every
// move that has left the lane since the last block.
func (u *userLane[T]) fill(l *ledger.Ledger, d *ledger.Draft, turnAway func(*ledger.Ledger, chain.Entry) chain.Reason, ending Ending, mostBytes int) []Answer[T] {
	if u.period != l.Period() {
		u.period = l.Period()
		u.promoteFree(l)
	}
	u.doubtful = nil
	likely := min(u.count, d.Room())
	d.Grow(likely)
	u.answers = slices.Grow(u.answers, likely)
	f := filling[T]{
		lane: u, ledger: l, draft: d, height: l.Height() + 1, turnAway: turnAway, failed: map[chain.Account]bool{},
		steps: mostCallSteps(l), common: commonSteps(l.Constants()), withheld: slotsWithheld(l), ending: ending,
	}
	f.setAside(mostBytes)
	f.serveAll()

	u.dropQuoted()
	// No later block can take these moves. Their senders wait to hear that before they pay anew.
	u.expire(f.height, mostCleared)
	u.prices.Add(f.price())
	answers := u.answers
	u.answers = nil
	return answers
}

// filling is the users' part of one block in the making.
type filling[T any] struct {
	lane     *userLane[T]
	ledger   *ledger.Ledger // which shows the draft's effects
	draft    *ledger.Draft
	height   uint64
	turnAway func(*ledger.Ledger, chain.Entry) chain.Reason // See Pool.TurnAway.

	steps      uint64 // Its calls may have this many more.
	stepsTaken uint64 // They have so many already.
	common     uint64 // See commonSteps.
	withheld   int    // So many of its slots stay empty; see disputed.go.

	ending Ending
	aside  ledger.Space // for the ending; see budget.go

	queues [queueCount]progress[T]
	// kept is the steps of the first call that lacked room in this block, which lower calls must leave. It is 0 if none did.
	kept uint64
	// saving says that a call waits for its steps to be released.
	saving bool
	// So many moves have been tried and found void, and these are their senders.
	refusals int
	failed   map[chain.Account]bool
}

// progress is how far a block has come in one queue.
type progress[T any] struct {
	taken   []winner[T]
	passed  *userMove[T] // This move and those before it stay in the queue for now.
	stopped bool         // The queue gives the block nothing more.
	fetched int          // The accounts of so many more moves are in the processor's cache.

	lacks   [ledger.ResourceCount]lack // of the moves that it has left out
	tooMany uint32                     // The block has fewer places left than this for the queue, unless this is 0.
}

// winner is a move that the block has taken. It repeats the bid, so that most prices need not read the move.
type winner[T any] struct {
	bid  uint64
	move *userMove[T]
}

// serveAll shares the block between the free withdrawals and the bidders.
func (f *filling[T]) serveAll() {
	u, c := f.lane, f.ledger.Constants()
	free := &u.queues[freeQueue]
	f.serve(f.room(), rekeyQueue)

	// Half of the steps that are kept for withdrawals go to free ones before any
	// bidder can take them. The rest of their half of the slots is held for them.
	half := (f.room() + 1) / 2
	sure := min(half, int(c.BlockReserve()/abi.BasicAllowance+1)/2)
	most := max(sure, u.mostFree(c))
	messages, _ := f.ledger.Room()
	if f.ledger.Limit() == ledger.GuardRate || f.ledger.Paced() { // Bidders would use up that room long before their half of the slots.
		sure = max(sure, min(half, most, int(messages)/2))
	}
	held := min(half, most, free.len())
	f.holdBytes(held)
	f.serveQuotedFirst(min(f.room()-held, int(messages)-min(sure, free.len()), u.ration.Paid/2))
	f.holdBytes(0)
	taken := f.serve(sure, freeQueue)
	held = min(half-taken, most-taken, free.len())
	f.holdBytes(held)
	f.serve(f.room()-held, paying...)

	// Each side may then have what the other has left, and what the pages turn out not to need.
	f.holdBytes(0)
	taken += f.serve(min(f.room(), most-taken), freeQueue)
	f.freeSpareSlots()
	f.reconsider()
	f.serve(f.room(), paying...)
	f.serve(min(f.room(), most-taken), freeQueue)
}

// mostFree is how many free withdrawals the next block may hold. They need not wait
// for steps to be released, so on a short trace they could use up a whole epoch's in
// a few blocks. While anyone tips, they then get an eighth of what a block releases.
// A trace is short if an epoch of nothing but withdrawals takes more than an eighth of it.
func (u *userLane[T]) mostFree(c chain.Constants) int {
	short := c.EpochMessages()*abi.BasicAllowance > c.EpochSteps()/8
	for _, q := range paying {
		if best := u.queues[q].first(); short && best != nil && best.tip > 0 {
			return int(max(c.ReleasedSteps(1)/8/abi.BasicAllowance, 1))
		}
	}
	return int(c.BlockMoves)
}

// mostCallSteps is how many steps the next block's calls may have. Nobody can claim an epoch until
// they have hashed its last block, so a block of calls there would add to the wait of every withdrawal.
// On a continuous chain any block may be the last, and the bucket of steps does this job.
func mostCallSteps(l *ledger.Ledger) uint64 {
	c := l.Constants()
	if open, _ := l.Epoch(l.OpenEpoch()); !c.Continuous() && open.DueAt(c) == l.Height()+1 {
		return max(c.BlockSteps/4, c.ReleasedSteps(1))
	}
	return math.MaxUint64
}

// serve gives up to so many slots to the best moves of some queues, and returns how many it gave.
func (f *filling[T]) serve(slots int, queues ...queueID) (taken int) {
	for taken < slots {
		m := f.best(queues...)
		if m == nil {
			break
		}
		if taken+m.slots > slots {
			f.pass(m, ledger.Slots)
		} else if f.try(m) {
			taken += m.slots
		}
	}
	return taken
}

func (f *filling[T]) best(queues ...queueID) (best *userMove[T]) {
	for _, q := range queues {
		if m := f.head(q); m != nil && (best == nil || m.before(best.rank)) {
			best = m
		}
	}
	return best
}

// head is the next move that a queue offers to this block, or nil.
func (f *filling[T]) head(q queueID) (head *userMove[T]) {
	at, waiting := &f.queues[q], &f.lane.queues[q]
	if at.stopped || waiting.len() == 0 {
		return nil
	}
	largest := f.largestWorthTrying(q)
	waiting.after(at.passed, func(m *userMove[T]) bool {
		if lack := f.knownLack(m, largest); lack != ledger.NoResource {
			f.pass(m, lack)
		} else if f.spent(m) {
			at.passed = m
		} else {
			head = m
		}
		return head == nil
	})
	return head
}

// largestWorthTrying is the most steps that a queue's next move may have. A call that cannot fit is passed without a try. It
// pays nothing, so a full queue of them would otherwise make every block slow to build, while the game's clock stands.
func (f *filling[T]) largestWorthTrying(q queueID) uint64 {
	if !q.fuelled() {
		return math.MaxUint64
	}
	fits := min(f.draft.LargestCall(), f.steps, f.commonStepsLeft())
	if f.saving {
		return min(fits, f.lane.spare)
	}
	if f.kept == 0 {
		return max(fits, mostSavedFor(f.ledger.Constants()))
	}
	_, released := f.ledger.Room()
	return min(fits, released-min(f.kept, released))
}

// try gives a move to the block, and reports whether that took it. Otherwise the move is answered, passed over, or stops its queue.
func (f *filling[T]) try(m *userMove[T]) bool {
	f.prefetch(m.queue)
	if reason := f.refusal(m); reason != chain.OK {
		f.lane.answer(m, chain.Receipt{Reason: reason})
		return false
	}
	if !f.lane.rationAllows(m) {
		f.queues[m.queue].stopped = true
		return false
	}
	if lack := f.lackByPolicy(m); lack != ledger.NoResource {
		f.postpone(m, lack)
		return false
	}
	reason := f.draft.TryPrepared(&m.Prepared)
	switch reason {
	case chain.OK:
		f.take(m)
	case chain.Busy:
		f.postpone(m, f.draft.Lacks(&m.Prepared))
	default:
		f.noteVoid(m)
		f.lane.answer(m, chain.Receipt{Reason: reason})
	}
	return reason == chain.OK
}

// prefetch has the ledger load what the next few moves of a queue will need.
func (f *filling[T]) prefetch(q queueID) {
	at := &f.queues[q]
	if at.fetched--; at.fetched > 0 {
		return
	}
	next := make([]*ledger.Prepared, 0, ledger.PrefetchMoves)
	f.lane.queues[q].after(at.passed, func(m *userMove[T]) bool {
		next = append(next, &m.Prepared)
		return len(next) < cap(next)
	})
	f.ledger.Prefetch(next)
	at.fetched = len(next)
}

// refusal applies the policies that no rule enforces, and so no draft. They may have changed since the move was admitted.
func (f *filling[T]) refusal(m *userMove[T]) chain.Reason {
	if chain.DataMessages(m.Move) > 0 && !guestTakesData(f.ledger) {
		return chain.NotEnabled
	}
	if m.Move.Kind() == chain.KindUnstake {
		if _, reason := f.ledger.EstimatePrepared(&m.Prepared); reason == chain.Locked {
			return reason
		}
	}
	if f.turnAway == nil {
		return chain.OK
	}
	return f.turnAway(f.ledger, m.Entry)
}

// take accounts for a move that is in the block.
func (f *filling[T]) take(m *userMove[T]) {
	u, at := f.lane, &f.queues[m.queue]
	f.steps, at.taken = f.steps-m.steps, append(at.taken, winner[T]{m.bid(), m})
	if f.stepsTaken += m.steps; f.saving {
		u.spare -= m.steps
	}
	if m.queue != freeQueue {
		u.turn = max(u.turn, m.turn)
	}
	u.spendRation(m)
	u.saved(m, f.height)
}
