package chain

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// The notice of any other amendment stands while there is a debt, and only edition 5 can write one off.
func TestARepairMayLengthenAWindowThatIsTooShortForVotes(t *testing.T) { // bug 3380
	old := &Terms{Constants: ReferenceContinuousOf(ProgressRules)}
	for old.Constants.CensorshipBudget = 150; old.Constants.Validate() != nil; {
		old.Constants.CensorshipBudget--
	}
	next := &Terms{Constants: old.Constants, WriteOff: []Key{{1}}}
	next.Constants.Rules = KnownRules
	next.Constants = next.Constants.WithWindowForVotes()
	if err := next.Constants.Validate(); err != nil || next.Constants.Window <= old.Constants.Window || !next.Repairs(old) {
		t.Errorf("terms with a window of %d are no repair, or are not valid: %v", next.Constants.Window, err)
	}
	next.Constants.Window++
	if next.Constants = next.Constants.FitWindow(); next.Repairs(old) {
		t.Error("a window that is longer than votes need is a repair")
	}
}

func TestOnlyARepairThatBringsVotesMayLengthenTheAbsenceBudget(t *testing.T) { // bug 3621
	for _, c := range []struct {
		from, to, ticks uint64
		repairs         bool
	}{
		{ProgressRules, KnownRules, 30, true}, {ProgressRules, KnownRules, 31, false},
		{ProgressRules, ProgressRules, 1, false}, {KnownRules, KnownRules, 1, false},
	} {
		old := &Terms{Constants: ReferenceContinuousOf(c.from)}
		next := &Terms{Constants: old.Constants.WithMoreAbsence(c.ticks), Image: []PieceAt{{}}}
		if next.Constants.Rules = c.to; c.to > c.from {
			next.Constants = next.Constants.WithWindowForVotes()
		}
		if next.Repairs(old) != c.repairs {
			t.Errorf("it is not so that %+v", c)
		}
	}
}

func TestAChainOfOver400SeatsCanReachEdition5(t *testing.T) {
	bug, old := known.Bug(t, 3383), &Terms{Constants: ReferenceContinuousOf(ProgressRules), Council: []Key{KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}, Quorum: 1}
	if old.Constants.Seats = MaxVotingSeats + 1; old.Validate() != nil {
		t.Fatal(old.Validate())
	}
	for _, seats := range []uint64{old.Constants.Seats, MaxVotingSeats} {
		next := *old
		next.Constants.Rules, next.Constants.Seats = KnownRules, seats
		if next.Constants = next.Constants.WithWindowForVotes(); next.checkAgainst(old) == nil {
			return
		}
	}
	bug.Errorf("it can neither keep its seats nor give any up")
}

// An amendment that is no repair cannot help, since its notice stands still while there is a debt.
func TestARepairThatBringsVotesCanKeepTheUsualGrace(t *testing.T) {
	bug, old := known.Bug(t, 5003), &Terms{Constants: ReferenceContinuousOf(ProgressRules)}
	for old.Constants.CensorshipBudget = 150; old.Constants.Validate() != nil; {
		old.Constants.CensorshipBudget--
	}
	proposed := &Terms{Constants: old.Constants, WriteOff: []Key{{1}}}
	proposed.Constants.Rules = KnownRules
	proposed.Constants = proposed.Constants.WithWindowForVotes()
	wanted := *proposed
	wanted.Constants = proposed.Constants.WithUsualGrace()
	if err := wanted.Constants.Validate(); err != nil || wanted.Constants.GraceIsShort() || !proposed.Repairs(old) {
		t.Fatalf("the proposal is no repair, or no valid constants have the usual grace: %v", err)
	}
	if !wanted.Repairs(old) {
		bug.Errorf("the repair has a grace of %d ticks, and with %d it is no repair", proposed.Constants.VoteTicks, wanted.Constants.VoteTicks)
	}
}
