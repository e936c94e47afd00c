package forecast

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAShortEscrowIsNotBlamedOnValidators(t *testing.T) {
	now := View{constants: chain.Reference(), Head: chain.Header{Height: 9000}, last: ledger.Epoch{Number: 1}, shortfall: 12_34}
	for _, e := range []ledger.Epoch{{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 2101}, {Number: 2, OpenedAt: 1801}} {
		p := now.Outlook(e, e.OpenedAt, 0)
		if !strings.Contains(p.Why, "the escrow has $12.34 too little") || strings.Contains(p.Why, "validator") || p.Expected != 0 || !p.Overdue {
			t.Errorf("epoch %d: %+v", e.Number, p)
		}
	}
}

// The reference constants give epochs of 1,800 blocks, a window of 300, and a promise of 640.
func TestStagesAndForecasts(t *testing.T) {
	open := ledger.Epoch{Number: 1, OpenedAt: 1}
	closed := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800}
	confirmed := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 2101}
	second := ledger.Epoch{Number: 2, OpenedAt: 1801}
	at := func(height uint64, inPlay ledger.Epoch, claims int, best uint64) View {
		return View{constants: chain.Reference(), Head: chain.Header{Height: height}, inPlay: inPlay, claims: claims, bestTotal: best, ticks: min(height-inPlay.ClosedAt, 400)}
	}
	short := at(1900, closed, 1, 99)
	short.constants.EpochBlocks = 10
	held := at(3600, ledger.Epoch{}, 0, 0)
	held.last = confirmed
	shortPromise := 300 + short.constants.Bounds().DisputeBound

	for _, tc := range []struct {
		now              View
		epoch            ledger.Epoch
		status           uint32
		want             string
		expected, latest uint64
	}{
		{at(5, ledger.Epoch{}, 0, 0), open, 0, "saved", 2102, 2440},
		{at(1800, closed, 0, 0), closed, 0, "saved", 2102, 2440},
		{at(1801, closed, 1, 0), closed, 0, "claimed", 2102, 2440},
		{at(1900, closed, 2, 50), closed, 0, "disputed", 2151, 2440},
		{at(1900, closed, 2, 50), second, 0, "saved", 3902, 4240},
		{short, second, 0, "saved", 2403, 1800 + 2*shortPromise},
		{at(3000, closed, 0, 0), closed, 0, "saved overdue", 0, 2440},
		{at(2010, closed, 0, 0), closed, 0, "saved", 0, 2440},
		{at(2350, closed, 1, 0), closed, 0, "claimed", 2651, 2440},
		{at(2439, closed, 2, 50), closed, 0, "disputed", 2440, 2440},
		{at(2440, closed, 2, 50), closed, 0, "disputed overdue", 0, 2440},
		{at(2440, closed, 1, 100), closed, 0, "claimed overdue", 2641, 2440},
		{at(3599, closed, 0, 0), second, 0, "saved", 0, 4240},
		{at(3600, closed, 0, 0), second, 0, "saved overdue", 0, 4240},
		{held, second, 0, "saved overdue", 0, 4241},
		{at(2200, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed", 0, 2440},
		{at(2440, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed overdue", 0, 2440},
		{at(2101, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed", 2102, 2440},
		{at(2102, ledger.Epoch{}, 0, 0), confirmed, abi.Accepted, "paid", 0, 0},
		{at(2102, ledger.Epoch{}, 0, 0), confirmed, abi.Overdraft, "rejectedoverdraft", 0, 0},
	} {
		p := tc.now.Outlook(tc.epoch, tc.epoch.OpenedAt, 0)
		if tc.status != 0 {
			p = Settled(tc.status, &api.Payout{}, &api.Payout{})
		}
		got := p.Stage.Word() + p.Rejection
		if p.Overdue && strings.HasPrefix(p.Why, "It is overdue: ") {
			got += " overdue"
		}
		if got != tc.want || p.Expected != tc.expected || p.Latest != tc.latest {
			t.Errorf("epoch %d at block %d: got %+v, want %s, %d, %d", tc.epoch.Number, tc.now.Head.Height, p, tc.want, tc.expected, tc.latest)
		}
	}
}

// Bug 604.
func TestADelayIsGivenItsTrueCauseAndEndsThePromise(t *testing.T) {
	closed, second := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800}, ledger.Epoch{Number: 2, OpenedAt: 1801}
	for _, tc := range []struct {
		name                  string
		height                uint64
		claims                int
		best, ticks, withheld uint64
		cause                 string // It is empty if the promise holds.
	}{
		{"a few ticks are lost", 1900, 1, 80, 80, 19, ""},
		{"lanes are full", 2000, 900, 10, 40, 0, ""},
		{"ticks have just stopped", 1900, 1, 70, 70, 20, "stopped the clock of epoch 1 for the last 20 blocks"},
		{"ticks stopped long ago", 9000, 1, 70, 70, 7000, "finds that probes are lost"},
		{"ticks stopped in a dispute", 9000, 2, 70, 70, 7000, "stopped the clock"},
		{"ticks stopped before any claim", 9000, 0, 0, 0, 8000, "for the last 7200 blocks"},
		{"ticks have come back", 2400, 1, 75, 75, 0, "gained only 75 in the 600 blocks"},
		{"ticks have come back to a dispute", 2400, 2, 70, 75, 0, "only 75 ticks in the 600 blocks"},
		{"nobody claims", 2400, 0, 0, 0, 0, "none seems to be running"},
		{"nobody plays", 2500, 2, 10, 690, 0, "no honest validator has kept"},
	} {
		now := View{
			constants: chain.Reference(), Head: chain.Header{Height: tc.height}, inPlay: closed, last: closed,
			claims: tc.claims, bestTotal: tc.best, ticks: tc.ticks, withheld: tc.withheld, whyWithheld: errors.New("probes are lost"),
		}
		for _, e := range []ledger.Epoch{closed, second} {
			o := now.Outlook(e, e.OpenedAt, 0)
			blamed := strings.Contains(strings.ToLower(o.Why), "no honest validator")
			if o.Delayed() != (tc.cause != "") || !strings.Contains(o.Why, tc.cause) || blamed != (tc.name == "nobody plays") {
				t.Errorf("%s, epoch %d: %+v", tc.name, e.Number, o)
			}
		}
	}
}

// Bug 603.
func TestAWithdrawalIsPaidOnlyIfItsPagePaidIt(t *testing.T) {
	for _, tc := range []struct {
		paid *api.Payout
		want string
	}{
		{&api.Payout{To: "ann", Amount: 25_00}, "paid: The money is in"},
		{&api.Payout{To: "ann", Amount: 26_00}, "paid: The recipient got $26.00"},
		{&api.Payout{To: "ann", Amount: 1}, "rejectedmispaid: The recipient got only $0.01 of the $25.00"},
		{&api.Payout{To: "ann", Units: 25_00, Asset: api.NewDenomination(chain.Listing{Symbol: "JPY"}.Denomination())}, "rejectedmispaid: The recipient got nothing"},
		{&api.Payout{To: "thief", Amount: 25_00}, "rejectedmispaid: The recipient got nothing"},
	} {
		o := Settled(abi.Accepted, tc.paid, &api.Payout{To: "ann", Amount: 25_00})
		if got := o.Stage.Word() + o.Rejection + ": " + o.Why; !strings.HasPrefix(got, tc.want) || o.Delayed() {
			t.Errorf("%v: %s", tc.paid, got)
		}
	}
}

// Bug 710.
func TestAWithdrawalYetToBeMadeIsPromisedNoTimeWhileAStateIsAwaited(t *testing.T) {
	paid := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 2101, PaidAt: 2102}
	open := ledger.Epoch{Number: 2, OpenedAt: 1801}
	for height, held := range map[uint64]bool{3000: false, 3599: false, 3600: true, 90_000: true} {
		now := View{constants: chain.Reference(), Head: chain.Header{Height: height}, last: paid, Open: open}
		o := now.Outlook(open, height+1, 0)
		if o.Delayed() != held || o.Overdue || strings.Contains(o.Why, "the state after epoch 1") != held {
			t.Errorf("at block %d: %+v", height, o)
		}
	}
}

func TestValidatorsAreNotBlamedForAPageWhileTheyMayBeUnheard(t *testing.T) { // bug 2055
	e := ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 1801}
	for withheld, cause := range map[uint64]string{0: "no validator has paid", 12: "replicas cannot be sure"} {
		now := View{constants: chain.Reference(), Head: chain.Header{Height: 1813}, last: e, withheld: withheld}
		if o := now.Outlook(e, 1, 0); !o.Delayed() || !strings.Contains(o.Why, cause) || !strings.Contains(o.Why, "pay-page 1 0") {
			t.Errorf("with %d ticks withheld: %+v", withheld, o)
		}
	}
}
