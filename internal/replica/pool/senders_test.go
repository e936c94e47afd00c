package pool

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Otherwise the leader would keep something of every account that ever sent a move.
func TestASenderIsForgottenWithItsLastMove(t *testing.T) {
	u := newUserLane[int]()
	free := &userMove[int]{entry: chain.Entry{Move: chain.Withdraw{}}, id: chain.MoveID{1}, queue: &u.free}
	bid := &userMove[int]{entry: chain.Entry{Move: chain.Pay{}}, id: chain.MoveID{2}, queue: &u.bids}
	u.insert(free)
	u.insert(bid)
	if u.remove(free); len(u.senders) != 1 {
		t.Fatal("it is forgotten while a move waits")
	}
	if u.remove(bid); len(u.senders) != 0 {
		t.Fatal("it is still known")
	}
}
