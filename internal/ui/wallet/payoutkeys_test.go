package wallet

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestASecondKeyOfOneUserDoesNotPayAFileAgainWithoutItsResults(t *testing.T) { // bug 3015
	for name, then := range map[string]func(s payoutScene){
		"at once":                     func(payoutScene) {},
		"once the ledger forgets":     func(s payoutScene) { s.ledger.pass(fakeMemory) },
		"once the orders are deleted": func(s payoutScene) { noError(s.T, os.RemoveAll(s.run.orders)) },
	} {
		t.Run(name, func(t *testing.T) {
			playPayouts(t, func(s payoutScene) {
				s.run.payers = filepath.Join(filepath.Dir(s.run.orders), "home")
				s.pays(s.run)
				then(s)
				second := s.run.elsewhere().byAnotherKey()
				s.stops(second, "--ignore-key")
				// The same references are no sign of a payment of another sum.
				second.rows = rowsNamed("a")
				second.rows[0].Amount++
				s.pays(second)
			})
		})
	}
}

func TestASecondKeyIsStoppedByAPaymentThatTheFirstKeysRecordLacks(t *testing.T) { // bug 5440
	for name, pay := range map[string]func(s payoutScene, second *payoutRun){
		"the second key has taken the place of the first": func(s payoutScene, second *payoutRun) {
			s.pays(s.run)
			noError(s.T, os.Rename(s.run.orders, s.run.orders+"-retired"))
			second.orders = s.run.orders
		},
		"it was made on another machine": func(s payoutScene, _ *payoutRun) {
			s.run.orders, s.run.payers = s.run.orders+"-far", ""
			s.pays(s.run)
		},
		"a command with a reference made it, and the ledger has forgotten": func(s payoutScene, _ *payoutRun) {
			s.orders(s.run, "a")
			s.ledger.pass(2 * fakeMemory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playPayouts(t, func(s payoutScene) {
				s.run.payers = filepath.Join(filepath.Dir(s.run.orders), "home")
				earlier, second := s.run, s.run.elsewhere().byAnotherKey()
				earlier.rows = rowsNamed("earlier")
				s.pays(earlier)
				pay(s, &second)
				s.stops(second, "--ignore-key")
				second.rows = rowsNamed("a")
				second.rows[0].Amount++
				s.pays(second)
			})
		})
	}
}

func TestTheLedgerIsAskedOnceAboutAKeyThatHasUsedManyDirectories(t *testing.T) { // bug 5520
	playPayouts(t, func(s payoutScene) {
		s.run.payers = filepath.Join(filepath.Dir(s.run.orders), "home")
		job := func(name string) payoutRun {
			run := s.run
			run.orders, run.report, run.rows = run.orders+name, run.report+name, rowsNamed(name)
			return run
		}
		lookups := func(name string) int32 {
			var count atomic.Int32
			_, err := job(name).byAnotherKey().play(s.Context(), s.ledger, func(call string, answer func()) bool {
				if call == api.LedgerLookupProcedure {
					count.Add(1)
				}
				return soundLink(call, answer)
			})
			noError(s.T, err)
			return count.Load()
		}
		s.pays(job("first"))
		few, kept := lookups("x"), []string{"c", "d", "e"}
		for _, name := range kept {
			s.pays(job(name))
			s.orders(job(name), "ordered-"+name)
			s.pays(job("gone-" + name))
			noError(s.T, os.RemoveAll(job("gone-"+name).orders))
		}
		if many := lookups("y"); many != few {
			t.Errorf("it makes %d lookups, and made %d while the other key had one directory", many, few)
		}
		s.stops(job("gone-c").elsewhere().byAnotherKey(), "has paid it")

		// Each directory still guards what the ledger has forgotten.
		s.ledger.pass(2 * fakeMemory)
		for _, name := range kept {
			s.stops(job(name).elsewhere().byAnotherKey(), "longer ago")
			s.stops(job("ordered-"+name).byAnotherKey(), "longer ago")
		}
	})
}

// orders stores what a withdrawal with a reference would.
func (s payoutScene) orders(run payoutRun, reference string) {
	w := run.wallet(s.ledger, soundLink)
	w.Reference = reference
	status, err := w.Ledger.Status(s.Context())
	noError(s.T, err)
	order, err := w.Ledger.Prepare(s.Context(), w.Key(), chain.Withdraw{To: fakePayee, Amount: 100})
	noError(s.T, err)
	order.Reference = client.FirstReference(w.Key(), reference)
	file, err := w.keep(&job{status: status}, order)
	noError(s.T, err)
	file.release()
}

func TestASecondKeyPaysWhatARestoreHasLost(t *testing.T) {
	playPayouts(t, func(s payoutScene) {
		s.run.payers = filepath.Join(filepath.Dir(s.run.orders), "home")
		s.pays(s.run)
		s.ledger.restore(5)
		if s.pays(s.run.elsewhere().byAnotherKey()); len(s.ledger.saved) != 2 {
			t.Errorf("%d rows are paid", len(s.ledger.saved))
		}
	})
}

func TestASecondKeyThatSharesNothingDoesNotPayAFileAgain(t *testing.T) {
	bug := known.Bug(t, 3015)
	playPayouts(t, func(s payoutScene) {
		s.pays(s.run)
		if _, err := s.run.elsewhere().byAnotherKey().play(s.Context(), s.ledger, soundLink); err == nil {
			bug.Errorf("%d payments were made for two rows", len(s.ledger.saved))
		}
	})
}

// The first of each pair is paid, and the second looks the same.
var lookAlikes = [][2]string{
	{"A-1041", "\u0410-1041"}, {"\u0410-1041", "A-1041"}, {"\u0391\u0392-7", "\u0410\u0412-7"}, {"inv-7", "inv\u20117"}, {"INV 7", "\uff29\uff2e\uff36  7"},
}

func TestARowThatLooksLikeAPaidOneIsNotPaid(t *testing.T) { // bug 3013
	for _, pair := range lookAlikes {
		playPayouts(t, func(s payoutScene) {
			s.run.rows = rowsNamed(pair[0])
			s.pays(s.run)
			for _, rows := range [][]string{{pair[1]}, pair[:], {pair[1]}} {
				s.run.rows = rowsNamed(rows...)
				s.stops(s.run, "only looks like")
			}
			s.run.rows = rowsNamed(pair[0], pair[1]+"1")
			s.pays(s.run)
		})
	}
	playPayouts(t, func(s payoutScene) { // An earlier release took such a name.
		s.pays(s.run)
		s.write(s.run.report, strings.Replace(s.report(), ",a,", ",rent\u200e,", 1))
		s.run.rows = rowsNamed("rent")
		s.stops(s.run, "only looks like")
	})
}

func TestARowThatLooksLikeAPaidOneIsNotPaidWithoutTheResults(t *testing.T) {
	bug := known.Bug(t, 3013)
	playPayouts(t, func(s payoutScene) {
		s.run.rows = rowsNamed(lookAlikes[0][0])
		s.pays(s.run)
		again := s.run.elsewhere()
		again.rows = rowsNamed(lookAlikes[0][1])
		if _, err := again.play(s.Context(), s.ledger, soundLink); err == nil {
			bug.Errorf("%d payments were made for one row", len(s.ledger.saved))
		}
	})
}
