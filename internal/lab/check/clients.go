package check

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// opened is a submission with its envelope read.
type opened struct {
	*record.Submission
	fault chain.Reason // what is wrong with the envelope itself, if anything
	ids   []chain.MoveID
	whole chain.Hash // the digest of a user's move with its tip and its price, which its id leaves out
	host  string
	named *chain.Entry // the move, if it has a reference
	saw   []uint64     // the blocks that its conditions and its quotes name

	// timed says that it is a well-formed withdrawal of an ordinary user.
	timed     bool
	quoted    bool
	sender    chain.Key
	tip, cost uint64
}

// open checks every signature of a client, on all cores.
func (c *checker) open(client *record.Client) []opened {
	all := make([]opened, len(client.Submissions))
	var wg sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for w := range workers {
		wg.Go(func() {
			for i := w; i < len(all); i += workers {
				all[i] = c.openOne(client, &client.Submissions[i])
			}
		})
	}
	wg.Wait()
	return all
}

func (c *checker) openOne(client *record.Client, s *record.Submission) opened {
	e, fault := chain.Open(s.Envelope, c.id)
	if fault != chain.OK {
		e, _ = chain.DecodeEnvelope(s.Envelope) // empty, if it cannot even be read
	}
	o := opened{Submission: s, fault: fault, host: client.Host, sender: e.Sender, tip: e.Tip}
	for _, entry := range e.Entries() {
		o.ids = append(o.ids, entry.ID(c.id))
		if !entry.Move.Kind().Game() {
			o.whole = chain.BodyDigest([]chain.Entry{entry})
		}
		if !entry.Reference.IsZero() {
			o.named = &entry
		}
		o.saw = append(o.saw, blocksSeen(entry)...)
		w, ok := entry.Move.(chain.Withdraw)
		o.timed, o.quoted, o.cost = ok && w.Amount > 0 && client.Name == record.Users, len(w.Quotes) > 0, c.mostCost(entry)
	}
	return o
}

// fate is all that the submissions say of one move.
type fate struct {
	signed []chain.Hash // the whole of it, in each form that came with a valid signature
	// open says that some attempt was not refused, so it may have been applied.
	open    bool
	refusal *opened // one that was
	reason  chain.Reason
	// expired is a submission that was answered so. However many attempts it took,
	// that says that no copy was or will be applied, and its sender may then pay anew.
	expired *opened

	// The first of each, if it is a user's withdrawal.
	request
	saved time.Time
}

// request is when a withdrawal was sent, and by whose clock.
type request struct {
	sent time.Time
	host string
	fast *record.FastExit // nil unless its user tried to sell it
}

// traffic is the figures that come from the submissions.
type traffic struct {
	refused  map[string]int
	saving   map[uint64][]time.Duration    // from request to acknowledgement, by epoch
	requests map[uint64]map[uint32]request // by epoch, and by the withdrawal's number
	bidding  map[uint64][]uint64           // the blocks that withdrawals with tips waited, by epoch
}

// checkSubmissions holds each answer against the blocks, and then each applied
// move against the answers.
func (c *checker) checkSubmissions(applied map[chain.MoveID]movePosition) traffic {
	t := traffic{
		refused: map[string]int{}, saving: map[uint64][]time.Duration{},
		requests: map[uint64]map[uint32]request{}, bidding: map[uint64][]uint64{},
	}
	var all []*opened
	fates := map[chain.MoveID]*fate{}
	given, paid := map[record.Given]bool{}, c.indexPayments()
	for _, client := range c.Clients {
		for _, g := range client.Given {
			given[g] = true
		}
		submissions := c.open(client)
		for i := range submissions {
			s := &submissions[i]
			all = append(all, s)
			c.checkEnvelopeAnswer(s)
			if s.Refusal != chain.OK {
				t.refused[s.Refusal.String()]++
			}
			for _, r := range s.Receipts {
				c.checkReceipt(s, r, applied)
				if s.named != nil {
					c.checkNamedReceipt(s, r, paid)
				}
				if r.Reason != chain.OK {
					t.refused[r.Reason.String()]++
				}
			}
			for move, id := range s.ids {
				if fates[id] == nil {
					fates[id] = new(fate)
				}
				fates[id].add(s, move)
			}
		}
	}
	c.checkPoolRefusals(all)
	for _, client := range c.Clients {
		for i, exit := range client.FastExits {
			if f := fates[exit.ID]; f != nil {
				f.fast = &client.FastExits[i]
			}
		}
	}
	for _, b := range c.blocks {
		for _, e := range b.Entries {
			id := e.ID(c.id)
			if kind := e.Move.Kind(); !kind.Game() || !kind.Leaders() && !c.earlyPage(b, e) && !given[record.GivenBy(e.Sender, e.Move)] {
				c.checkFate(b.Height, e, fates[id])
			}
			c.time(&t, e, fates[id], applied[id])
		}
	}
	return t
}

// time adds an applied move to the figures, if it is a user's withdrawal.
func (c *checker) time(t *traffic, e chain.Entry, f *fate, at movePosition) {
	if f == nil || f.sent.IsZero() {
		return
	}
	if t.requests[at.epoch] == nil {
		t.requests[at.epoch] = map[uint32]request{}
	}
	t.requests[at.epoch][at.number] = f.request
	if !f.saved.IsZero() {
		t.saving[at.epoch] = append(t.saving[at.epoch], f.saved.Sub(f.sent))
	}
	if e.Tip > 0 {
		t.bidding[at.epoch] = append(t.bidding[at.epoch], c.blocksWaited(f.sent, at.height))
	}
}

