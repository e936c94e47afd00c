package hearing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

var lie = chain.Span{'x'}

func TestCreditGrowsWithTheFrontAsFarAsTheReach(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf(seals(60)...))
	l := b.connect(honest, truth)
	var trips []int
	for asked := b.ask(l); len(asked) > 0; asked = b.ask(l) {
		trips = append(trips, len(asked))
		for range asked {
			b.answer(l)
		}
	}
	if want := []int{1, 4, 15, 15, 15, 10}; !slices.Equal(trips, want) || len(b.pool.moves) != 60 {
		t.Errorf("the trips had %v questions, want %v", trips, want)
	}
}

func TestAPassOrANewConnectionEarnsNothing(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf(seals(60)...))
	l := b.connect(liar(0), truth)
	b.ask(l)
	b.must(b.Answer(l, nil))
	again, _ := l.seat.Connect(0)
	b.must(again.Back(backing(truth)))
	more := len(b.ask(l))
	if l.Disconnect(); more+len(b.ask(again)) > 0 {
		t.Error("it is asked more")
	}
}

func TestAMoveThatAPeerBringsMovesTheFrontAndIsNotAsked(t *testing.T) {
	b, moves := newTable(t), seals(60)
	b.called(1, listOf(moves...))
	l := b.connect(honest, truth)
	first := b.ask(l)[0].Move
	open := slices.IndexFunc(moves, func(m chain.Move) bool { return chain.NameOf(m) != first })
	b.fromPeer(slices.Delete(slices.Clone(moves), open, open+1)...)
	if asked := b.ask(l); len(asked) != 1 || asked[0].Move != chain.NameOf(moves[open]) {
		t.Errorf("it is asked %v", asked)
	}
}

func TestATurnHasItsClaimThenEachGamesMovesThenPagesAndLastParts(t *testing.T) {
	b, list := newTable(t), listOf(moveAt(0, 6, 0), moveAt(64, 6, 0))
	later := worklist.Game{Epoch: epoch + 1, Inputs: inputs, EntryOpen: true}
	list.Games = append(list.Games, later)
	list.Payouts = []worklist.Payout{{Epoch: 9, Pages: []uint32{0, 1}}}
	b.Parts = &shelf{lacking: make([]parts.ID, 1)}
	b.called(1, list)
	l := b.connect(honest, truth)
	b.must(l.Back(seatwire.Backing{Epoch: later.Epoch, Start: inputs.Start, Inbox: inputs.Inbox, Nodes: []chain.Node{rootOf(truth), later.Root(truth)}}))
	var kinds []chain.Kind
	for _, q := range b.ask(l) {
		kinds = append(kinds, q.Move.Kind)
		b.answer(l)
	}
	if want := []chain.Kind{chain.KindClaim, chain.KindSplit, chain.KindSplit, chain.KindPayPage, chain.KindPayPage}; !slices.Equal(kinds, want) {
		t.Errorf("it is asked %v, want %v", kinds, want)
	}
	if asked := b.ask(l); len(asked) != 1 || !asked[0].ForPart() {
		t.Errorf("last it is asked %v", asked)
	}
}

func TestOnlyAPartThatTheSeatSuppliesEarnsItMore(t *testing.T) {
	b, store := newTable(t), new(shelf)
	for i := range 100 {
		store.lacking = append(store.lacking, parts.ID{Epoch: uint64(i)})
	}
	b.Parts = store
	b.called(1, new(worklist.List))
	l := b.connect(honest, truth)
	var trips []int
	for _, answer := range [][]byte{{1}, {1}, {1}, nil, nil, nil, nil, nil} {
		asked := b.ask(l)
		trips = append(trips, len(asked))
		for range asked {
			b.must(b.Answer(l, answer))
		}
	}
	if want := []int{1, 4, 16, 16, 16, 16, 16, 0}; !slices.Equal(trips, want) {
		t.Errorf("the trips had %v questions, want %v", trips, want)
	}
}

