package round

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestASeatIsAskedOnlyAsFarAsTheSettledFrontOfItsOrderReaches(t *testing.T) {
	b := newTable(t, chain.KindProve, 100)
	l := b.newSeat()
	b.taken[b.asks(l, 1)[0]] = true // Another seat has answered, and this one need not.
	next := b.asks(l, 4)
	for _, q := range next[1:] {
		b.taken[q] = true
	}
	for _, answer := range [][]byte{good, nil, good, good, good} {
		b.answer(l, answer, nil)
	}
	b.asks(l, 0) // Neither the pass nor the copies get it past the gap.
	b.taken[next[0]] = true
	b.asks(l, 16)
}

func TestAQuestionThatIsDueNoMoreLeavesNoGap(t *testing.T) {
	b := newTable(t, chain.KindProve, 100)
	l := b.newSeat()
	b.asks(l, 1)
	b.answer(l, []byte{byte(Moot)}, nil)
	b.asks(l, 4)
	if b.moves > 0 {
		t.Error("it takes room in the lane")
	}
}

func TestASeatThatBacksRivalLeavesIsAskedForOneOfThem(t *testing.T) {
	b := newTable(t, chain.KindProve, 40)
	for i, q := range b.questions {
		q.Move.Node = chain.Node{Start: uint64(i % 5), Span: chain.Span{byte(i)}}
	}
	l := b.newSeat()
	for _, n := range []int{1, 4, 0} {
		for range b.asks(l, n) {
			b.answer(l, good, nil)
		}
	}
	if b.judged != 5 || b.Missed(l) {
		t.Errorf("%d of the 5 places were proved, or the turn is unfinished", b.judged)
	}
}

func TestABlockIsEarlyOnlyToMakeUpWhatAnswersTookFromARoundThatHasEnded(t *testing.T) {
	const ms = time.Millisecond
	b := newTable(t, chain.KindProve, 1)
	cut := func(late time.Duration, wantTick bool) {
		t.Helper()
		if now, _ := b.CatchUp(late - 1); now {
			t.Fatalf("the block is built before it is %v late", late)
		}
		if now, tick := b.CatchUp(late); !now || tick != wantTick {
			t.Fatalf("%v late, it says build: %v, tick: %v", late, now, tick)
		}
		b.Applied(b.standing)
	}
	hold := func(d time.Duration) { b.Swept(0, int(d/ms)*linkPerMs) }

	cut(time.Second, false)
	b.sweeps(75)
	cut(0, true) // No answer held the link.

	hold(250 * ms)
	b.sweeps(75)
	cut(0, true) // This round kept no block from being a tick.
	b.sweeps(74)
	cut(time.Second, false)
	cut(time.Second, false) // It has not had its time.
	b.sweeps(1)
	cut(-250*ms, true)
	cut(750*ms, false) // That is as long after the last block as ever.
	hold(time.Minute)
	b.sweeps(75)
	cut(-500*ms, true)
}
