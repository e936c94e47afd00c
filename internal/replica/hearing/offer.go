package hearing

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The leader offers a block's epoch to the awaited seats before it commits the block, and appends their votes if all come in time.
// It sends the offer on its own lines. If some awaited seat has none that is free, the other replicas pass the offer to that one, and its vote back.
//
// Nothing is promised of an offer. No round waits for it, and no turn, slot or bucket depends on a reply.
// A seat that does not reply votes on the committed epoch, as if there had been no offer. A reply that is too late for the appendix goes in the next block.
//
// The rules check the signatures, all at once. If they have found a false one, each is checked here too, and a false one counts as silence.

const (
	// mostMisses is how many offers in a row may fail before the leader stops waiting. It goes on making them, and waits again once one would have succeeded.
	mostMisses = 2
	// The log then names so many of the seats that are to blame, once in so many misses.
	mostNamed, missesPerWarning = 8, 300
	// Each page is asked of so many seats, if there are that many.
	leastProvers, mostProvers = 3, 8
	// All the copies of an offer take at most one part in so many of the link's time, in each block.
	offerLinkParts = 20
	// mostEnds bounds the different ends for which the leader keeps votes or pages.
	mostEnds = 8
	// noCall is the height under which a vote on an offer travels. No call has it, so no replica pools that vote, and it cannot displace one that is due.
	noCall = math.MaxUint64
)

// Offer is the leader's.
type Offer struct {
	seatwire.Offer               // Its Pages are all of the epoch's.
	Inputs         chain.Hash    // See chain.InputsDigest.
	Awaited        []chain.Key   // These are their owners.
	Patience       time.Duration // The votes are of use for so long.
	// Unless Genuine is nil, it reports whether a seat has signed its vote.
	Genuine func(owner chain.Key, vote chain.Tally) bool
}

// Acceptance is every awaited seat's vote on an offer, with the pages that came with those.
type Acceptance struct {
	Vote       chain.Vote
	Signatures map[chain.Key]chain.Signature // by owner
	Pages      []chain.PayPage
}

// offering is the leader's last offer.
type offering struct {
	Offer
	until    time.Duration
	ends     map[chain.StateRoot]*Acceptance
	accepted *Acceptance // It is nil unless all have voted in time.
	// untallied has the votes since the last cut, by owner, however late they came.
	untallied map[chain.Key]chain.Tally
}

// addOfferedVotes gives a lane the votes and pages of an offer whose block had no appendix. The leader's wait has delayed the commit,
// so a slow seat's vote on the committed epoch might miss this block too. A vote that a seat has in the lane already is never displaced.
func (l *lead) addOfferedVotes(lane *Lane) {
	o, list := l.offering, l.next.List
	if o == nil || list.Votes == nil || list.Votes.Confirmed >= o.Epoch {
		return
	}
	for _, e := range lane.Votes {
		if _, covers := e.Move.(chain.Tally).Vote.On(o.Epoch); covers {
			delete(o.untallied, e.Seat)
		}
	}
	for _, seat := range list.Seats {
		if vote, voted := o.untallied[seat.Owner]; voted {
			lane.Votes = append(lane.Votes, Entry{Seat: seat.Owner, Move: vote, Playing: seat.Playing, Unchecked: true})
		}
	}
	clear(o.untallied)
	for _, a := range o.ends { // The rules refuse the pages of any end that they have not settled.
		lane.EarlyPages = append(lane.EarlyPages, a.Pages...)
	}
}

// laggards lists the awaited seats that have not voted in time for the end that most have.
func (o *offering) laggards() []chain.Key {
	var most map[chain.Key]chain.Signature
	for _, a := range o.ends {
		if len(a.Signatures) > len(most) {
			most = a.Signatures
		}
	}
	return slices.DeleteFunc(slices.Clone(o.Awaited), func(owner chain.Key) bool {
		_, voted := most[owner]
		return voted
	})
}

// owedReply is what a line may still send about the last offer that it was sent.
type owedReply struct {
	due   bool
	pages int
	offer *seatwire.Offer // It is nil once that has been sent.
}

