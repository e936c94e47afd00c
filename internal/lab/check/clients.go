package check

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// opened is a submission with its envelope read.
type opened struct {
	*record.Submission
	fault chain.Reason // what is wrong with the envelope itself, if anything
	ids   []chain.MoveID
	form  form
	host  string
	named *chain.Entry // the move, if it has a reference
	saw   []uint64     // the blocks that its conditions and its quotes name

	// timed says that it is a well-formed withdrawal of an ordinary user.
	timed     bool
	quoted    bool
	sender    chain.Key
	tip, cost uint64
}

// kept is a copy that does not hold on to the submissions beside it.
func (s *opened) kept() opened {
	copied := *s
	copied.Submission = new(*s.Submission)
	return copied
}

// sheaf is some of a client's submissions.
type sheaf struct {
	client *record.Client
	stored record.Stored[[]record.Submission]
	faults []chain.Reason // of their envelopes, once the signatures have been checked
}

func (c *checker) listSheaves() (all []*sheaf) {
	for _, client := range c.Clients {
		for _, stored := range client.AllSubmissions() {
			all = append(all, &sheaf{client: client, stored: stored})
		}
	}
	return all
}

// open reads a sheaf. The first time, it checks every signature.
func (c *checker) open(sh *sheaf) []opened {
	submissions := fetch(c, sh.stored)
	if sh.faults == nil {
		envelopes := make([][]byte, len(submissions))
		for i, s := range submissions {
			envelopes[i] = s.Envelope
		}
		for _, fault := range chain.OpenEach(envelopes, c.id) {
			sh.faults = append(sh.faults, fault)
		}
	}
	all := make([]opened, len(submissions))
	for i := range all {
		all[i] = c.openOne(sh.client, &submissions[i], sh.faults[i])
	}
	return all
}

func (c *checker) openOne(client *record.Client, s *record.Submission, fault chain.Reason) opened {
	e, _ := chain.DecodeEnvelope(s.Envelope) // empty, if it cannot even be read
	o := opened{Submission: s, fault: fault, host: client.Host, sender: e.Sender, tip: e.Tip}
	for _, entry := range e.Entries() {
		o.ids = append(o.ids, entry.ID(c.id))
		o.form = formOf(entry)
		if !entry.Reference.IsZero() {
			o.named = new(entry)
		}
		o.saw = append(o.saw, blocksSeen(entry)...)
		w, ok := entry.Move.(chain.Withdraw)
		o.timed, o.quoted, o.cost = ok && chain.SumOf(w).Units > 0 && client.Name == record.Users, len(w.Quotes) > 0, c.mostCost(entry)
	}
	return o
}

// fate is all that the submissions say of an applied move.
type fate struct {
	submitted  bool
	signed     bool // It came with a valid signature,
	signedForm bool // and in the form that was applied.
	open       bool // Some attempt was not refused, so it may have been applied.

	// If it is a user's withdrawal, these are when it was first sent and first acknowledged, in Unix nanoseconds, and by which of traffic.hosts.
	host        uint16
	sent, saved int64
}

// refusal is an answer that turned an applied move away.
type refusal struct {
	replica string
	at      time.Time
	reason  chain.Reason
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

	hosts    []string
	refusals map[chain.MoveID]refusal
	// However many attempts it took, this answer says that no copy was or will be applied, and its sender may then pay anew.
	expiries  map[chain.MoveID]refusal
	fastExits map[chain.MoveID]*record.FastExit
}

// checkSubmissions holds each answer against the blocks, and then each applied
// move against the answers. It completes the timelines.
func (c *checker) checkSubmissions(applied *moveIndex) traffic {
	t := traffic{
		refused: map[string]int{}, saving: map[uint64][]time.Duration{},
		requests: map[uint64]map[uint32]request{}, bidding: map[uint64][]uint64{},
		refusals: map[chain.MoveID]refusal{}, expiries: map[chain.MoveID]refusal{}, fastExits: map[chain.MoveID]*record.FastExit{},
	}
	given := map[record.Given]bool{}
	for _, client := range c.Clients {
		for _, g := range client.Given {
			given[g] = true
		}
		for i, exit := range client.FastExits {
			t.fastExits[exit.ID] = &client.FastExits[i]
		}
		t.hosts = append(t.hosts, client.Host)
	}
	sheaves, pool, seen := c.listSheaves(), new(poolRefusals), hostSightings{}
	for some := range ahead(sheaves, c.open) {
		for i := range some {
			c.checkSubmission(&t, &some[i], applied)
			pool.add(&some[i])
			seen.addAnswer(&some[i])
		}
	}
	c.timelines = c.gatherTimelines(seen)
	c.checkPoolRefusals(pool, sheaves)
	for b := range c.namedBlocks(false) {
		for i, e := range b.Entries {
			m := applied.find(b.ids[i])
			if m == nil { // The block could not be read before.
				continue
			}
			if kind := e.Move.Kind(); !kind.Game() || !kind.Leaders() && !c.earlyPage(b.Block, e) && !given[record.GivenBy(e.Sender, e.Move)] {
				c.checkFate(&t, b.Height, e, b.ids[i], m.fate)
			}
			c.time(&t, e, b.ids[i], m)
		}
	}
	return t
}