func TestOfRivalLeavesOneIsAskedAndOneProofSettlesBoth(t *testing.T) {
	b, list := newTable(t), listOf(seals(1)...)
	g := &list.Games[0]
	rival := game.WorkNode{Node: g.Due[0].Node, Before: game.NoWork}
	rival.Span = lie
	g.Due, g.Claims = append(g.Due, rival), append(g.Claims, game.WorkClaim{Span: lie, Last: 1})
	b.called(1, list)
	l, both := b.connect(liar(0), truth), backing(truth)
	both.Nodes = append(both.Nodes, rootOf(lie))
	b.must(l.Back(both))
	b.ask(l)
	b.answer(l)
	b.fromPeer(chain.Prove{Node: rival.Node}, chain.Prove{Node: g.Due[0].Node})
	if asked := b.ask(l); len(asked) > 0 || len(b.pool.moves) != 1 {
		t.Errorf("it is asked %v, and %d moves are pooled", asked, len(b.pool.moves))
	}
}

func TestBadAnswersResetTheLineAndSettleNothing(t *testing.T) {
	step := moveAt(5, 0, 3000)
	for name, c := range map[string]struct {
		answer []byte
		valid  bool
		want   error
	}{
		"too long for a step": {chain.AppendMove(nil, moveAt(5, 0, 4<<10+1)), true, ErrUnasked},
		"another move":        {chain.AppendMove(nil, moveAt(6, 0, 3000)), true, ErrWrong},
		"no move":             {[]byte{0}, true, ErrWrong},
		"a byte too many":     {append(chain.AppendMove(nil, step), 0), true, ErrWrong},
		"a false witness":     {chain.AppendMove(nil, step), false, ErrWrong},
	} {
		b := newTable(t)
		b.Valid = func(*worklist.Index, chain.Move) bool { return c.valid }
		b.called(1, listOf(step))
		l := b.connect(liar(0), truth)
		if err := b.Answer(l, c.answer); !errors.Is(err, ErrUnasked) {
			t.Errorf("%s, before any question: %v", name, err)
		}
		b.ask(l)
		if !c.valid {
			b.fromPeer(step)
		}
		if err := b.Answer(l, c.answer); !errors.Is(err, c.want) || len(b.pool.moves) > 0 {
			t.Errorf("%s: %v, and %d moves are pooled", name, err, len(b.pool.moves))
		}
	}
}

func TestALineCannotSaveUpCredit(t *testing.T) {
	b, list := newTable(t), listOf(seals(60)...)
	l := b.connect(liar(0), truth)
	for height := range uint64(5) {
		b.called(height, list)
		b.ask(l)
	}
	if len(l.asked) != 2 || b.Behind(l) {
		t.Errorf("after five calls at once it owes %d answers, and Behind is %v", len(l.asked), b.Behind(l))
	}
	if b.pass(1300 * ms); !b.Behind(l) {
		t.Error("it is never reset")
	}
}

func TestALineThatMissesItsRoundIsToldAndItsTwinGetsTheNext(t *testing.T) {
	b, list := newTable(t), listOf(seals(1)...)
	twin := b.connect(honest, truth)
	hung, _ := twin.seat.Connect(7)
	b.must(hung.Back(backing(truth)))
	b.called(1, list)
	b.ask(hung)
	b.untilDone()
	var first, second, other seatwire.Head
	b.Head(hung, &first)
	b.Head(hung, &second)
	b.Head(twin, &other)
	if !first.Missed || second.Missed || other.Missed {
		t.Errorf("the heads say %v, %v and %v", first.Missed, second.Missed, other.Missed)
	}
	b.called(2, list)
	b.must(hung.Back(backing(truth)))
	if len(b.ask(twin)) != 1 {
		t.Error("the twin is not asked")
	}
}

func TestATurnThatBeganLateIsServedAndNotBlamed(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf(seals(1)...))
	b.pass(time.Second)
	l := b.connect(honest, truth)
	asked := b.ask(l)
	b.untilDone()
	var head seatwire.Head
	if b.Head(l, &head); len(asked) != 1 || head.Missed {
		t.Errorf("it is asked %v, and Missed is %v", asked, head.Missed)
	}
}

func TestNeitherTwinCanPushOutTheOther(t *testing.T) {
	var s Seat
	twin, _ := s.Connect(1)
	for range 10 {
		if _, replaced := s.Connect(2); replaced == twin {
			t.Fatal("it has")
		} else if replaced != nil {
			replaced.Disconnect()
		}
	}
	if len(s.lines) != seatwire.MaxPlaying {
		t.Errorf("it has %d lines", len(s.lines))
	}
}