// MakeOffer hands an offer to the lines of the awaited seats. It returns a relay for those that have none, and reports whether the leader should wait.
func (h *Hearer) MakeOffer(o Offer, seats []*Seat) (_ Relay, wait bool) {
	l := h.lead
	if l.offering != nil && l.offering.accepted == nil {
		if l.misses++; l.misses%missesPerWarning == mostMisses {
			late := l.offering.laggards()
			h.Log.Warn("some awaited seats do not vote on offers in time, so each withdrawal takes a block more", "seats", len(late), "owners", late[:min(len(late), mostNamed)])
		}
	}
	l.offering = nil
	var direct []*Seat
	relay, copies := Relay{Offer: o.Offer}, 0
	for _, s := range seats {
		if !slices.Contains(o.Awaited, s.Owner) {
			continue
		}
		if lines := s.freeLines(); len(lines) > 0 {
			direct, copies = append(direct, s), copies+len(lines)
		} else {
			relay.Owners = append(relay.Owners, s.Owner)
		}
	}
	if float64(copies*len(o.Packed)) > h.LinkRate*time.Duration(h.Constants.BlockTime).Seconds()/offerLinkParts {
		return Relay{}, false
	}
	h.rankProvers(direct)
	for i, s := range direct {
		own := o.Offer
		own.Pages = shareOfPages(o.Pages, i, len(direct))
		for _, line := range s.freeLines() {
			line.reply = owedReply{true, len(own.Pages), &own}
		}
	}
	relay.Pages = nil // Only votes come back that way.
	l.offering = &offering{Offer: o, until: h.now + o.Patience, ends: map[chain.StateRoot]*Acceptance{}, untallied: map[chain.Key]chain.Tally{}}
	return relay, l.misses < mostMisses
}

// freeLines has one line of each of the seat's validators, if that has replied to its last offer. A dead line thus gets only one.
func (s *Seat) freeLines() (lines []*Line) {
	for _, l := range s.lines {
		if l.hasBacked && !l.reply.due && !slices.ContainsFunc(lines, func(other *Line) bool { return other.process == l.process }) {
			lines = append(lines, l)
		}
	}
	return lines
}

// shareOfPages is what the i'th of some seats is to prove. The more seats there are the less each sends, so that none is slow for that.
func shareOfPages(pages []uint32, i, seats int) (share []uint32) {
	proofs := min(max(seats, leastProvers*len(pages)), mostProvers*len(pages))
	each := min((proofs+seats-1)/seats, len(pages), seatwire.MaxOfferPages)
	for n := i * each; n < min((i+1)*each, proofs); n++ {
		share = append(share, pages[n%len(pages)])
	}
	return share
}

// TakeOffer returns the offer that is to be sent on a line now, if there is one.
func (l *Line) TakeOffer() (o *seatwire.Offer) {
	o, l.reply.offer = l.reply.offer, nil
	return o
}

// Reply takes part of a line's reply to its offer. After an error the line must be reset.
func (h *Hearer) Reply(l *Line, reply []byte) error {
	if !l.reply.due {
		return ErrUnasked
	}
	if len(reply) == 0 {
		l.reply = owedReply{}
		return nil
	}
	r := wire.NewReader(reply)
	move := chain.ReadMove(r)
	if r.Done() != nil {
		return fmt.Errorf("%w to an offer", ErrWrong)
	}
	if page, ok := move.(chain.PayPage); ok && l.reply.pages > 0 {
		l.reply.pages--
		h.takeOfferedPage(page)
		return nil
	}
	vote, ok := move.(chain.Tally)
	if !ok || len(vote.Signers) != 1 || len(vote.Vote.Epochs) != 1 {
		return fmt.Errorf("%w to an offer", ErrWrong)
	}
	if l.reply = (owedReply{}); h.lead != nil {
		h.takeOfferedVote(l.seat.Owner, vote)
	} else if h.call != nil {
		h.Peers.Move(Move{CallID{h.call.Term, noCall}, l.seat.Owner, vote}, 0)
	}
	return nil
}

