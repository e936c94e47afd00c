package hearing

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// trueEnd is a state whose first page is blank.
var trueEnd = trace.SealWithPage(0, new(chain.Page), &(&chain.PayPage{}).Path)

// votingList has two pending epochs, and no votes. The honest seat is the only awaited one.
func votingList() *worklist.List {
	list := pipeline(0, 0)
	list.Endorse, list.Seats[0].Playing = chain.Endorsement{}, chain.KeyOf(playing)
	list.Votes = &worklist.Votes{State: inputs.Start, Pending: []chain.Hash{{1}, {2}}, Voters: make([]worklist.Voter, len(list.Seats))}
	list.Votes.Voters[0].Awaited = true
	return list
}

// votingFor backs the pending epochs, and votes on so many.
func votingFor(epochs byte, changes ...func(*chain.Vote)) seatwire.Backing {
	b, v := executed(1, 2), chain.Vote{First: 1, Start: inputs.Start}
	for i := range epochs {
		v.Epochs = append(v.Epochs, chain.VotedEpoch{Inputs: chain.Hash{i + 1}, End: trueEnd})
	}
	for _, change := range changes {
		change(&v)
	}
	b.Vote = seatwire.SignedVote{Vote: v, Signature: v.Sign(chain.ID{}, playing)}
	return b
}

func (b *table) voteFromPeer(call CallID, backing seatwire.Backing) {
	b.TakeMove(Move{call, honest, chain.Tally{Vote: backing.Vote.Vote, Signers: []chain.Signer{{Signature: backing.Vote.Signature}}}}, 2)
}

// floodedVotes has the last epoch of each.
func (b *table) floodedVotes() (epochs []uint64) {
	for _, m := range sentOf[Move](b) {
		read, err := DecodeMove(m.Encode())
		b.must(err)
		epochs = append(epochs, read.Move.(chain.Tally).Vote.Last())
	}
	return epochs
}

func TestAVoteIsPooledFloodedAndReportedOnceInEachCallUntilTheLedgerHasIt(t *testing.T) {
	b, list := newTable(t), votingList()
	b.called(1, list)
	l := b.connectSigned(votingFor(1))
	b.pass(20 * ms)
	b.must(l.Back(votingFor(2)))
	if b.untilDone(); !b.round.named.has(b.call.VoteOf(0, worklist.ShortVote)) || b.round.named.has(0) {
		t.Errorf("it reports %x", b.round.named)
	}
	b.called(2, list)
	b.untilDone()
	list = votingList()
	list.Votes.Voters[0].Reach = 2
	b.called(3, list)
	if b.untilDone(); !slices.Equal(b.floodedVotes(), []uint64{1, 2}) {
		t.Errorf("it has flooded votes up to the epochs %v", b.floodedVotes())
	}
}

func TestNoTickLeavesOutAVoteThatAMajorityHasReported(t *testing.T) {
	b := leading(t, votingList())
	b.reportDone(threePeers, b.call.VoteOf(0, worklist.WholeVote))
	b.voteFromPeer(CallID{b.followed().Term, 9}, votingFor(2))
	if b.pass(20 * ms); b.block(votingList()).Tick {
		t.Fatal("a block is a tick without it")
	}
	b.voteFromPeer(b.followed(), votingFor(2))
	b.pass(20 * ms)
	if lane := b.block(votingList()); !lane.Tick || len(lane.Votes) != 1 || lane.Votes[0].Playing != chain.KeyOf(playing) || len(lane.Entries) > 0 {
		t.Errorf("the lane is %+v", lane)
	}
}

func TestALateVoteHoldsUpNoRound(t *testing.T) {
	b := newTable(t)
	b.called(1, votingList())
	b.pass(b.Timing.Claims + 40*ms)
	b.connectSigned(votingFor(2))
	if b.untilDone(); b.round.named.has(b.call.VoteOf(0, worklist.WholeVote)) || len(b.floodedVotes()) != 1 {
		t.Errorf("it reports %x, and has flooded %v", b.round.named, b.floodedVotes())
	}
}

func TestATwinInAnotherHistoryCannotUseUpTheSlot(t *testing.T) {
	for name, change := range map[string]func(*chain.Vote){
		"another start":     func(v *chain.Vote) { v.Start[0]++ },
		"another inbox":     func(v *chain.Vote) { v.Epochs[1].Inputs[0]++ },
		"far in the future": func(v *chain.Vote) { v.First = 9 },
	} {
		b := newTable(t)
		b.called(1, votingList())
		stuck, _ := b.connectSigned(votingFor(2)).seat.Connect(1)
		b.must(stuck.Back(votingFor(3, change)))
		if b.pass(20 * ms); !slices.Equal(b.floodedVotes(), []uint64{2}) {
			t.Errorf("%s: it has flooded %v", name, b.floodedVotes())
		}
	}
}

