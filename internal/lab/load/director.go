package load

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// maxInFlight bounds the requests that await an answer, unless the plan keeps a rate or four blocks hold more.
const maxInFlight = 8192

// director decides what to send, from the blocks and the answers. It does no I/O.
type director struct {
	author   *author
	script   []epochScript // what is still unsent; script[0] belongs in epoch `next`
	mixer    *mixer
	calendar calendar

	next, last uint64 // epochs of the chain; both 0 until the first request
	awaited    uint64 // the run ends when this epoch is paid
	confirmed  uint64
	unpaid     map[uint64]int // withdrawals, by closed epoch
	halves     uint64         // epochs of the script of which half has been released
	inbox      uint64         // messages in the open epoch

	released map[uint64]*request // by salt, until a block holds it
	expired  []*request          // to be signed anew, unless a block holds them
	inFlight int
	crucial  int    // those in flight that the run waits for
	answered uint64 // the highest block that an answer named

	collectors map[page]*request // a user who will ask twice for an unpaid page
	paidPages  []*request        // those second requests
	asked      int               // how many of them were sent since the last fault
}

type page struct {
	epoch  uint64
	number uint32
}

// dispatch is a request with the expiry to sign it with.
type dispatch struct {
	*request
	expiry uint64
	after  time.Duration // from its release until it is due
	since  time.Time     // from when its wait counts; the shell sets it
}

func newDirector(a *author) *director {
	script := a.write()
	a.purses, a.valid = nil, nil // With millions of users they would keep the collector busy for the whole run.
	return &director{
		author: a, script: script, mixer: newMixer(a), calendar: newCalendar(),
		unpaid: map[uint64]int{}, released: map[uint64]*request{}, collectors: map[page]*request{},
	}
}

// follow takes in the next block, and counts the load's moves in it.
func (d *director) follow(b *chain.Block) (own int) {
	o := &b.Outcome
	number := o.FirstWithdrawal
	for _, e := range b.Entries {
		if r := d.released[e.Salt&^machineBits]; r != nil && e.Sender == d.author.accounts[r.from].Key {
			d.saw(r, page{o.Epoch, number / abi.PageRecords})
			own++
		}
		switch m := e.Move.(type) {
		case chain.Withdraw:
			number++
		case chain.PayPage:
			d.sawPaid(m)
		}
	}
	d.inbox = uint64(o.FirstMessage) + uint64(len(o.Messages))
	for _, won := range o.Confirmations() {
		d.confirmed = won.Epoch
	}
	if o.Closed != nil {
		d.unpaid[o.Closed.Epoch], d.inbox = int(o.Closed.Withdrawals), 0
	}
	for _, p := range o.Payouts {
		d.unpaid[p.Epoch]--
	}
	d.calendar.follow(b)
	return own
}

// saw notes that a block holds r. If r is a withdrawal, it is on page p.
func (d *director) saw(r *request, p page) {
	delete(d.released, r.salt)
	if r.role == withdrawal || r.role == overdraft {
		d.awaited = max(d.awaited, p.epoch)
	}
	if r.collectTwice {
		d.collectors[p] = r
	}
}

// sawPaid lines up a second request for a page. A page is paid whole, so one
// request asks again for every payout on it.
func (d *director) sawPaid(m chain.PayPage) {
	p := page{m.Epoch, m.Number}
	if r := d.collectors[p]; r != nil {
		delete(d.collectors, p)
		again := d.author.newRequest(collect, r.from)
		again.move, again.original = m, r
		d.paidPages = append(d.paidPages, again)
	}
}

// release is what to send during the next block, spread over most of its time.
func (d *director) release() []dispatch {
	if d.next == 0 && len(d.author.Phases) == 0 {
		d.next = d.calendar.epoch
		d.last = d.next + uint64(len(d.script)) - 1
		d.awaited = d.last
	}
	var batch []dispatch
	for _, source := range []func(most int) []*request{d.retries, d.scripted, d.secondRequests, d.background} {
		for _, r := range source(max(max(maxInFlight, 4*int(d.author.limits.BlockMoves))-d.inFlight, 0)) {
			batch = append(batch, d.dispatch(r))
		}
	}
	for i := range batch {
		batch[i].after = time.Duration(d.author.limits.BlockTime) * 4 / 5 * time.Duration(i) / time.Duration(len(batch))
	}
	return batch
}