// add takes in a submission whose move'th move this is.
func (f *fate) add(s *opened, move int) {
	if s.fault != chain.OK {
		return
	}
	receipt := chain.Receipt{Reason: s.Refusal}
	if move < len(s.Receipts) {
		receipt = s.Receipts[move]
	}
	if !slices.Contains(f.signed, s.whole) {
		f.signed = append(f.signed, s.whole)
	}
	if receipt.Reason == chain.Expired {
		f.expired = s
	}
	// A replica that has forwarded a move to two leaders names its block, but cannot say whose copy that holds.
	forwardedTwice := receipt.Reason == chain.Duplicate && receipt.Saved() && receipt.ID == s.ids[move]
	if receipt.Reason == chain.OK || forwardedTwice || s.Attempts != 1 {
		f.open = true
	} else {
		f.refusal, f.reason = s, receipt.Reason
	}
	if s.timed && (f.sent.IsZero() || s.Sent.Before(f.sent)) {
		f.request = request{sent: s.Sent, host: s.host}
	}
	if s.timed && receipt.Saved() && (f.saved.IsZero() || s.Answered.Before(f.saved)) {
		f.saved = s.Answered
	}
}

func (c *checker) checkFate(height uint64, e chain.Entry, f *fate) {
	kind := e.Move.Kind()
	switch {
	case f == nil && c.Note.Complete && !c.honest[e.Sender] && !amends(kind): // The model checks the council's signatures.
		c.report(Unsigned, height, "%s %s from %s was applied, but nobody sent it", kind, e.ID(c.id), e.Sender)
	case f == nil, c.honest[e.Sender]:
	case len(f.signed) == 0:
		c.report(Unsigned, height, "%s %s from %s was applied, but was only ever sent wrongly signed", kind, e.ID(c.id), e.Sender)
	case c.Note.Complete && !kind.Game() && !slices.Contains(f.signed, chain.BodyDigest([]chain.Entry{e})):
		c.report(Unsigned, height, "%s %s from %s was applied with a tip or a price that its sender never signed", kind, e.ID(c.id), e.Sender)
	case f.expired != nil && !kind.Game():
		c.report(RefusalApplied, height, "%s %s was applied, but replica %s answered expired at %s",
			kind, e.ID(c.id), f.expired.Replica, clock(f.expired.Answered))
	case !f.open && (c.Note.Complete || !f.sent.IsZero()): // or else an unrecorded client may have sent it too
		c.report(RefusalApplied, height, "%s %s was applied, but every attempt was refused; replica %s answered %s at %s",
			kind, e.ID(c.id), f.refusal.Replica, f.reason.String(), clock(f.refusal.Answered))
	}
}

// checkEnvelopeAnswer checks what can be said of an answer from its envelope.
// The users of a run have accounts, so little excuses refusing their withdrawals.
func (c *checker) checkEnvelopeAnswer(s *opened) {
	if s.Answered.IsZero() || s.fault != chain.OK {
		return
	}
	answer := s.Refusal
	if answer == chain.OK && len(s.Receipts) != len(s.ids) {
		c.report(Lost, 0, "replica %s answered %d moves with %d receipts at %s", s.Replica, len(s.ids), len(s.Receipts), clock(s.Answered))
		return
	}
	for i, r := range s.Receipts[:min(len(s.Receipts), len(s.ids))] {
		if r.ID != s.ids[i] && (s.named == nil || !r.Saved()) {
			c.report(Lost, r.Height, "replica %s answered move %s with a receipt for %s", s.Replica, s.ids[i], r.ID)
		}
		if !r.Saved() {
			answer = r.Reason
		}
	}
	switch answer {
	case chain.OK, chain.Busy, chain.Expired, chain.FarExpiry, chain.NoFunds:
	case chain.FeeRaised:
		c.checkFeeRaised(s)
	case chain.EscrowShort:
		c.checkEscrowShort(s)
	case chain.BadSignature, chain.WrongChain:
		c.report(WrongRefusal, 0, "replica %s refused the well-signed move %s as %s", s.Replica, s.ids[0], answer.String())
	default:
		named := s.named != nil && s.Refusal == chain.OK && slices.Contains(namedRefusals, answer)
		if s.timed && !named && (!s.quoted || !answer.QuoteFailed()) {
			c.report(WrongRefusal, 0, "replica %s refused withdrawal %s as %s at %s", s.Replica, s.ids[0], answer.String(), clock(s.Answered))
		}
	}
}

// checkReceipt holds an acknowledgement to the block that it names.
func (c *checker) checkReceipt(s *opened, r chain.Receipt, applied map[chain.MoveID]movePosition) {
	if r.Reason != chain.OK && !r.Saved() {
		return
	}
	const acknowledged = "replica %s acknowledged move %s at %s, but "
	switch at, ok := applied[r.ID]; {
	case s.fault != chain.OK:
		c.report(Unsigned, r.Height, acknowledged+"its envelope is %s", s.Replica, r.ID, clock(s.Answered), s.fault.String())
	case !ok && c.setAside(r.Height):
	case !ok:
		c.report(Lost, r.Height, acknowledged+"no block up to %d holds it", s.Replica, r.ID, clock(s.Answered), c.height())
	case at.height != r.Height:
		c.report(Lost, r.Height, acknowledged+"it is in block %d", s.Replica, r.ID, clock(s.Answered), at.height)
	}
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }
