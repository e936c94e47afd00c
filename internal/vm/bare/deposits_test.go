package bare_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

// A guest that leaves out one deposit's record has the next deposit both credited and refunded (bug 760).
func TestTheTrialRefusesAGuestThatMishandlesAnUnusualDeposit(t *testing.T) {
	const handle = "status = deposit(m, deposits++);"
	for name, c := range map[string]struct{ code, want string }{
		"it is sound":                    {handle, ""},
		"it skips a small one's record":  {"status = m->amount < 100 ? (deposits++, INVALID) : deposit(m, deposits++);", ""},
		"it does not count a small one":  {"status = m->amount < 100 ? INVALID : deposit(m, deposits++);", "before it had written the record"},
		"it does not count a large one":  {"status = m->amount >> 32 ? INVALID : deposit(m, deposits++);", "before it had written the record"},
		"it keeps a small one":           {"status = m->amount < 100 ? (write(deposits++, m, ACCEPTED), ACCEPTED) : deposit(m, deposits++);", "gained 0 cents"},
		"it takes a fee of a large one":  {"status = deposit(m, deposits++), balances[m->to] -= m->amount >> 32;", "gained"},
		"it counts a transfer among all": {handle + " else if (m->kind == TRANSFER && (deposits++, 0)) status = INVALID;", "before it had written the record"},
	} {
		t.Run(name, func(t *testing.T) {
			err := bare.TryGuest(guesttest.FaultyWith(t, abi.RefundContract, handle, c.code))
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}
