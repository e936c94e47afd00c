package hearing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// table is one Hearer, whose peers and seats a test plays. It holds the first place, and its calls come from the second unless it leads.
type table struct {
	*Hearer
	t     *testing.T
	seats []*Seat
	usual Sweep // Each sweep is like this.
	sent  []any // It has flooded these calls, reports and moves, in this order.
	kept  []Move
}

func newTable(t *testing.T) *table {
	b := &table{t: t, usual: Sweep{Gap: 20 * ms, Pace: 1}}
	b.Hearer = New(configOf(holder(0), rand.New(rand.NewPCG(1, 2)), b))
	return b
}

func (b *table) Call(c *Call)         { b.sent = append(b.sent, c) }
func (b *table) Report(r Report)      { b.sent = append(b.sent, r) }
func (b *table) Move(m Move, _ uint8) { b.sent = append(b.sent, m) }
func (b *table) Keep(moves []Move)    { b.kept = moves }

func sentOf[T any](b *table) (all []T) {
	for _, message := range b.sent {
		if m, ok := message.(T); ok {
			all = append(all, m)
		}
	}
	return all
}

// seals are n proofs of the largest size.
func seals(n int) (moves []chain.Move) {
	for i := range n {
		moves = append(moves, moveAt(sealOf(i), 0, largestProof))
	}
	return moves
}

// listOf has some moves due under the true claim.
func listOf(moves ...chain.Move) *worklist.List {
	g := worklist.Game{Epoch: epoch, Inputs: inputs, EntryOpen: true}
	for i, m := range moves {
		g.Due = append(g.Due, game.WorkNode{Node: chain.NameOf(m).Node, Before: int32(i - 1)})
	}
	g.Claims = []game.WorkClaim{{Span: truth, Last: int32(len(moves) - 1)}}
	return &worklist.List{Games: []worklist.Game{g}, Seats: listSeats()}
}

func callOf(signer int, term, height uint64, list *worklist.List) *Call {
	return &Call{CallID{Term{Number: term, Leader: holder(signer).Key}, height}, list}
}

func (b *table) called(height uint64, list *worklist.List) {
	b.TakeCall(holder(1), callOf(1, 1, height, list), 0)
}

// connect seats a key, and gives it a line that backs a claim.
func (b *table) connect(key chain.Key, claim chain.Span) *Line {
	s := &Seat{Owner: key, Playing: key}
	b.seats = append(b.seats, s)
	l, _ := s.Connect(0)
	b.must(l.Back(backing(claim)))
	return l
}

func (b *table) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *table) ask(l *Line) []seatwire.Question {
	b.BeginTurns(b.seats)
	return b.Ask(l).Questions
}

// answer gives the right answer to a line's oldest question.
func (b *table) answer(l *Line) {
	b.t.Helper()
	var move chain.Move
	switch name := l.asked[0].Move; name.Kind {
	case chain.KindClaim:
		move = chain.Claim{Epoch: name.Node.Epoch, Span: name.Node.Span}
	case chain.KindPayPage:
		move = chain.PayPage{Epoch: name.Node.Epoch, Number: name.Page, Page: new(chain.Page)}
	case chain.KindProve:
		move = chain.Prove{Node: name.Node}
	default:
		move = chain.Split{Node: name.Node}
	}
	b.must(b.Answer(l, chain.AppendMove(nil, move)))
}

// fromPeer brings moves under the followed call.
func (b *table) fromPeer(moves ...chain.Move) {
	for _, m := range moves {
		b.TakeMove(Move{b.followed(), liar(0), m}, 2)
	}
}

func (b *table) pass(d time.Duration) {
	for ; d > 0; d -= b.usual.Gap {
		b.BeginTurns(b.seats)
		b.Swept(b.usual, b.seats)
	}
}

const never = time.Minute

// untilDone is how long the round takes from now.
func (b *table) untilDone() (took time.Duration) {
	for ; b.round.state != done && took < never; took += b.usual.Gap {
		b.pass(b.usual.Gap)
	}
	return took
}

func (b *table) expectRound(want time.Duration) {
	b.t.Helper()
	if got := b.untilDone(); got < want || got > want+2*b.usual.Gap {
		b.t.Errorf("the round took %v, want %v", got, want)
	}
}

// reportDone has peers report the followed call as done, with some slots pooled.
func (b *table) reportDone(peers []int, slots ...worklist.Slot) {
	pool := newBitmap(b.call.Len())
	for _, s := range slots {
		pool.add(s)
	}
	for _, id := range peers {
		b.TakeReport(holder(id), Report{Call: b.followed(), Done: true, Pool: pool}, 0)
	}
}
