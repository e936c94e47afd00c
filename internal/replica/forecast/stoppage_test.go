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

func TestOperatorsHearOfAnEpochThatCannotClose(t *testing.T) { // bug 2481
	hourly, pipelined := chain.Reference(), chain.ReferenceContinuous()
	oneAtATime := pipelined
	oneAtATime.PipelineTicks = 0
	for name, now := range map[string]View{
		"hourly":        {constants: hourly},
		"one at a time": {constants: oneAtATime, recordAt: 2100},
		"pipelined":     {constants: pipelined, recordAt: 2100},
		"a new game":    {constants: pipelined, earlier: &pipelined, switchBounds: map[uint64]uint64{2: 2000}},
	} {
		now.last = ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 2100, PaidAt: 2101}
		now.Open = ledger.Epoch{Number: 2, OpenedAt: 1801, Messages: 1}
		for height, stopped := range map[uint64]bool{2102: false, 4000: true} {
			now.Head.Height = height
			got, told := now.Stoppage(), now.Outlook(now.Open, 1900, 0)
			if (told.Expected == 0) != stopped || (got.Why != "") != stopped || strings.Contains(got.Why, "state") != stopped || got.NoTicks != nil {
				t.Errorf("%s, in block %d: the operator hears %+v, and the user %+v", name, height, got, told)
			}
		}
	}
}
