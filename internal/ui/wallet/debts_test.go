package wallet

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

// Whoever reads that Kestrel rejected a payment takes the money to be still there, and pays again.
func TestARerunSaysThatTheMoneyOfAWrittenOffWithdrawalIsGone(t *testing.T) { // bug 3381
	m := &api.Move{Id: "1", Message: new(api.MessageID), Withdrawal: &api.Withdrawal{Stage: api.Stage_STAGE_REJECTED, Rejection: "written_off"}}
	if why, err := new(Wallet).failure(t.Context(), nil, m); err != nil || strings.Contains(why, "rejected") || !strings.Contains(why, "does not come back") {
		t.Errorf("it says %q, %v", why, err)
	}
}

func TestADebtIsShownAsOwedThoughItIsOverdue(t *testing.T) { // bug 3382
	debt := &api.Withdrawal{Stage: api.Stage_STAGE_CONFIRMED, Overdue: true, Delayed: true, Owed: new(api.Payout)}
	if got := describeStage(debt, verdict{}); !strings.HasPrefix(got, "owed ") {
		t.Errorf("it says %q", got)
	}
}
