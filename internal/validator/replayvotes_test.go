package validator

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Bug 5202. Stored chains have absence budgets that allow for no more hashing.
func TestAReplayHashesMoreEndsOnlyIfAVoteCouldBringItsSeatBack(t *testing.T) {
	const epoch, height = 50, 1000
	for name, c := range map[string]struct {
		seat             seatwire.Timeliness
		toldAt, hashedAt uint64
		hashes           bool
	}{
		"passed over":         {seatwire.Timeliness{Voted: 7}, height, 970, true},
		"has just hashed one": {seatwire.Timeliness{Voted: 7}, height, 971, false},
		"wiped, with tokens":  {seatwire.Timeliness{Tokens: 1}, height, 0, false},
		"wiped, and slow":     {seatwire.Timeliness{Voted: epoch}, height, 0, false},
		"not told lately":     {seatwire.Timeliness{Tokens: 1}, 900, 0, true},
	} {
		f := follower{hashedAt: c.hashedAt}
		f.constants, f.agenda.Voting = new(chain.ReferenceContinuous()), true
		f.news.Newest.Height, f.news.Timeliness, f.news.TimelyAt = height, c.seat, c.toldAt
		if f.needsAnEndToVoteFor(epoch) != c.hashes {
			t.Errorf("%s: it is not %t that it hashes", name, c.hashes)
		}
	}
}

// onAQuietChain has fetched the state after the newest confirmed epoch, which is the recorded one. So there is nothing to execute.
func onAQuietChain(epoch uint64) *follower {
	f, fetched := new(follower), newState(new(machine.State))
	f.states = map[uint64]*state{epoch: fetched}
	f.agenda = agenda{recorded: epoch, state: fetched.Root(), open: chain.Inbox{Epoch: epoch + 1}, epochHeaders: make([]parts.EpochHeader, 1)}
	f.agenda.Confirmed = epoch
	return f
}

// Bug 5451. Nothing could end its probation before the next epoch, which may be a lie.
func TestAValidatorOnProbationVotesForTheNewestConfirmedState(t *testing.T) {
	const epoch = 7
	f := onAQuietChain(epoch)
	if f.probation.until = 1000; f.voteOnConfirmed().First != epoch {
		t.Error("it gives no vote")
	}
}

// Messages wait in the open epoch, so it will soon have something to execute.
func TestAValidatorOnProbationGivesNoVoteForAFetchedStateOnABusyChain(t *testing.T) {
	bug, f := known.Bug(t, 5540), onAQuietChain(7)
	f.probation.until, f.agenda.open.Messages = 1000, 50
	if f.voteOnConfirmed().Valid() {
		bug.Errorf("it votes, with nothing executed")
	}
}

// A second lie would need no window.
func TestAValidatorWithAnAlarmCanBeAwaitedAgainOnAQuietChain(t *testing.T) {
	const epoch = 7
	bug, f := known.Bug(t, 5008), onAQuietChain(epoch)
	if f.voteOnConfirmed().First != epoch {
		t.Fatal("it gives no vote even with no alarm")
	}
	if f.repeated, f.alarm = (chain.Vote{}), ErrFalseConfirmed; f.voteOnConfirmed().First != epoch {
		bug.Errorf("it gives no vote")
	}
}
