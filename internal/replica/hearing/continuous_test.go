package hearing

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// pipeline has a game for each of some epochs from the first on. Each has the true claim, with so many proofs due under it.
func pipeline(due ...int) *worklist.List {
	list := &worklist.List{Continuous: true, Seats: listSeats(), Endorse: chain.Endorsement{Epoch: 1, Start: inputs.Start, Inbox: inputs.Inbox}}
	var parent chain.Node
	for i, count := range due {
		g := worklist.Game{Epoch: chain.GameID(uint64(i+1), uint32(i)), Parent: parent, Inputs: inputs, EntryOpen: true}
		for j := range count {
			g.Due = append(g.Due, game.WorkNode{Node: chain.Node{Epoch: g.Epoch, Start: sealOf(j)}, Before: int32(j - 1)})
		}
		g.Claims = []game.WorkClaim{{Span: truth, Last: int32(count - 1)}}
		list.Games, parent = append(list.Games, g), g.Root(truth)
	}
	return list
}

func executed(first, last uint64) (b seatwire.Backing) {
	for e := first; e <= last; e++ {
		b.Epochs = append(b.Epochs, worklist.Executed{Epoch: e, Start: inputs.Start, Inbox: inputs.Inbox, Span: truth})
	}
	return b
}

func (b *table) connectWith(key chain.Key, backing seatwire.Backing) *Line {
	l := b.connect(key, truth)
	b.must(l.Back(backing))
	return l
}

func (b *table) confirm(epoch uint64) {
	b.TakeHead(b.call.Term.Leader, b.call.Term.Number, seatwire.Settlement{Confirmed: epoch})
}

// playOut answers a line's questions, but passes those about epochs up to one. It counts the answers.
func (b *table) playOut(l *Line, forgotten uint64) (answered int) {
	for b.ask(l); len(l.asked) > 0; b.ask(l) {
		if chain.EpochOf(l.asked[0].Move.Node.Epoch) <= forgotten {
			b.must(b.Answer(l, nil))
		} else {
			b.answer(l)
			answered++
		}
	}
	return answered
}

func TestAConfirmationInMidRoundCostsTheLaterGamesNothing(t *testing.T) {
	b := newTable(t)
	b.called(1, pipeline(30, 30))
	l := b.connectWith(honest, executed(1, 2))
	before := b.playOut(l, 1)
	b.TakeHead(holder(2).Key, 1, seatwire.Settlement{Confirmed: 1})
	if before == 30 || b.playOut(l, 1) > 0 {
		t.Fatal("the first game's questions count as settled without the caller's word")
	}
	b.confirm(1)
	b.must(l.Back(executed(2, 2)))
	if all := before + b.playOut(l, 1); all != 30 || b.round.number != 1 {
		t.Errorf("it was asked %d of the second game's moves, in %d rounds", all, b.round.number)
	}
}

func TestABackingThatHasDroppedAConfirmedEpochStillCountsUnderAnOlderCall(t *testing.T) {
	b := newTable(t)
	l := b.connectWith(honest, executed(1, 2))
	b.must(l.Back(executed(2, 3)))
	b.called(1, pipeline(5, 5))
	b.confirm(1)
	if answered := b.playOut(l, 0); answered != 5 {
		t.Errorf("it was asked for %d moves", answered)
	}
}

func TestASeatGivesPagesWhileItExecutesAndThenItsClaimInTheSameRound(t *testing.T) {
	b, list := newTable(t), pipeline(0)
	list.Games[0].Claims, list.Payouts = nil, []worklist.Payout{{Epoch: 9, Pages: []uint32{0}}}
	b.called(1, list)
	l := b.connectWith(honest, seatwire.Backing{})
	pages := b.playOut(l, 0)
	b.must(l.Back(executed(1, 1)))
	if asked := b.ask(l); pages != 1 || len(asked) != 1 || asked[0].Move.Kind != chain.KindClaim {
		t.Fatalf("after %d pages it is asked %v", pages, asked)
	}
	b.must(b.Answer(l, nil))
	b.must(l.Back(executed(1, 2)))
	if asked := b.ask(l); len(asked) > 0 {
		t.Errorf("it is asked again: %v", asked)
	}
}