// schedule is all of an epoch's script, once that epoch is open, if the plan keeps a rate. Call it after release.
func (d *director) schedule() (batch []dispatch) {
	if d.author.PerS == 0 || len(d.script) == 0 || d.next > d.calendar.epoch {
		return nil
	}
	for i, r := range d.script[0].requests {
		batch = append(batch, d.dispatch(r))
		batch[i].after = d.author.dueAfter(i)
	}
	d.script, d.next = d.script[1:], d.next+1
	return batch
}

func (d *director) dispatch(r *request) dispatch {
	d.inFlight++
	if r.role != background {
		d.crucial++
	}
	if r.role == replay && r.original.named { // It comes from a machine that knows nothing of the first try.
		return dispatch{request: r, expiry: d.calendar.height + d.author.limits.MoveLifetime}
	}
	if r.role == replay {
		return dispatch{request: r, expiry: r.original.expiry}
	}
	r.expiry = d.calendar.height + d.author.limits.MoveLifetime
	if r.role != collect && r.role != badSignature {
		d.released[r.salt] = r
	}
	return dispatch{request: r, expiry: r.expiry}
}

// retries are the requests that expired unapplied. Signing one anew is safe
// only once every block that could hold it has been seen.
func (d *director) retries(most int) (due []*request) {
	d.expired = slices.DeleteFunc(d.expired, func(r *request) bool {
		switch {
		case d.released[r.salt] == nil:
			return true
		case r.expiry > d.calendar.height || len(due) == most:
			return false
		}
		due = append(due, r)
		return true
	})
	return due
}

func (d *director) scripted(most int) []*request {
	if d.author.PerS > 0 || len(d.author.Phases) > 0 || len(d.script) == 0 || d.next > d.calendar.epoch {
		return nil
	}
	s, limits := &d.script[0], d.author.limits
	var left uint64 // none, if the epoch closed without these
	if d.next == d.calendar.epoch {
		left = d.calendar.blocksLeft(limits.Constants)
	}
	burst := min(s.burst, len(s.requests))
	n := min(most, limits.due(len(s.requests)-burst, burst, s.burstBlocks, left))
	due := s.requests[:n]
	s.requests, s.sent = s.requests[n:], s.sent+n
	if s.sent >= len(s.requests) {
		d.halves = uint64(d.author.Epochs - len(d.script) + 1)
	}
	if len(s.requests) == 0 {
		d.script, d.next = d.script[1:], d.next+1
	}
	return due
}

func (d *director) secondRequests(most int) []*request {
	n := min(most, len(d.paidPages)-d.asked, int(d.author.limits.requests))
	d.asked += n
	return d.paidPages[d.asked-n : d.asked]
}

// background stops before the open epoch is full, since a request would then
// wait for the next.
func (d *director) background(most int) (due []*request) {
	if d.calendar.epoch != d.last+1 || !d.calendar.fighting {
		return nil
	}
	room := int(d.author.limits.EpochMessages()) - int(d.inbox) - d.inFlight
	for range min(most, room, d.author.Background) {
		due = append(due, d.author.extra())
	}
	return due
}

// answer takes in how a dispatch ended.
func (d *director) answer(r *request, receipt chain.Receipt) {
	d.inFlight--
	if r.role != background {
		d.crucial--
	}
	d.answered = max(d.answered, receipt.Height)
	switch {
	case r.role == replay, receipt.Saved():
	case receipt.Reason == chain.Expired && r.role != background:
		d.expired = append(d.expired, r)
	default:
		delete(d.released, r.salt)
	}
}

// askAgain has every second request for a page made once more.
func (d *director) askAgain() { d.asked = 0 }

// done reports whether every request is answered, and every epoch that holds
// one of the script's withdrawals is paid.
func (d *director) done() bool {
	if len(d.script)+len(d.expired)+d.crucial > 0 || d.mixer.next != nil || d.asked < len(d.paidPages) {
		return false
	}
	for epoch, n := range d.unpaid {
		if n > 0 && epoch <= d.awaited {
			return false
		}
	}
	return d.confirmed >= d.awaited && d.calendar.height >= d.answered
}
