package hearing

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// twins connects the processes 0 and 1, and has both vote on both epochs, in that order.
func (b *table) twins() [2]*Line {
	first := b.connectSigned(votingFor(2))
	second, _ := first.seat.Connect(1)
	b.must(second.Back(votingFor(2)))
	return [2]*Line{first, second}
}

func (b *table) turnOf(s *Seat, height uint64, list *worklist.List) *Line {
	b.called(height, list)
	b.BeginTurns(b.seats)
	return s.turn.line
}

func TestTwinsThatAreLevelEachHaveTheTurnAtSomeReplicas(t *testing.T) {
	for place, want := range map[uint8]int{1: 0, 2: 1, 3: 0, 4: 1, 5: 0} {
		b := newTable(t)
		b.Own.Place = place
		if twins := b.twins(); b.turnOf(twins[0].seat, 1, votingList()) != twins[want] {
			t.Errorf("replica %d does not ask process %d", place, want)
		}
	}
}

func TestATwinThatIsBehindOrHasLongBeenSilentIsNotPreferred(t *testing.T) {
	b := newTable(t)
	twins := b.twins()
	b.must(twins[0].Back(votingFor(1)))
	b.must(twins[1].Back(votingFor(2)))
	if b.turnOf(twins[0].seat, 1, votingList()) != twins[1] {
		t.Error("the one that is behind has the turn")
	}

	b = newTable(t)
	silent := b.connectSigned(votingFor(2))
	for height := range uint64(3) {
		b.turnOf(silent.seat, 1+height, votingList())
		b.untilDone()
	}
	silent.seat.turn.line, silent.seat.failed = nil, nil // It has failed no turn, as if it had only now fallen silent.
	newcomer, _ := silent.seat.Connect(1)
	if b.must(newcomer.Back(votingFor(2))); b.turnOf(silent.seat, 4, votingList()) != newcomer {
		t.Error("the one that may be dead has the turn")
	}
}

func TestATwinThatHasFailedIsPreferredAgainOnlyLaterAndWhileNothingIsClaimed(t *testing.T) {
	claimed, calm := votingList(), votingList()
	calm.Games = calm.Games[:1]
	calm.Games[0].Claims = nil
	for name, c := range map[string]struct {
		rounds int
		list   *worklist.List
		want   int
	}{
		"at once":             {1, calm, 1},
		"later":               {forgiveRounds + 1, calm, 0},
		"later, with a claim": {forgiveRounds + 1, claimed, 1},
	} {
		b := newTable(t)
		twins := b.twins()
		s := twins[0].seat
		s.failed, s.failedIn = new(twins[0].process), 1-c.rounds
		if b.turnOf(s, 1, c.list) != twins[c.want] {
			t.Errorf("%s: process %d is not asked", name, c.want)
		}
	}
}

func TestEitherTwinsEarlyPagesArePaidThoughTheOtherFreezesAfterItsVote(t *testing.T) {
	for working := range 2 {
		list := votingList()
		list.Votes.NextPages = []uint32{0}
		b := leading(t, list)
		frozen := b.connectSigned(votingFor(2))
		b.ask(frozen)
		later, _ := frozen.seat.Connect(1)
		b.must(later.Back(votingFor(2)))
		if b.ask(later); len(frozen.asked) == 0 || len(later.asked) == 0 {
			t.Fatalf("they are asked %d and %d questions", len(frozen.asked), len(later.asked))
		}
		b.answer([]*Line{frozen, later}[working])
		if len(b.Cut().EarlyPages) != 1 || len(b.ask(frozen))+len(b.ask(later)) > 0 {
			t.Errorf("twin %d's page is not kept, or is asked for again", working)
		}
	}
}

func TestATwinThatHasStoppedVotingIsNotCounted(t *testing.T) {
	b := newTable(t)
	twins := b.twins()
	s := twins[0].seat
	if s.Connect(1); s.Validators() != 2 {
		t.Errorf("two processes count as %d", s.Validators())
	}
	if b.must(twins[1].Back(votingFor(5))); s.Validators() != 1 {
		t.Errorf("with one of them three epochs behind, they count as %d", s.Validators())
	}
}
