package watcher

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

var euros = chain.Listing{Symbol: "EUR", Decimals: 2, Issuer: alice}

func inEuros(units uint64, m chain.Move) chain.Move {
	return chain.WithSum(m, chain.Sum{Asset: euros.ID(), Units: units})
}

// tradeEuros leaves 900 in their escrow, of which a withdrawal is owed 40.
func (w *world) tradeEuros() {
	listing := chain.ListAsset{Serial: 1, Listing: euros}
	listing.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, listing.ToSign(w.ledger.ID())))}}
	w.block(alice, listing, inEuros(5000, chain.Mint{To: alice, MaxAccountFee: 100}), inEuros(900, chain.Deposit{To: alice}), selling(60))
	w.block(alice, inEuros(300, chain.Transfer{To: bob, MaxAccountFee: 100}), inEuros(40, chain.Withdraw{To: bob}), inEuros(999, chain.Withdraw{To: bob}))
}

func TestAWatcherAndAValidatorCountEachAssetApart(t *testing.T) {
	w := newWorldOf(t, guest.Kernel(), withKernel)
	e := w.executor(w.block(alice), w.start)
	w.tradeEuros()
	w.block(alice)
	w.must(w.feed(e, w.blocks[1:]...))
	for _, e := range []*executor{e, w.executor(w.block(alice), w.start)} {
		alarm := errors.Join(e.shortfall(), e.anyUnconfirmed(epoch.depositAlarm))
		if alarm != nil || len(e.assetAlarms()) > 0 || e.owed != 100 || !slices.Equal(e.held(), audit.Sums{40, 860}) || e.books[1].Escrow != 900 {
			t.Errorf("it holds %d, owes %d cents, has the books %v, and the alarms %v and %v", e.held(), e.owed, e.books, alarm, e.assetAlarms())
		}
		if cents := new(audit.Supply).Of(e.closed().end, true); cents != 40 {
			t.Errorf("a validator counts %d cents", cents)
		}
	}
}

func TestAnAssetThatIsShortRaisesItsOwnAlarmAndStopsNoDollars(t *testing.T) {
	w := newWorldOf(t, guest.Kernel(), withKernel)
	e := w.executor(w.block(alice), w.start)
	w.tradeEuros()
	robbed := w.block(alice)
	robbed.Outcome.Books[0].Escrow -= 25
	robbed.Results = robbed.Outcome.Digest()
	w.must(w.feed(e, w.blocks[1:]...))
	if alarms := e.assetAlarms(); len(alarms) != 1 || !strings.Contains(alarms[1], "25 units of asset 1") || e.shortfall() != nil {
		t.Errorf("the alarms are %v and %v", alarms, e.shortfall())
	}
}

func TestAWatcherNoticesMoneyThatChangesItsAsset(t *testing.T) {
	w := newWorldOf(t, guest.Kernel(), withKernel)
	e := w.executor(w.block(alice), w.start)
	w.tradeEuros()
	forged := w.block(alice, inEuros(7, chain.Transfer{To: bob}))
	forged.Outcome.Messages[0].To = 1 // bob's dollars
	forged.Results = forged.Outcome.Digest()
	w.must(w.feed(e, w.blocks[1:]...))
	if alarm := e.anyUnconfirmed(epoch.depositAlarm); alarm == nil || !strings.Contains(alarm.Error(), "$0.07") {
		t.Errorf("the alarm is %v", alarm)
	}
}