func TestOnlyAVoteByThePresentKeyIsTaken(t *testing.T) {
	b, forged := newTable(t), votingFor(2)
	forged.Vote.Signature[0]++
	b.called(1, votingList())
	twin, _ := b.connectSigned(votingFor(2)).seat.Connect(1)
	b.must(twin.Back(forged))
	b.voteFromPeer(b.followed(), forged)
	if b.untilDone(); len(b.floodedVotes()) > 0 {
		t.Fatal("it took a forged vote, or checked a second in one round")
	}
	b.called(2, votingList())
	b.pass(20 * ms)
	rekeyed := votingList()
	rekeyed.Seats[0].Playing = liar(0)
	b.called(3, rekeyed)
	b.voteFromPeer(b.followed(), votingFor(2))
	if b.pass(20 * ms); !slices.Equal(b.floodedVotes(), []uint64{2}) {
		t.Errorf("it has flooded %v", b.floodedVotes())
	}
}

func TestNothingIsSettledUntilAMajorityHasReportedInTheTerm(t *testing.T) {
	b := leading(t, votingList())
	first := b.block(votingList())
	if b.closeRound(); first.MaySettle || !b.block(votingList()).MaySettle {
		t.Errorf("the first block may settle: %v", first.MaySettle)
	}
}

func TestTheLeaderAsksForPagesOnceEveryElectorHasVotedAndKeepsOnlyRightOnes(t *testing.T) {
	list := votingList()
	list.Votes.NextPages, list.Votes.Voters[1].Awaited = []uint32{0, 1}, true
	b := leading(t, list)
	l := b.connectSigned(votingFor(2))
	if asked := b.ask(l); len(asked) > 0 {
		t.Fatalf("before the other elector has voted, it asks %v", asked)
	}
	voted := votingList()
	voted.Votes.NextPages, voted.Votes.Voters[1] = []uint32{0, 1}, worklist.Voter{Reach: 1, Awaited: true, NextEnd: trueEnd}
	b.block(voted)
	b.closeRound()
	if asked := b.ask(l); len(asked) != 2 || !l.seat.turn.finished() {
		t.Fatalf("it asks %v", asked)
	}
	b.answer(l)
	b.answer(l) // The state has no such second page.
	if pages := b.Cut().EarlyPages; len(pages) != 1 || pages[0].Number != 0 || len(b.ask(l)) > 0 {
		t.Errorf("it has %d pages", len(pages))
	}
}

// Whoever has held back a seat's old votes could otherwise give the leader one in each call, and so keep the seat late.
func TestAnOldVoteCannotKeepOutOneOnEveryClosedEpoch(t *testing.T) { // bug 3203
	b := leading(t, votingList())
	b.voteFromPeer(b.followed(), votingFor(1))
	b.voteFromPeer(b.followed(), votingFor(2))
	if lane := b.block(votingList()); len(lane.Votes) != 2 || lane.Votes[1].Move.(chain.Tally).Vote.Last() != 2 {
		t.Errorf("the lane has the votes %+v", lane.Votes)
	}
	// The links carry one move for each key. A vote that was reported and never sent would hold up every tick.
	if sent := sentOf[Move](b); len(sent) != 2 || sent[0].Key() == sent[1].Key() {
		t.Errorf("it has flooded %d votes, or both under one key", len(sent))
	}
}

// The ledger refuses each of these, though it agrees with the call where they meet.
func TestAVoteThatTheCallCannotCheckKeepsOutNoOther(t *testing.T) { // bug 3360
	for name, misled := range map[string]seatwire.Backing{
		"it goes further": votingFor(3),
		"it begins later": votingFor(2, func(v *chain.Vote) { v.First, v.Epochs = 2, v.Epochs[1:] }),
	} {
		for _, epochs := range []byte{1, 2} { // A slow seat's vote is never on all.
			for _, fromPeer := range []bool{false, true} {
				b := leading(t, votingList())
				if fromPeer {
					b.voteFromPeer(b.followed(), misled)
				} else {
					b.connectSigned(misled)
				}
				b.pass(20 * ms)
				b.connectSigned(votingFor(epochs))
				b.pass(20 * ms)
				votes := b.block(votingList()).Votes
				if len(votes) != 2 || len(votes[1].Move.(chain.Tally).Vote.Epochs) != int(epochs) {
					t.Errorf("%s, from a peer %v: the lane has the votes %+v", name, fromPeer, votes)
				}
				if sent := sentOf[Move](b); len(sent) != 2 || sent[0].Key() == sent[1].Key() {
					t.Errorf("%s: it has flooded %d votes, or both under one key", name, len(sent))
				}
			}
		}
	}
}