func TestATwinThatHasStoppedExecutingLosesTheTurn(t *testing.T) {
	b := newTable(t)
	current := b.connectWith(honest, executed(1, 2))
	stuck, _ := current.seat.Connect(1)
	b.must(stuck.Back(executed(1, 1)))
	b.called(1, pipeline(0, 3))
	b.playOut(stuck, 0)
	b.called(2, pipeline(0, 3))
	if answered := b.playOut(current, 0); answered != 3 {
		t.Errorf("its twin is asked for %d moves", answered)
	}
}

var playing = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// signedFor gives the honest seat a real playing key, and returns a backing that it has signed.
func signedFor(list *worklist.List) seatwire.Backing {
	list.Seats[0].Playing = chain.KeyOf(playing)
	b, statement := executed(1, 1), list.Endorse
	statement.Span = truth
	b.Endorsement = seatwire.Endorsement{Epoch: 1, Signature: statement.Sign(playing)}
	return b
}

func (b *table) connectSigned(backing seatwire.Backing) *Line {
	l := b.connectWith(honest, backing)
	l.seat.Playing = chain.KeyOf(playing)
	return l
}

func TestALeavingSeatEndorsesAndKeepsItsPooledMovesButIsAskedForNoMore(t *testing.T) {
	b, list := newTable(t), pipeline(5)
	b.called(1, pipeline(5))
	l := b.connectWith(honest, executed(1, 1))
	b.ask(l)
	b.answer(l)
	list.Seats[0].Leaving, list.Seats[0].Refusal = true, chain.Unbonded
	b.must(l.Back(signedFor(list)))
	b.called(2, list)
	asked := b.ask(l)
	if _, signers := b.Endorsers(); len(asked) > 0 || len(b.pool.moves) != 1 || !slices.Equal(signers, []chain.Key{honest}) {
		t.Errorf("it is asked %v, %d moves are pooled, and the endorsers are %v", asked, len(b.pool.moves), signers)
	}
}

func TestOnlyAnEndorsementOfTheLedgersInputsByThePresentKeyIsKept(t *testing.T) {
	for name, spoil := range map[string]func(*worklist.List, *seatwire.Backing){
		"another signature": func(_ *worklist.List, b *seatwire.Backing) { b.Endorsement.Signature[0]++ },
		"another span":      func(_ *worklist.List, b *seatwire.Backing) { b.Epochs[0].Span = lie },
		"another start":     func(l *worklist.List, _ *seatwire.Backing) { l.Endorse.Start[0]++ },
		"other terms":       func(l *worklist.List, _ *seatwire.Backing) { l.Endorse.Terms[0]++ },
		"a later epoch":     func(l *worklist.List, _ *seatwire.Backing) { l.Endorse.Epoch++ },
		"a new key":         func(l *worklist.List, _ *seatwire.Backing) { l.Seats[0].Playing = liar(0) },
		"a vacated seat":    func(l *worklist.List, _ *seatwire.Backing) { l.Seats = l.Seats[1:] },
	} {
		b, list := newTable(t), pipeline(0)
		signed := signedFor(list)
		spoil(list, &signed)
		b.called(1, list)
		b.ask(b.connectSigned(signed))
		flooded := chain.Agreement{Epoch: 1, Span: signed.Epochs[0].Span, Signers: []chain.Signer{{Signature: signed.Endorsement.Signature}}}
		b.TakeMove(Move{b.followed(), honest, flooded}, 2)
		if len(b.endorsements)+len(sentOf[Move](b)) > 0 {
			t.Errorf("with %s it is kept or flooded", name)
		}
	}
}

