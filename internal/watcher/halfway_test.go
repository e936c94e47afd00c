package watcher

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// Alice starts with 100. Each guest has one slip, which her first message meets (bug 831).
func TestNoVerdictHidesWhatAGuestDidHalfWay(t *testing.T) {
	const move, credit = "*from -= amount, *to += amount;", "balances[m->to] += m->amount;"
	const stops = "*from -= amount, fault();"
	withdrawal, transfer := chain.Withdraw{To: bob, Amount: 30}, chain.Transfer{To: bob, Amount: 30}
	for name, c := range map[string]struct {
		old, slip string
		move      chain.Move
		holds     uint64
		lost      bool
		alarm     string
	}{
		"it stops between a withdrawal's debit and its record": {move, stops, withdrawal, 70, true, "of $0.30, was taken from its sender"},
		"it stops between a transfer's debit and its credit":   {move, stops, transfer, 70, true, "of $0.30, was taken from its sender"},
		"it stops in a call that has moved money":              {move, stops, guesttest.Lock.Call(30, 0), 70, true, ""},
		"it stops between a deposit's record and its credit":   {credit, "fault();", chain.Deposit{To: alice, Amount: 30}, 100, true, "will not be refunded"},
		"it debits a withdrawal that it rejects":               {move, "return *from -= amount, INVALID;", withdrawal, 70, true, "was taken from its sender"},
		"it charges for a rejection":                           {move, "return *from -= 1, INVALID;", withdrawal, 99, true, ""},
		"it stops in the middle of a record (bug 1365)":        {", r->to = m->to,", ", fault(),", withdrawal, 70, true, "of $0.30, was taken from its sender"},
		"it records less than it debits":                       {"r->amount = m->amount;", "r->amount = 1;", withdrawal, 70, true, "was taken from its sender"},
		"its record belies its verdict":                        {"<< 8 | status", "<< 8 | OVERDRAFT", withdrawal, 70, true, "was taken from its sender"},
		"it stops before the debit":                            {move, "fault();", withdrawal, 100, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, c.old, c.slip))
			e := w.executor(w.block(alice), w.start)
			w.must(w.feed(e, w.block(alice, c.move)))
			verdict, err := watcher{process: new(process)}.verdict(t.Context(), view{kestrel: e.kestrel}, &api.MessageID{Epoch: 1})
			w.must(err)
			if e.balances.of(0) != c.holds || verdict.Accepted || verdict.Lost != c.lost || strings.Contains(verdict.Why, "No money moved") == c.lost {
				t.Errorf("she holds %d, and is told %v", e.balances.of(0), verdict)
			}
			var alarm string
			if err := e.closed().depositAlarm(); err != nil {
				alarm = err.Error()
			}
			if !strings.Contains(alarm, c.alarm) || len(e.closed().mishandled) != min(len(c.alarm), 1) {
				t.Errorf("the alarm is %q", alarm)
			}
		})
	}
}
