package rates_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestWhileADrainSlowsTrafficItIsNamedTheRateGetsInAndFreeWithdrawalsGetTheirShare(t *testing.T) { // bug 3782
	m := newMarket(t, func(c *chain.Constants) {
		*c = chain.Continuous.Base()
		c.UnbondBlocks, c.ReservedWithdrawals, c.MoveLifetime = 1, 8, 1000
		*c = chain.Continuous.Fill(*c)
	})
	terms := *m.Terms()
	terms.Follows, terms.Image, terms.Constants.Seats = m.Amended().InForce, nil, terms.Constants.Seats+1
	amend := chain.Amend{Serial: 1, Terms: terms.Encode()}
	amend.Approvals = []chain.Approval{{Key: chain.KeyOf(authority), Signature: chain.Signature(ed25519.Sign(authority, amend.ToSign(m.ID())))}}
	m.send(amend, 0, false)
	m.commit()
	transfer := chain.Transfer{To: key(0), Amount: 1}
	for range 12 { // Nobody votes.
		m.send(transfer, 0, false)
		if m.commit(); m.limit() != nil {
			t.Fatalf("though nobody waits, users are told %v", m.limit())
		}
	}
	for crowd := m.RoomForTransfers() + 20_000; crowd > 0; {
		sent := min(crowd, 20_000)
		for crowd -= sent; sent > 0; sent-- {
			m.send(transfer, 3, false)
		}
		m.commit()
	}
	for range 20_000 {
		m.send(transfer, 3, false)
	}
	for range accounts {
		m.send(withdrawal, 0, true)
	}
	if free := m.commit(); free != accounts {
		t.Errorf("a block with room for 5,000 took %d free withdrawals", free)
	}
	limit, going := m.limit(), m.going()
	if limit.GetName() != "amendment" || limit.Until.GetHeight() <= m.Height() || !strings.Contains(limit.Why, "highest bids") {
		t.Errorf("users are told %v", limit)
	}
	if m.send(transfer, max(going.Slot, going.TransferSlot), true); m.commit() != 1 || going.Slot != 4 {
		t.Errorf("the rates %+v were not enough, or are more than the others' bid calls for", going)
	}
	for range 10 + 8 {
		m.commit()
	}
	if m.limit() != nil || !m.ChangesGame(m.OpenEpoch()) {
		t.Errorf("once nobody waits, users are told %v", m.limit())
	}
}
