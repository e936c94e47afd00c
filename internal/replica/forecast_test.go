package replica

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestAShortEscrowIsNotBlamedOnValidators(t *testing.T) {
	now := payoutForecast{constants: chain.Reference(), head: chain.Header{Height: 9000}, last: ledger.Epoch{Number: 1}, shortfall: 12_34}
	for _, e := range []ledger.Epoch{{Number: 1, OpenedAt: 1, ClosedAt: 1800, ConfirmedAt: 2101}, {Number: 2, OpenedAt: 1801}} {
		p := now.outlook(e, archive.Move{Height: e.OpenedAt}, archive.Settlement{})
		if !strings.Contains(p.why, "the escrow has $12.34 too little") || strings.Contains(p.why, "validator") || p.expected != 0 || !p.overdue {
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
	at := func(height uint64, inPlay ledger.Epoch, claims int, best uint64) payoutForecast {
		return payoutForecast{constants: chain.Reference(), head: chain.Header{Height: height}, inPlay: inPlay, claims: claims, bestTotal: best}
	}
	short := at(1900, closed, 1, 99)
	short.constants.EpochBlocks = 10
	held := at(3600, ledger.Epoch{}, 0, 0)
	held.last = confirmed
	shortPromise := 300 + short.constants.Bounds().DisputeBound

	for _, tc := range []struct {
		now              payoutForecast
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
		{at(3599, closed, 0, 0), second, 0, "saved", 4202, 4240},
		{at(3600, closed, 0, 0), second, 0, "saved overdue", 0, 4240},
		{held, second, 0, "saved overdue", 0, 4241},
		{at(2200, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed", 0, 2440},
		{at(2440, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed overdue", 0, 2440},
		{at(2101, ledger.Epoch{}, 0, 0), confirmed, 0, "confirmed", 2102, 2440},
		{at(2102, ledger.Epoch{}, 0, 0), confirmed, abi.Accepted, "paid", 0, 0},
		{at(2102, ledger.Epoch{}, 0, 0), confirmed, abi.Overdraft, "rejectedoverdraft", 0, 0},
	} {
		settled := archive.Settlement{Status: tc.status}
		if tc.status != 0 {
			settled.Height = tc.now.head.Height
		}
		p := tc.now.outlook(tc.epoch, archive.Move{Height: tc.epoch.OpenedAt}, settled)
		got := p.stage.Word() + p.rejection
		if p.overdue && strings.HasPrefix(p.why, "It is overdue: ") {
			got += " overdue"
		}
		if got != tc.want || p.expected != tc.expected || p.latest != tc.latest {
			t.Errorf("epoch %d at block %d: got %+v, want %s, %d, %d", tc.epoch.Number, tc.now.head.Height, p, tc.want, tc.expected, tc.latest)
		}
	}
}
