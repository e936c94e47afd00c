package forecast

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestOperatorsHearOfAStoppageJustWhenUsersDo(t *testing.T) { // bug 2342
	closed, noBeacon := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800}, errors.New("no beacon")
	confirmed := closed
	confirmed.ConfirmedAt = 2000
	for _, row := range []struct {
		View
		why     string
		noTicks error
	}{
		{View{inPlay: closed, unpaid: closed, claims: 1, bestTotal: 250}, "", nil},
		{View{inPlay: closed, unpaid: closed, claims: 1, bestTotal: 250, whyWithheld: noBeacon}, "", noBeacon},
		{View{inPlay: closed, unpaid: closed, claims: 1, withheld: 20}, "stopped the clock", errUnheard},
		{View{inPlay: closed, unpaid: closed, claims: 1, withheld: 20, whyWithheld: noBeacon}, "no beacon", noBeacon},
		{View{inPlay: closed, unpaid: closed}, "No validator has claimed", nil},
		{View{unpaid: confirmed}, "not all of its pages", nil},
		{View{unpaid: confirmed, shortfall: 1}, "too little", nil},
	} {
		row.constants, row.Head.Height = chain.Reference(), 2060
		got, told := row.Stoppage(), row.Outlook(row.unpaid, 1, 0)
		if !strings.Contains(got.Why, row.why) || !errors.Is(got.NoTicks, row.noTicks) || (got.Why == "") != (told.Expected > 0) {
			t.Errorf("for %q the operator hears %+v, and the user %+v", row.why, got, told)
		}
	}
}

func TestNoTimeIsPromisedWhileTheDisksRefuseEveryWithdrawal(t *testing.T) { // bug 2344
	for _, full := range []bool{false, true} {
		now := View{constants: chain.Reference(), Open: ledger.Epoch{Number: 1, OpenedAt: 1}, disksFull: full}
		if o := now.OfNewWithdrawal(); o.Delayed() != full || strings.Contains(o.Why, "disks") != full || (now.Stoppage().Why == o.Why) != full {
			t.Errorf("with full disks %t, the user hears %+v, and the operator %+v", full, o, now.Stoppage())
		}
	}
}
