package hearing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// The escrow is short of a page, so one call does not list it, and the leader drops it. A deposit makes it due again.
// The only replica that the seat reaches misses that one call, so it keeps the page, which its links have carried already.
func TestAMoveThatStaysDueIsAskedForAndFloodedAgain(t *testing.T) {
	list := &worklist.List{Payouts: []worklist.Payout{{Epoch: epoch, Pages: []uint32{0}}}}
	b := newTable(t)
	seat := b.connect(honest, truth)
	for _, height := range []uint64{10, 12, 13, 14, 15, 16} {
		b.called(height, list)
		if len(b.ask(seat)) > 0 {
			if len(b.kept) > 0 {
				t.Fatal("the links keep the page, so they will not carry it again")
			}
			b.answer(seat)
		}
		b.untilDone()
	}
	if floods := len(sentOf[Move](b)); floods != 2 {
		t.Errorf("the page was flooded %d times in six calls", floods)
	}
}

// A replica with an old roster follows the thief of a replaced key, who can sign any list and flood any move.
func TestNoCallOrMoveOfAThiefEndsAReplica(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	spoil := func(data []byte) []byte {
		for range random.IntN(4) {
			data[random.IntN(min(len(data), 700))] = []byte{0, 1, 31, 33, 64, 127, 128, 255}[random.IntN(8)]
		}
		return data
	}
	moves, followed := []chain.Move{moveAt(0, 25, 0), moveAt(64, 6, 0), moveAt(sealOf(1), 0, 300), moveAt(5, 0, 300)}, 0
	for range 20_000 {
		list := listOf(moves...)
		list.Seats, list.Payouts = list.Seats[:1], []worklist.Payout{{Epoch: epoch, Pages: []uint32{0, 1 << 31}}}
		call, err := DecodeCall(spoil(callOf(1, 1, 1, list).Encode()))
		if err != nil {
			continue
		}
		b := newTable(t)
		b.Valid = worklist.Checker{Constants: reference, Judge: judge.Check}.Valid
		if b.TakeCall(holder(1), call, 0); b.call == nil {
			continue
		}
		followed++
		b.ask(b.connect(honest, truth))
		for s := range b.call.Len() {
			var move chain.Move = claimOf(lie)
			switch name := b.call.Name(s); name.Kind {
			case chain.KindSplit:
				move = chain.Split{Node: name.Node, Spans: slices.Repeat([]chain.Span{{1, 2, 3, 4, 5}}, 1<<random.IntN(8))}
			case chain.KindProve:
				move = chain.Prove{Node: name.Node, Witness: blankWitness[:random.IntN(3000)]}
			case chain.KindPayPage:
				move = chain.PayPage{Epoch: name.Node.Epoch, Number: name.Page, Page: new(chain.Page)}
			default:
			}
			if m, err := DecodeMove(spoil(Move{call.CallID, honest, move}.Encode())); err == nil {
				b.TakeMove(m, 2)
			}
		}
		b.pass(20 * ms)
		if len(b.pool.moves) > 0 {
			t.Fatalf("a made-up move was pooled: %v", b.pool.moves[0].Move.Move.Kind())
		}
	}
	if followed < 10_000 {
		t.Errorf("only %d calls were followed", followed)
	}
}