func TestBackingsAreRationedByHeads(t *testing.T) {
	b := newTable(t)
	l, sent := b.connect(honest, truth), 1
	for range 2 {
		for l.Back(backing(truth)) == nil {
			sent++
		}
		b.Head(l, new(seatwire.Head))
	}
	if sent != seatwire.MaxBackings+seatwire.BackingsPerHead {
		t.Errorf("it sent %d", sent)
	}
}

func TestAHeadTellsHowTheSeatsClaimStands(t *testing.T) {
	b, list := newTable(t), listOf(seals(3)...)
	g := &list.Games[0]
	g.Ticks, g.Claims = 30, append(g.Claims, game.WorkClaim{Span: lie, Total: 7, Last: game.NoWork}, game.WorkClaim{Span: chain.Span{9}, Total: 6, Last: game.NoWork})
	g.Claims[0].Total, list.Seats[1].Refusal = 25, chain.Unbonded
	b.called(1, list)
	standing := chain.Standing{Stage: chain.Disputing, State: inputs.Start, Closed: chain.Inbox{Epoch: epoch, Root: inputs.Inbox}}
	for l, want := range map[*Line]seatwire.Head{
		b.connect(liar(1), lie):             {Backed: true, Claimed: true, Rival: 25, Ticks: 30},
		b.connect(honest, truth):            {Backed: true, Claimed: true, Rival: 7, Ticks: 30, Due: 3},
		b.connect(liar(0), chain.Span{'y'}): {Backed: true, Rival: 30, Ticks: 30, Refusal: chain.Unbonded},
	} {
		b.ask(l)
		got := seatwire.Head{Standing: standing, Settlement: seatwire.SettlementOf(standing)}
		b.Head(l, &got)
		if got.Backed != want.Backed || got.Claimed != want.Claimed || got.Rival != want.Rival || got.Ticks != want.Ticks || got.Due != want.Due || got.Refusal != want.Refusal {
			t.Errorf("the head is %+v, want %+v", got, want)
		}
	}
}

// The splits are so small that the reach alone would allow twice as many.
func TestATurnBeginsOnceAndNeverOwesMoreThanASeatHolds(t *testing.T) {
	var moves []chain.Move
	for i := range 4 * seatwire.MaxAsked {
		moves = append(moves, moveAt(uint64(2*i), 1, 0))
	}
	b := newTable(t)
	b.called(1, listOf(moves...))
	l := b.connect(honest, truth)
	b.BeginTurns(b.seats)
	most := 0
	for ask := b.Ask(l); len(ask.Questions) > 0; ask = b.Ask(l) {
		room := len(ask.Questions)*seatwire.FramedSize(chain.Size(moves[0])) + 2*seatwire.FramedSize(seatwire.MaxBackingSize)
		if ask.Begins != (most == 0) || l.Room() != room {
			t.Errorf("it is %t that %d questions begin the turn, and they have %d bytes of room", ask.Begins, len(ask.Questions), l.Room())
		}
		most = max(most, len(ask.Questions))
		for range ask.Questions {
			b.answer(l)
		}
	}
	if most != seatwire.MaxAsked || len(b.pool.moves) != len(moves) {
		t.Errorf("it owed up to %d answers, and gave %d", most, len(b.pool.moves))
	}
}

func TestLiarsWhoAnswerOrPassCostTheHonestSeatNoRoundTrip(t *testing.T) {
	trips := func(liars int) (n int) {
		b := newTable(t)
		b.called(1, listOf(seals(200)...))
		l := b.connect(honest, truth)
		var others []*Line
		for i := range liars {
			others = append(others, b.connect(liar(i), truth))
		}
		for asked := b.ask(l); len(asked) > 0; asked, n = b.ask(l), n+1 {
			for i, other := range others {
				if b.ask(other); len(other.asked) > 0 && i%2 == 0 {
					b.answer(other)
				} else if len(other.asked) > 0 {
					b.must(b.Answer(other, nil))
				}
			}
			for range asked {
				b.answer(l)
			}
		}
		if len(b.pool.moves) != 200 {
			t.Errorf("beside %d liars only %d moves were made", liars, len(b.pool.moves))
		}
		return n
	}
	for _, liars := range []int{1, 2, 20, 199} {
		if alone, beside := trips(0), trips(liars); beside > alone {
			t.Errorf("it takes %d trips alone, and %d beside %d liars", alone, beside, liars)
		}
	}
}