func (c *checker) checkSubmission(t *traffic, s *opened, applied *moveIndex) {
	c.checkEnvelopeAnswer(s)
	if s.Refusal != chain.OK {
		t.refused[s.Refusal.String()]++
	}
	for _, r := range s.Receipts {
		c.checkReceipt(s, r, applied)
		if s.named != nil {
			c.checkNamedReceipt(s, r, applied.paid)
		}
		if r.Reason != chain.OK {
			t.refused[r.Reason.String()]++
		}
	}
	for move, id := range s.ids {
		if m := applied.find(id); m != nil {
			t.addFate(m, s, move)
		}
	}
}

// time adds an applied move to the figures, if it is a user's withdrawal.
func (c *checker) time(t *traffic, e chain.Entry, id chain.MoveID, m *appliedMove) {
	if m.sent == 0 {
		return
	}
	if t.requests[m.epoch] == nil {
		t.requests[m.epoch] = map[uint32]request{}
	}
	sent := time.Unix(0, m.sent)
	t.requests[m.epoch][m.number] = request{sent, t.hosts[m.host], t.fastExits[id]}
	if m.saved != 0 {
		t.saving[m.epoch] = append(t.saving[m.epoch], time.Duration(m.saved-m.sent))
	}
	if e.Tip > 0 {
		t.bidding[m.epoch] = append(t.bidding[m.epoch], c.blocksWaited(sent, m.height))
	}
}

// addFate takes in a submission whose move'th move is m.
func (t *traffic) addFate(m *appliedMove, s *opened, move int) {
	if m.submitted = true; s.fault != chain.OK {
		return
	}
	receipt := chain.Receipt{Reason: s.Refusal}
	if move < len(s.Receipts) {
		receipt = s.Receipts[move]
	}
	m.signed, m.signedForm = true, m.signedForm || s.form == m.form
	answer := refusal{s.Replica, s.Answered, receipt.Reason}
	if receipt.Reason == chain.Expired {
		t.expiries[s.ids[move]] = answer
	}
	// A replica that has forwarded a move to two leaders names its block, but cannot say whose copy that holds.
	forwardedTwice := receipt.Reason == chain.Duplicate && receipt.Saved() && receipt.ID == s.ids[move]
	if receipt.Reason == chain.OK || forwardedTwice || s.Attempts != 1 {
		m.open = true
		delete(t.refusals, s.ids[move])
	} else if !m.open {
		t.refusals[s.ids[move]] = answer
	}
	if s.timed && (m.sent == 0 || s.Sent.UnixNano() < m.sent) {
		m.sent, m.host = s.Sent.UnixNano(), uint16(slices.Index(t.hosts, s.host))
	}
	if s.timed && receipt.Saved() && (m.saved == 0 || s.Answered.UnixNano() < m.saved) {
		m.saved = s.Answered.UnixNano()
	}
}

func (c *checker) checkFate(t *traffic, height uint64, e chain.Entry, id chain.MoveID, f fate) {
	kind := e.Move.Kind()
	switch expiry, expired := t.expiries[id]; {
	case !f.submitted && c.Note.Complete && !c.honest[e.Sender] && !amends(kind): // The model checks the council's signatures.
		c.report(Unsigned, height, "%s %s from %s was applied, but nobody sent it", kind, id, e.Sender)
	case !f.submitted, c.honest[e.Sender]:
	case !f.signed:
		c.report(Unsigned, height, "%s %s from %s was applied, but was only ever sent wrongly signed", kind, id, e.Sender)
	case c.Note.Complete && !kind.Game() && !f.signedForm:
		c.report(Unsigned, height, "%s %s from %s was applied with a tip or a price that its sender never signed", kind, id, e.Sender)
	case expired && !kind.Game():
		c.report(RefusalApplied, height, "%s %s was applied, but replica %s answered expired at %s", kind, id, expiry.replica, clock(expiry.at))
	case !f.open && (c.Note.Complete || f.sent != 0): // or else an unrecorded client may have sent it too
		last := t.refusals[id]
		c.report(RefusalApplied, height, "%s %s was applied, but every attempt was refused; replica %s answered %s at %s",
			kind, id, last.replica, last.reason.String(), clock(last.at))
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
		c.shortAnswers = append(c.shortAnswers, s.kept())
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
func (c *checker) checkReceipt(s *opened, r chain.Receipt, applied *moveIndex) {
	if r.Reason != chain.OK && !r.Saved() {
		return
	}
	const acknowledged = "replica %s acknowledged move %s at %s, but "
	switch at := applied.find(r.ID); {
	case s.fault != chain.OK:
		c.report(Unsigned, r.Height, acknowledged+"its envelope is %s", s.Replica, r.ID, clock(s.Answered), s.fault.String())
	case at == nil && c.setAside(r.Height):
	case at == nil:
		c.report(Lost, r.Height, acknowledged+"no block up to %d holds it", s.Replica, r.ID, clock(s.Answered), c.height())
	case at.height != r.Height:
		c.report(Lost, r.Height, acknowledged+"it is in block %d", s.Replica, r.ID, clock(s.Answered), at.height)
	}
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }
