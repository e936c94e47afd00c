package round

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// forked is a desk at which the first seat backs one history, and the others back its rival leaves as well.
// A rival cannot be proved, and the game finds it moot only once the true leaf has been.
type forked struct {
	honest, all []*seatwire.Question
	settled     map[seatwire.Question]bool
}

func (d *forked) Due(backers []Backer) (due []Due) {
	for _, b := range backers {
		questions := d.all
		if b.Seat == (chain.Key{}) {
			questions = d.honest
		}
		due = append(due, Due{Questions: questions})
	}
	return due
}

func (d *forked) Take(_ chain.Key, q seatwire.Question, answer []byte) Grade {
	truth := q
	truth.Move.Node.Span = chain.Span{1}
	switch {
	case d.settled[truth]:
		return Moot
	case !slices.Equal(answer, good):
		return Needless
	case q != truth:
		return Wrong
	}
	d.settled[truth] = true
	return Taken
}

// tripsAmong plays one turn of the honest seat beside some liars, and returns how many round trips it took to settle all of its moves.
func tripsAmong(t *testing.T, liars int, kind chain.Kind, moves uint64, random *rand.Rand) (trips int) {
	t.Helper()
	b, d := newTable(t, kind, 0), &forked{settled: map[seatwire.Question]bool{}}
	for i := range moves {
		q := seatwire.Question{Move: chain.Name{Kind: kind, Node: chain.Node{Start: i, Span: chain.Span{1}}}}
		rival := q
		rival.Move.Node.Span = chain.Span{2}
		d.honest, d.all = append(d.honest, &q), append(d.all, &q, &rival)
	}
	b.Serve(d)
	b.Applied(b.standing)
	var lines []*Line
	for i := range 1 + liars {
		lines = append(lines, b.newSeat())
		b.seats[i].Key = chain.Key{byte(i)}
	}
	b.BeginTurns(b.seats)
	for ; len(d.settled) < len(d.honest) && trips < 20; trips++ {
		asked := b.Ask(lines[0]).Questions
		for range 3 * liars {
			liar := lines[1+random.IntN(liars)]
			for range b.Ask(liar).Questions {
				_ = b.Answer(liar, [][]byte{good, good, good, late, nil}[random.IntN(5)]) // A liar that is caught goes on.
			}
		}
		if liars > 0 { // A move may also stop being due without an answer, as when another's split bisects its node.
			d.settled[*d.honest[random.IntN(len(d.honest))]] = true
		}
		for range asked {
			b.answer(lines[0], good, nil)
		}
	}
	return trips
}

func TestLiarsWhoAnswerPassOrBackRivalsCostTheHonestSeatNoRoundTrip(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		kind, moves := []chain.Kind{chain.KindSplit, chain.KindProve}[seed%2], 1+random.Uint64N(1000)
		alone, among := tripsAmong(t, 0, kind, moves, random), tripsAmong(t, 1+random.IntN(30), kind, moves, random)
		if among > alone || alone > 7 {
			t.Errorf("seed %d: %d moves take %d round trips among liars, and %d alone", seed, moves, among, alone)
		}
	}
}