func TestAnEndorsementIsFloodedOnceInEachCallUntilItsKeyIsReplaced(t *testing.T) {
	b, list := newTable(t), pipeline(0)
	signed := signedFor(list)
	l := b.connectSigned(signed)
	for height := range uint64(2) {
		b.called(1+height, list)
		b.pass(100 * ms)
		b.must(l.Back(signed))
		b.TakeMove(sentOf[Move](b)[0], 2)
		b.pass(100 * ms)
	}
	sent := sentOf[Move](b)
	if len(sent) != 2 || sent[0].Key() == sent[1].Key() || b.clock.reading != 200*ms {
		t.Errorf("it has flooded %v, and the clock reads %v", sent, b.clock.reading)
	}
	if b.called(3, pipeline(0)); len(b.endorsements) > 0 {
		t.Error("the old key's is kept")
	}
}

func TestASeatIsAbsentOnlyIfNoReplicaHasNamedItSinceTheLastBlock(t *testing.T) {
	b, list := newTable(t), pipeline(0)
	b.Lead(1, 1, list)
	height := uint64(1)
	present := func() bool {
		lane := b.Cut()
		height++
		b.Applied(Block{Height: height, List: list})
		return lane.First || lane.Present.Has(honest) // for a seat that is not silent already
	}
	named := Report{Present: []Fingerprint{fingerprintOf(honest)}} // Its replica has not even heard a call.
	if !present() || present() {
		t.Fatal("only a term's first block should have a seat that nobody names")
	}
	b.reportDone(threePeers)
	b.TakeReport(holder(4), named, 0)
	b.TakeReport(holder(4), Report{}, 0)
	if !present() || present() {
		t.Error("one naming outside the majority should count for one block")
	}
	b.TakeReport(holder(4), named, 0)
	if first, second := present(), present(); !first || !second {
		t.Error("a replica's last report does not stand until its next")
	}
	if b.pass(b.Timing.Patience); present() {
		t.Error("a dead replica keeps a seat present")
	}
}

func TestAReplicaNamesItsSeatsThoughItHasNoCallAndTheirLinesAreBrief(t *testing.T) {
	b := newTable(t)
	l := b.connectWith(honest, seatwire.Backing{})
	b.pass(20 * ms)
	l.Disconnect()
	last := func() []Fingerprint { return sentOf[Report](b)[len(sentOf[Report](b))-1].Present }
	if b.pass(500 * ms); !slices.Equal(last(), []Fingerprint{fingerprintOf(honest)}) {
		t.Errorf("it names %v", last())
	}
	if b.pass(b.Timing.Round); len(last()) > 0 {
		t.Errorf("it still names %v", last())
	}
}

func TestATickNeedsARoundWhileAnEpochIsUnpaidThoughNothingIsDue(t *testing.T) {
	b := newTable(t)
	b.Lead(1, 1, &worklist.List{Payouts: []worklist.Payout{{Epoch: 1}}})
	if b.pass(2 * b.Timing.Round); b.Cut().Tick {
		t.Fatal("it ticks with no majority's reports")
	}
	b.Applied(Block{Height: 2, List: b.call.List})
	b.reportDone(threePeers)
	if b.pass(20 * ms); !b.Cut().Tick {
		t.Error("it does not tick")
	}
}

func TestAHeadTellsOfTheGameInWhichARivalHasComeFurthest(t *testing.T) {
	b, list := newTable(t), pipeline(0, 0, 0)
	for i, lost := range []uint64{3, 40, 7} {
		list.Games[i].Ticks, list.Games[i].Claims[0].Total = 100, 100-lost
	}
	b.called(1, list)
	oldest := seatwire.Epoch{Inputs: seatwire.Inputs{Start: inputs.Start, Inbox: chain.Inbox{Epoch: 1, Root: inputs.Inbox}}}
	head := seatwire.Head{Settlement: seatwire.Settlement{Pending: []seatwire.Epoch{oldest}}}
	if b.Head(b.connectWith(honest, executed(1, 3)), &head); !head.Backed || head.BackedTo != 3 || !head.Claimed || head.Rival != 40 {
		t.Errorf("the head is %+v", head)
	}
}
