package leader

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// acrossSwitch is the answer to a move that waits in the pool until the pending terms are in force.
func (h held) acrossSwitch(sender chain.Key, m chain.Move) chain.Reason {
	users := pool.New[int]()
	if reason := users.Add(h.Ledger, chain.Entry{Sender: sender, Expiry: h.Height() + h.Constants().MoveLifetime, Move: m}, 0); reason != chain.OK || !h.enacts() {
		h.t.Fatalf("the pool answers %v, and amendments stand at %+v", reason, h.Amended())
	}
	_, answers := users.Build(h.Ledger, 0, func(*ledger.Draft) {})
	if len(answers) != 1 {
		h.t.Fatalf("the answers are %+v", answers)
	}
	return answers[0].Receipt.Reason
}

func TestNoQueuedDataReachesAGuestThatTakesNone(t *testing.T) { // bug 2620
	c := newHeld(t, guest.ELF()).Constants()
	c.Rules = chain.ProgressRules
	h := newHeldOf(t, c, guest.ELF())
	h.announce(swap(t), func(t *chain.Terms) { t.NoData = true })
	if got := h.acrossSwitch(replicatest.Account(2), chain.Call{Allowance: 256, Data: "data"}); got != chain.NotEnabled {
		t.Errorf("the call is answered %s", got.String())
	}
}

func TestNoQueuedUnstakeDisarmsASeat(t *testing.T) { // bug 2620
	h := newHeld(t, guest.ELF())
	owner := replicatest.Account(replicatest.Seated)
	seat, _ := h.Seat(owner)
	lower := h.announce(nil, func(t *chain.Terms) { t.Constants.Bond /= 2 })
	if got := h.acrossSwitch(owner, chain.Unstake{Amount: seat.Free - lower.Constants.Bond}); got != chain.Locked {
		t.Errorf("the unstake is answered %s", got.String())
	}
}
