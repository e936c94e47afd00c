package hearing

import "testing"

func TestACallWithNoVotesTakesNoneFromASeatOrAPeer(t *testing.T) {
	b, list := newTable(t), votingList()
	list.Votes = nil
	b.called(1, list)
	b.connectSigned(votingFor(2))
	b.voteFromPeer(b.call.CallID, votingFor(2))
	if b.untilDone(); len(b.pool.moves) > 0 || len(b.floodedVotes()) > 0 {
		t.Errorf("it has pooled %d moves, and flooded the votes %v", len(b.pool.moves), b.floodedVotes())
	}
}