// endOf returns what the leader has for an end of its offer, if that is for an epoch. It returns nil if that is of no use.
func (h *Hearer) endOf(epoch uint64, end chain.StateRoot) *Acceptance {
	if h.lead == nil || h.lead.offering == nil || h.lead.offering.Epoch != epoch || h.lead.offering.accepted != nil {
		return nil
	}
	o := h.lead.offering
	if o.ends[end] == nil && len(o.ends) < mostEnds {
		vote := chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: o.Inputs, End: end}}}
		o.ends[end] = &Acceptance{Vote: vote, Signatures: map[chain.Key]chain.Signature{}}
	}
	return o.ends[end]
}

func (h *Hearer) takeOfferedPage(page chain.PayPage) {
	if h.lead == nil || h.lead.offering == nil || !slices.Contains(h.lead.offering.Pages, page.Number) {
		return
	}
	a := h.endOf(page.Epoch, trace.SealWithPage(page.Number, page.Page, &page.Path))
	if a != nil && !slices.ContainsFunc(a.Pages, func(p chain.PayPage) bool { return p.Number == page.Number }) {
		a.Pages = append(a.Pages, page)
	}
}

// takeOfferedVote ignores a vote on an earlier offer. That may be of the same epoch, if its block was lost.
func (h *Hearer) takeOfferedVote(owner chain.Key, m chain.Tally) {
	if len(m.Vote.Epochs) != 1 {
		return
	}
	a := h.endOf(m.Vote.First, m.Vote.Epochs[0].End)
	if a == nil {
		return
	}
	o := h.lead.offering
	if m.Vote.Start != o.Start || m.Vote.Epochs[0].Inputs != o.Inputs || !slices.Contains(o.Awaited, owner) {
		return
	}
	if o.Genuine != nil && !o.Genuine(owner, m) {
		return
	}
	o.untallied[owner] = m
	if h.Log.Debug("holds a vote on an offer", "seat", owner, "epoch", o.Epoch); h.now > o.until {
		return
	}
	if a.Signatures[owner] = m.Signers[0].Signature; len(a.Signatures) == len(o.Awaited) {
		slices.SortFunc(a.Pages, func(p, q chain.PayPage) int { return int(p.Number) - int(q.Number) })
		o.accepted, h.lead.misses = a, 0
	}
}

// Accepted returns the votes on the leader's last offer, or nil unless every awaited seat's has come in time. They never change again.
func (h *Hearer) Accepted() *Acceptance {
	if h.lead == nil || h.lead.offering == nil {
		return nil
	}
	return h.lead.offering.accepted
}

// Relay asks the other replicas to pass an offer to some seats. With no Owners there is nothing to ask.
type Relay struct {
	seatwire.Offer
	Owners []chain.Key
}

// TakeRelay follows a relay that a replica signed some time ago. Only that of the leader which is followed counts, and only while it is new.
func (h *Hearer) TakeRelay(signer chain.Key, r Relay, age time.Duration, seats []*Seat) {
	if h.call == nil || h.call.Term.Leader != signer || age > time.Duration(h.Constants.BlockTime)/2 {
		return
	}
	for _, s := range seats {
		if !slices.Contains(r.Owners, s.Owner) {
			continue
		}
		for _, line := range s.freeLines() {
			line.reply = owedReply{true, len(r.Pages), &r.Offer}
		}
	}
}

// Encode is the inverse of DecodeRelay.
func (r Relay) Encode() []byte {
	var w wire.Writer
	r.Write(&w)
	wire.WriteList(&w, r.Owners, func(owner chain.Key, w *wire.Writer) { w.B32(owner) })
	return w
}

// DecodeRelay reads a relay.
func DecodeRelay(data []byte) (Relay, error) {
	r := wire.NewReader(data)
	relay := Relay{seatwire.ReadOffer(r), wire.ReadList(r, len(chain.Key{}), func(r *wire.Reader) chain.Key { return r.B32() })}
	return relay, finish(r, "offer")
}
