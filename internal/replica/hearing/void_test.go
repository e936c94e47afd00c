package hearing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// echo has some peers report, through the wire, just what this replica last did.
func (b *table) echo(peers []int) {
	reports := sentOf[Report](b)
	report, err := DecodeReport(reports[len(reports)-1].Encode())
	b.must(err)
	report.Leads = false
	for _, id := range peers {
		b.TakeReport(holder(id), report, 0)
	}
}

func TestWhileEveryRoundIsVoidPagesArePaidAndNoBlockIsATick(t *testing.T) { // bug 2051
	b := leading(t, listOf())
	b.usual.Pace = 0
	line, paid := b.connect(honest, truth), 0
	for page := range uint32(5) {
		for b.ask(line); len(line.asked) > 0; {
			b.answer(line)
		}
		b.pass(2 * time.Second)
		b.echo(threePeers)
		list := listOf()
		list.Payouts = []worklist.Payout{{Epoch: epoch, Pages: []uint32{page}}}
		lane := b.block(list)
		if paid += len(lane.Entries); lane.Tick {
			t.Errorf("block %d is a tick", b.lead.next.Height)
		}
	}
	if paid != 4 {
		t.Errorf("%d pages were paid, of the 4 that were due", paid)
	}
}

func TestACallIsGivenUpOnlyIfNoMajorityCanCloseIt(t *testing.T) {
	moves := seals(400)
	for name, c := range map[string]struct {
		void, slow []int
		queued     []chain.Move
		want       []uint64
	}{
		"two are void":                {void: twoPeers, slow: []int{3, 4}, want: []uint64{10}},
		"three are void":              {void: threePeers, slow: []int{4}, want: []uint64{10, 11}},
		"one is void, and two down":   {void: []int{1}, slow: []int{2}, want: []uint64{10, 11}},
		"nobody reports":              {want: []uint64{10}},
		"over a lane is still queued": {void: threePeers, queued: moves, want: []uint64{10}},
	} {
		b := leading(t, listOf(moves...))
		b.pass(200 * ms)
		b.Cut()
		b.fromPeer(c.queued...)
		for _, id := range slices.Concat(c.void, c.slow) {
			b.TakeReport(holder(id), Report{Call: b.followed(), Void: slices.Contains(c.void, id)}, 0)
		}
		if b.Applied(Block{Height: 11, List: listOf(moves...)}); !slices.Equal(b.calledHeights(), c.want) || b.Cut().Tick {
			t.Errorf("%s: the calls are %v, or the next block is a tick", name, b.calledHeights())
		}
	}
}

func TestNewCallsDoNotShortenTheWaitForASeatThatWasTurnedAway(t *testing.T) {
	b := newTable(t)
	b.seats = []*Seat{{Owner: honest}}
	b.called(10, listOf())
	b.Swept(Sweep{Gap: 20 * ms, Pace: 1, Jammed: true, Blind: true, Refused: true}, b.seats)
	b.called(11, listOf())
	b.called(12, listOf())
	if took := b.untilDone(); took < 3*b.Timing.Round {
		t.Errorf("a round counted after %v", took)
	}
}

func TestALeaderWhoseRoundsAreVoidAndWhomNobodyAnswersHandsOver(t *testing.T) { // bug 2200
	b := leading(t, listOf())
	b.usual.Pace = 0
	for range 3 {
		b.pass(2 * time.Second)
		b.block(listOf())
	}
	if !errors.Is(b.Unfit(), ErrUnheard) {
		t.Errorf("it is unfit for %v", b.Unfit())
	}
}

func TestACallWaitsForASoundReplicaThatHasYetToHearIt(t *testing.T) { // bug 2200
	b := leading(t, listOf())
	b.pass(200 * ms)
	for _, id := range twoPeers {
		b.TakeReport(holder(id), Report{Call: b.followed(), Void: true}, 0)
	}
	b.reportDone([]int{3})
	b.TakeReport(holder(4), Report{}, 0)
	b.block(listOf())
	b.reportDone([]int{4})
	if b.untilDone(); !b.Cut().Tick {
		t.Errorf("no tick follows the calls %v", b.calledHeights())
	}
}

// The followers restart in turn, so the seat has yet to dial three of them. A censor holds its paths to the leader and to the fourth.
// He never holds more than two, and yet any two calls bring rounds from a majority.
func TestRoundsOnDifferentCallsMakeNoMajority(t *testing.T) { // bug 2600
	list := listOf(seals(1)...)
	b := leading(t, list)
	for turn := range 8 {
		b.untilDone()
		for id := 1; id <= 4; id++ {
			b.TakeReport(holder(id), Report{Call: b.followed(), Void: true}, 0)
		}
		b.reportDone([]int{1 + turn%4})
		if b.pass(20 * ms); b.block(list).Tick {
			t.Errorf("block %d is a tick, and no replica has heard the seat", b.lead.next.Height)
		}
	}
	if calls := b.calledHeights(); len(calls) != 9 {
		t.Errorf("the calls are %v", calls)
	}
}
