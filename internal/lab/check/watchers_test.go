package check

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

func TestEachThingThatAWatcherSaysIsChecked(t *testing.T) {
	for name, change := range map[string]func(*record.Watched){
		"":                  func(*record.Watched) {},
		"verdict":           func(w *record.Watched) { w.Accepted, w.Rejection = false, "overdraft" },
		"unsaved message":   func(w *record.Watched) { w.Number++ },
		"balance":           func(w *record.Watched) { w.Balance++ },
		"confirmed balance": func(w *record.Watched) { w.ConfirmedBalance = w.Balance },
		"confirmed epoch":   func(w *record.Watched) { w.ConfirmedEpoch++ },
		"alarm":             func(w *record.Watched) { w.Alarm = "a false one" },
	} {
		s := newStage(t)
		s.block(s.sign(alice, chain.Withdraw{To: key(alice), Amount: 1}))
		s.link()
		held := s.Genesis.Accounts[alice].Kestrel
		said := record.Watched{Epoch: 1, Accepted: true, Account: alice, Balance: held - 1, ConfirmedBalance: held}
		change(&said)
		s.read(1, record.Read{Watched: &said})
		if report := s.judge(); report.OK != (name == "") || report.WatcherReads != 1 {
			t.Errorf("with a wrong %q: %v", name, report)
		}
	}
}
