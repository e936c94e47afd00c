package archive

import "testing"

// keep_from gives up the blocks of debts only if they are lost, and not while a refill has yet to fetch them (bug 5423).
func TestABlockIsLostOnlyOnceEveryPeerHasLackedIt(t *testing.T) {
	h, a, old := newHistory(), emptied(t), Range{100, 950}
	if above := a.AboveLost(old); above != old.First {
		t.Errorf("before it has asked anyone, it takes the block below %d for lost", above)
	}
	_ = a.Mend(t.Context(), wholeHistory, []Peer{h.peer(only(900)), deadPeer})
	if above := a.AboveLost(old); above != old.First {
		t.Errorf("while a peer does not answer, it takes the block below %d for lost", above)
	}
	_ = a.Mend(t.Context(), wholeHistory, []Peer{h.peer(only(900)), h.peer(only(900))})
	if above := a.AboveLost(old); above != 901 {
		t.Errorf("no peer has block 900, and it gives %d", above)
	}
	must(t, a.Mend(t.Context(), wholeHistory, []Peer{h.peer(Range{})}))
	if above := a.AboveLost(old); above != old.First {
		t.Errorf("it has every block, and gives %d", above)
	}
}
