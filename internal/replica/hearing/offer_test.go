package hearing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// offerTo is an offer of epoch 3, which has one page.
func offerTo(electors ...chain.Key) Offer {
	return Offer{seatwire.Offer{Epoch: 3, Start: inputs.Start, Packed: make([]byte, 1000), Pages: []uint32{0}}, chain.Hash{3}, electors, 600 * ms, nil}
}

func voteOnOffer(end chain.StateRoot) chain.Tally {
	return chain.Tally{Vote: chain.Vote{First: 3, Start: inputs.Start, Epochs: []chain.VotedEpoch{{Inputs: chain.Hash{3}, End: end}}}, Signers: make([]chain.Signer, 1)}
}

var offeredPage = chain.PayPage{Epoch: 3, Page: new(chain.Page)}

func (b *table) reply(l *Line, moves ...chain.Move) {
	b.t.Helper()
	for _, m := range moves {
		b.must(b.Reply(l, chain.AppendMove(nil, m)))
	}
}

func TestAnOfferIsAcceptedOnlyWithEveryElectorsVoteForOneEnd(t *testing.T) {
	b := leading(t, votingList())
	first, second, other := b.connect(honest, truth), b.connect(liar(0), truth), b.connect(liar(1), truth)
	twin, _ := first.seat.Connect(1)
	b.must(twin.Back(backing(truth)))
	if relay, wait := b.MakeOffer(offerTo(honest, liar(0)), b.seats); !wait || len(relay.Owners) > 0 || other.TakeOffer() != nil || twin.TakeOffer() == nil {
		t.Fatalf("it relays to %v, or offers to the wrong lines", relay.Owners)
	}
	b.reply(second, offeredPage, voteOnOffer(trueEnd))
	b.reply(first, voteOnOffer(chain.StateRoot{'x'}))
	b.TakeMove(Move{CallID{b.followed().Term, noCall}, liar(1), voteOnOffer(trueEnd)}, 2)
	if late := b.lead.offering.laggards(); b.Accepted() != nil || len(late) != 1 {
		t.Fatalf("it is accepted, or %v are to blame", late)
	}
	b.reply(twin, voteOnOffer(trueEnd))
	if a := b.Accepted(); a == nil || a.Vote.Epochs[0].End != trueEnd || len(a.Pages) != 1 || len(b.pool.moves) > 0 {
		t.Fatalf("it has accepted %+v, and pooled %d moves", a, len(b.pool.moves))
	}
}

func TestAForgedVoteOnAnOfferCountsAsSilence(t *testing.T) { // bug 5056
	b := leading(t, votingList())
	lines, o := []*Line{b.connect(honest, truth), b.connect(liar(0), truth)}, offerTo(honest, liar(0))
	o.Genuine = func(owner chain.Key, _ chain.Tally) bool { return owner == honest }
	for i := range mostMisses + 2 {
		if _, wait := b.MakeOffer(o, b.seats); wait != (i < mostMisses) {
			t.Errorf("after %d spoilt offers, it is %t that the leader waits", i, wait)
		}
		for _, l := range lines {
			b.reply(l, voteOnOffer(trueEnd))
		}
	}
	if late := b.lead.offering.laggards(); b.Accepted() != nil || !slices.Equal(late, []chain.Key{liar(0)}) {
		t.Errorf("it is accepted, or %v are to blame", late)
	}
}

