package validator

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestAClaimIsKeptUntilThoseWhoNamedItHaveMovedOn(t *testing.T) {
	outcome := func(epoch uint64) seatwire.Outcome {
		return seatwire.Outcome{Inputs: seatwire.Inputs{Inbox: chain.Inbox{Epoch: epoch}}}
	}
	cs := claims{{Outcome: outcome(1)}} // Nobody is known to have named it.
	for i, step := range []struct {
		epoch  uint64
		places []uint8
		kept   []uint64
	}{
		{2, []uint8{3}, []uint64{2, 1}},
		{3, []uint8{1, 2, 3}, []uint64{3}},
		{4, []uint8{3}, []uint64{4, 3}},
		{5, []uint8{3}, []uint64{5, 3}},
		{6, []uint8{1}, []uint64{6, 5, 3}},
		{3, []uint8{3}, []uint64{3, 6}},
		{7, []uint8{1, 2}, []uint64{7, 3}},
		{8, []uint8{2, 4, 5}, []uint64{8}},
	} {
		var news seat.News
		news.Newest = hourlyHead(chain.Standing{Stage: chain.Disputing, Closed: chain.Inbox{Epoch: step.epoch}})
		for _, at := range step.places {
			news.NamedBy = append(news.NamedBy, place.Certificate{Replicas: 5, Place: at, Generation: 1})
		}
		cs = readClaims(cs.with(outcome(step.epoch), seatwire.Winner{}).after(news).records())
		if !slices.Equal(cs.epochs(), step.kept) {
			t.Fatalf("after step %d it keeps the claims of the epochs %v, and not %v", i, cs.epochs(), step.kept)
		}
	}

	// An epoch result for the right end would beat a wrong one that was kept, and raise a false alarm.
	corrected := outcome(8)
	corrected.End = chain.StateRoot{1}
	cs = cs.with(corrected, seatwire.Winner{})
	if len(cs) != 1 || cs[0].Outcome != corrected {
		t.Errorf("after another end of the same inputs it keeps %v", cs)
	}
	for epoch := range uint64(2 * mostClaims) {
		cs = cs.with(outcome(epoch), seatwire.Winner{})
	}
	if len(cs) != mostClaims {
		t.Errorf("it keeps %d claims", len(cs))
	}
}

// No head ever shows such an epoch as pending. The claims would pile up, and each would cost every replica an inquiry once it was old.
func TestClaimsOnEpochsThatTheirOwnBlocksSettleAreNotKept(t *testing.T) {
	var cs claims
	for epoch := uint64(1); epoch < 9; epoch++ {
		inputs := seatwire.Inputs{Start: chain.StateRoot{byte(epoch)}, Inbox: chain.Inbox{Epoch: epoch}}
		var news seat.News
		news.Newest.Settlement = seatwire.Settlement{Voting: true, Confirmed: epoch, Latest: seatwire.Epoch{Inputs: inputs}}
		news.NamedBy = []place.Certificate{{Replicas: 5, Place: 1, Generation: 1}}
		if cs = cs.with(seatwire.Outcome{Inputs: inputs}, seatwire.Winner{}).after(news); len(cs) != 1 {
			t.Fatalf("it keeps the claims of the epochs %v", cs.epochs())
		}
	}
}