func TestALineMaySendOnlyOneReplyToEachOffer(t *testing.T) {
	for name, c := range map[string]struct {
		moves []chain.Move
		want  error
	}{
		"a second vote": {[]chain.Move{voteOnOffer(trueEnd), voteOnOffer(trueEnd)}, ErrUnasked},
		"a second page": {[]chain.Move{offeredPage, offeredPage}, ErrWrong},
		"a claim":       {[]chain.Move{claimOf(lie)}, ErrWrong},
		"no signer":     {[]chain.Move{chain.Tally{Vote: voteOnOffer(trueEnd).Vote}}, ErrWrong},
	} {
		b := leading(t, votingList())
		l, last := b.connect(honest, truth), len(c.moves)-1
		b.MakeOffer(offerTo(honest), b.seats)
		b.reply(l, c.moves[:last]...)
		if err := b.Reply(l, chain.AppendMove(nil, c.moves[last])); !errors.Is(err, c.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

// Someone on the path may hold a reply back for any time. That must cost the seat neither its line nor a turn.
func TestALineThatOwesAReplyGetsNoOtherOfferAndLosesNothing(t *testing.T) {
	b := leading(t, votingList())
	l := b.connect(honest, truth)
	b.MakeOffer(offerTo(honest), b.seats)
	l.TakeOffer()
	for range 5 {
		b.pass(2 * time.Second)
		if relay, _ := b.MakeOffer(offerTo(honest), b.seats); !slices.Equal(relay.Owners, []chain.Key{honest}) || l.TakeOffer() != nil || b.Behind(l) {
			t.Fatalf("it relays to %v", relay.Owners)
		}
	}
	b.reply(l, offeredPage, voteOnOffer(trueEnd))
}

func TestNoOfferIsMadeWhoseCopiesWouldCrowdTheLink(t *testing.T) {
	b := leading(t, votingList())
	l, o := b.connect(honest, truth), offerTo(honest)
	b.LinkRate = float64(len(o.Packed)) * offerLinkParts / 3
	if _, wait := b.MakeOffer(o, b.seats); wait || l.TakeOffer() != nil {
		t.Error("the offer is made")
	}
}

func TestAFollowerRelaysOnlyItsLeadersNewOffer(t *testing.T) {
	b := newTable(t)
	b.called(10, votingList())
	l, relay := b.connect(honest, truth), Relay{offerTo().Offer, []chain.Key{honest}}
	b.TakeRelay(holder(2).Key, relay, 0, b.seats)
	if b.TakeRelay(holder(1).Key, relay, 2*time.Second, b.seats); l.TakeOffer() != nil {
		t.Fatal("it passes on another replica's offer, or an old one")
	}
	b.TakeRelay(holder(1).Key, relay, 0, b.seats)
	b.reply(l, voteOnOffer(trueEnd))
	due := Move{b.followed(), honest, voteOnOffer(trueEnd)}
	if sent := sentOf[Move](b); len(sent) != 1 || sent[0].Key() == due.Key() || len(b.pool.moves) > 0 {
		t.Errorf("it floods %+v, which could displace a vote that is due", sent)
	}
}

func TestEveryPageOfAnOfferIsAskedOfSeveralSeats(t *testing.T) {
	for seats := 1; seats <= 400; seats += 1 + seats/4 {
		for count := range uint32(seatwire.MaxOfferPages + 1) {
			pages, provers := chain.PagesOf(128*count, 0), map[uint32]int{}
			for i := range seats {
				share := shareOfPages(pages, i, seats)
				for _, page := range slices.Compact(slices.Sorted(slices.Values(share))) {
					provers[page]++
				}
			}
			for _, page := range pages {
				if n := provers[page]; n < min(seats, leastProvers) || n > mostProvers {
					t.Fatalf("of %d pages and %d seats, page %d is asked of %d", count, seats, page, n)
				}
			}
		}
	}
}

func FuzzOffers(f *testing.F) {
	relay := Relay{offerTo().Offer, []chain.Key{honest}}.Encode()
	f.Add(relay, chain.AppendMove(nil, offeredPage))
	f.Add(relay, chain.AppendMove(nil, voteOnOffer(trueEnd)))
	f.Fuzz(func(t *testing.T, relayBytes, reply []byte) {
		follower, leader := newTable(t), leading(t, votingList())
		follower.called(10, votingList())
		for _, b := range []*table{follower, leader} {
			l := b.connect(honest, truth)
			if relay, err := DecodeRelay(relayBytes); b == leader {
				b.MakeOffer(offerTo(honest, liar(0)), b.seats)
			} else if err == nil {
				b.TakeRelay(holder(1).Key, relay, 0, b.seats)
			}
			if _ = b.Reply(l, reply); b.Accepted() != nil || len(b.pool.moves) > 0 { // An error only resets the line.
				t.Fatal("one seat's reply has an effect")
			}
		}
	})
}

// Every vote may be in before the first seat has a history, and so a turn. That seat has only one share of the pages.
func TestEarlyPagesAreAlsoAskedOfSeatsWhoseHistoriesComeLater(t *testing.T) {
	list := votingList()
	list.Votes.NextPages, list.Seats[1].Playing = chain.PagesOf(128*2*earlyShare, 0), chain.KeyOf(playing)
	b := leading(t, list)
	b.ask(b.connectSigned(votingFor(2)))
	late := b.connect(list.Seats[1].Owner, truth)
	late.seat.Playing = chain.KeyOf(playing)
	b.must(late.Back(votingFor(2)))
	if b.ask(late); len(late.seat.turn.early) == 0 || late.seat.turn.early[0] != earlyShare {
		t.Errorf("the second seat's share is %v", late.seat.turn.early)
	}
}

// A page that misses its appendix is paid a block later, so seats that vote and pass must not crowd out one that proves.
func TestAnOffersPageIsAskedOfTheSeatThatLastProvedOne(t *testing.T) {
	b := leading(t, votingList())
	prover, electors := b.connect(honest, truth), []chain.Key{honest}
	prover.seat.provedIn = 1
	lines := []*Line{prover}
	for i := range 3 * mostProvers {
		s := &Seat{Owner: chain.Key{'p', byte(i)}}
		s.lines = []*Line{{seat: s, hasBacked: true}}
		b.seats, electors, lines = append(b.seats, s), append(electors, s.Owner), append(lines, s.lines[0])
	}
	for n := range 20 {
		b.MakeOffer(offerTo(electors...), b.seats)
		if o := prover.TakeOffer(); o == nil || len(o.Pages) != 1 {
			t.Fatalf("in offer %d it is sent %+v", n, o)
		}
		for _, l := range lines {
			b.must(b.Reply(l, nil))
		}
	}
}

// A seat's backing is what the guarantee covers, so a vote on an offer must never take its place in a block.
func TestTheNextBlockGetsTheLateVotesOnAnOfferOfSeatsThatHaveGivenNoOther(t *testing.T) {
	list := votingList()
	b := leading(t, list)
	backed, slow := b.connectSigned(votingFor(2)), b.connect(list.Seats[1].Owner, truth)
	b.ask(backed)
	o, vote := offerTo(honest, list.Seats[1].Owner), voteOnOffer(trueEnd)
	o.Epoch, vote.Vote.First = list.Votes.Confirmed+1, list.Votes.Confirmed+1
	b.MakeOffer(o, b.seats)
	b.pass(o.Patience + ms)
	b.reply(backed, vote)
	b.reply(slow, vote)
	votes := b.Cut().Votes
	if b.Accepted() != nil || len(votes) != 2 || votes[0].Seat != honest || votes[0].Unchecked || votes[1].Seat != list.Seats[1].Owner || !votes[1].Unchecked {
		t.Fatalf("the lane has %+v", votes)
	}
	if again := b.Cut().Votes; len(again) > 0 {
		t.Errorf("the lane after has %+v", again)
	}
}
