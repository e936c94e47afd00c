package wallet

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// payoutScene has a ledger, and a run of two rows that has not been played.
type payoutScene struct {
	*testing.T
	ledger *payingLedger
	run    payoutRun
}

func playPayouts(t *testing.T, test func(s payoutScene)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The clients' probes end.
		test(payoutScene{t, &payingLedger{height: 10}, payoutRun{orders: filepath.Join(dir, "orders"), report: filepath.Join(dir, "rows.results.csv"), rows: rowsNamed("a", "b")}})
	})
}

func (s payoutScene) pays(run payoutRun) []string {
	s.Helper()
	ids, err := run.play(s.Context(), s.ledger, soundLink)
	noError(s.T, err)
	return ids
}

// stops expects a run to send nothing, and to say why.
func (s payoutScene) stops(run payoutRun, why string) {
	s.Helper()
	before := len(s.ledger.saved)
	if _, err := run.play(s.Context(), s.ledger, soundLink); err == nil || !strings.Contains(err.Error(), why) || len(s.ledger.saved) > before {
		s.Errorf("it has paid %d rows, and ends with %v", len(s.ledger.saved)-before, err)
	}
}

func (s payoutScene) report() string {
	text, err := os.ReadFile(s.run.report)
	noError(s.T, err)
	return string(text)
}

func (s payoutScene) write(path, text string) {
	noError(s.T, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)))
}

func (run payoutRun) elsewhere() payoutRun {
	run.orders, run.report = run.orders+"2", run.report+"2"
	return run
}

func (run payoutRun) byAnotherKey() payoutRun {
	run.key, run.orders = run.key+1, run.orders+"-other"
	return run
}

func TestRowsThatWereFoundBeforeALinkWasLostAreNotPaidAgain(t *testing.T) { // bug 5021
	playPayouts(t, func(s payoutScene) {
		var names []string
		for i := range rowsPerLookup + 1 {
			names = append(names, fmt.Sprint("row-", i))
		}
		s.run.rows = rowsNamed(names...)
		s.pays(s.run.elsewhere())
		var checks atomic.Int32 // The run asks for the status once, and again for each part of the file.
		found, _ := s.run.play(s.Context(), s.ledger, func(call string, answer func()) bool {
			return (call != api.LedgerStatusProcedure || checks.Add(1) < 3) && soundLink(call, answer)
		})
		if len(found) != rowsPerLookup {
			s.Fatalf("it has found %d rows", len(found))
		}
		s.ledger.pass(fakeMemory)
		s.stops(s.run, "older than the ledger's memory")
		noError(s.T, os.Remove(s.run.report))
		s.stops(s.run, "older than the ledger's memory")
	})
}

func TestWhatEarlierReleasesStoredStillGuards(t *testing.T) { // bug 5021
	id := chain.MoveID{7}.String()
	reference := client.FirstReference(chain.KeyOf(numberedKey(0)), "a")
	// This is the hash that release 727021fe gave the row.
	outcome := `60292484a1cfc9a0141a6887eca18c3b {"result":"paid","id":"` + id + `","height":5}` + "\n"
	for name, c := range map[string]struct{ path, text string }{
		"a log":                {"orders/payouts-" + fakeChain.String() + "/5-ABC", string(reference[:])},
		"a log with a cursor":  {"orders/payouts-" + fakeChain.String() + "/5-ABC@5-4294967295-1-0", string(reference[:])},
		"an outcome alone":     {"orders/outcomes-" + fakeChain.String() + "/0000000001-ABC", outcome},
		"results with no tags": {"rows.results.csv", fmt.Sprintf("row,reference,to,amount,result,id,height,why\n2,a,%s,1.00,paid,%s,5,\n", fakePayee, id)},
	} {
		t.Run(name, func(t *testing.T) {
			playPayouts(t, func(s payoutScene) {
				s.write(filepath.Join(filepath.Dir(s.run.orders), c.path), c.text)
				s.ledger.pass(fakeMemory)
				s.stops(s.run, "may have been paid")
				if strings.Contains(c.text, id) && !strings.Contains(s.report(), id) {
					t.Errorf("the report lacks the id:\n%s", s.report())
				}
				if strings.HasPrefix(c.path, "orders") {
					w := s.run.wallet(s.ledger, soundLink)
					status, err := w.Ledger.Status(s.Context())
					noError(s.T, err)
					w.Reference = "a"
					err = w.heedPayouts(s.Context(), &job{status: status, move: chain.Withdraw{To: fakePayee, Amount: 100}})
					if _, stopped := errors.AsType[*RepeatError](err); !stopped {
						t.Errorf("a withdrawal with the row's reference gets %v", err)
					}
				}
			})
		})
	}
}

func TestAReportKeepsTheIDOfARowThatIsChangedOrTakenOut(t *testing.T) { // bug 5023
	playPayouts(t, func(s payoutScene) {
		ids := s.pays(s.run)
		changed := s.run
		changed.rows = rowsNamed("a")
		changed.rows[0].Amount++
		s.stops(changed, "it has been changed")
		for i, name := range []string{"a", "b"} {
			if line := fmt.Sprintf("\n,%s,%s,1.00,saved,%s,", name, fakePayee, ids[i]); !strings.Contains(s.report(), line) {
				t.Errorf("the report lacks %q:\n%s", line, s.report())
			}
		}
		s.stops(s.run.byAnotherKey(), "by another key")
		if s.pays(s.run); strings.Count(s.report(), "\n") != 3 {
			t.Errorf("with the rows put back, the report is:\n%s", s.report())
		}
	})
}

func TestAReportShowsBothPaymentsOfARowThatWasForgottenAndPaidElsewhere(t *testing.T) {
	playPayouts(t, func(s payoutScene) {
		first := s.pays(s.run)
		s.ledger.pass(fakeMemory)
		second := s.pays(s.run.elsewhere()) // A machine that stored nothing cannot know.
		s.pays(s.run)
		for _, id := range append(first, second...) {
			if !strings.Contains(s.report(), id) {
				t.Errorf("the report lacks %s:\n%s", id, s.report())
			}
		}
	})
}

func TestAReportWithAnIDThatCannotBeReadIsNotOverwritten(t *testing.T) { // bug 5023
	for _, harm := range [][2]string{{"reference", "invoice"}, {",a,", `,a",`}} {
		playPayouts(t, func(s payoutScene) {
			s.pays(s.run)
			harmed := strings.Replace(s.report(), harm[0], harm[1], 1)
			s.write(s.run.report, harmed)
			other := s.run.byAnotherKey()
			other.rows = other.rows[:1]
			if s.stops(other, "cannot be read"); s.report() != harmed {
				t.Errorf("the report has become:\n%s", s.report())
			}
		})
	}
}

func TestAnIDOutsideItsColumnIsNotPassedOver(t *testing.T) { // bug 5441
	for name, harm := range map[string]*strings.Replacer{
		"semicolons":        strings.NewReplacer(",", ";"),
		"and a comma":       strings.NewReplacer(",", ";", ".", ","),
		"a split amount":    strings.NewReplacer(".", ","),
		"a cell too few":    strings.NewReplacer("2,a,", "a,"),
		"a shortened name":  strings.NewReplacer(fakePayee.String(), "kes1..."),
		"beyond the header": strings.NewReplacer(",saved,", ",saved,,,,,,,,"),
	} {
		t.Run(name, func(t *testing.T) {
			playPayouts(t, func(s payoutScene) {
				s.pays(s.run)
				whole, lines := s.report(), strings.SplitAfter(s.report(), "\n")
				harmed := lines[0] + harm.Replace(lines[1]) + lines[2]
				s.write(s.run.report, harmed)
				other := s.run.byAnotherKey()
				other.rows = other.rows[:1]
				if s.stops(other, "cannot be read"); s.report() != harmed {
					t.Errorf("the report has become:\n%s", s.report())
				}
				if s.pays(s.run); s.report() != strings.ReplaceAll(whole, ",saved,", ",paid,") { // The key that has the id in its record mends the line.
					t.Errorf("the report has become:\n%s", s.report())
				}
			})
		})
	}
	playPayouts(t, func(s payoutScene) { // An address may be written in capitals.
		s.pays(s.run)
		s.write(s.run.report, strings.ReplaceAll(s.report(), fakePayee.String(), strings.ToUpper(fakePayee.String())))
		s.stops(s.run.byAnotherKey(), "by another key")
	})
}

func TestARecordThatFailsAfterTheRowsAreSentLeavesEveryIDInTheReport(t *testing.T) { // bug 3101
	playPayouts(t, func(s payoutScene) {
		earlier := s.pays(s.run)
		s.run.rows = rowsNamed("a", "b", "c")
		lock := filepath.Join(s.run.orders, payoutsLock)
		ids, err := s.run.play(s.Context(), s.ledger, func(call string, answer func()) bool {
			if call == api.LedgerSubmitBatchProcedure { // A link to itself cannot be opened, so the record takes nothing more.
				if err := errors.Join(os.Remove(lock), os.Symlink(lock, lock)); err != nil {
					t.Error(err)
				}
			}
			return soundLink(call, answer)
		})
		if err == nil || !strings.Contains(err.Error(), "recording the results") || len(ids) != 3 {
			s.Fatalf("it prints %d ids, and ends with %v", len(ids), err)
		}
		for _, id := range append(earlier, ids...) {
			if !strings.Contains(s.report(), id) {
				t.Errorf("the report lacks %s:\n%s", id, s.report())
			}
		}
		noError(s.T, os.Remove(lock))
		if s.pays(s.run); len(s.ledger.saved) != 3 {
			t.Errorf("%d rows are paid", len(s.ledger.saved))
		}
	})
}

func TestAnyKeyFinishesAReportThatARunWasKilledIn(t *testing.T) { // bug 5022
	playPayouts(t, func(s payoutScene) {
		s.pays(s.run)
		whole := s.report()
		out, err := OpenReport(s.run.report)
		noError(s.T, err)
		draft := out.drafts(s.run.orders)[0]
		// The run may stop anywhere in the draft, and then anywhere in the report.
		for cut := 0; cut < len(whole); cut += 23 {
			for _, left := range [][2]string{{whole[:cut], whole}, {whole, whole[:cut]}, {whole, whole[:cut] + "\x00\x00"}} {
				s.write(draft, left[0])
				s.write(s.run.report, left[1])
				if s.stops(s.run.byAnotherKey(), "by another key"); s.report() != whole || exists(draft) {
					t.Fatalf("after a cut at %d the report is:\n%s", cut, s.report())
				}
			}
		}
	})
}

func TestALinkInPlaceOfADraftIsNotFollowed(t *testing.T) {
	playPayouts(t, func(s payoutScene) {
		out, err := OpenReport(s.run.report)
		noError(s.T, err)
		s.write(s.run.report+".key", "secret")
		noError(s.T, os.Symlink(s.run.report+".key", out.drafts(s.run.orders)[0]))
		if s.stops(s.run, "is no draft"); s.report() != "" {
			t.Errorf("the report holds %q", s.report())
		}
	})
}

// So they keep their owner, their ACL and their links (bugs 2680, 2732 and 2822).
func TestNewResultsAreTheSameFileAsTheEarlierOnes(t *testing.T) {
	playPayouts(t, func(s payoutScene) {
		file := s.run.report + ".target"
		noError(s.T, errors.Join(os.WriteFile(file, []byte(strings.Repeat("earlier and longer\n", 100)), 0o640), os.Symlink(file, s.run.report)))
		before, err := os.Stat(file)
		noError(s.T, err)
		s.pays(s.run)
		after, err := os.Stat(file)
		noError(s.T, err)
		if text, _ := os.ReadFile(file); strings.Count(string(text), "\n") != 3 || !os.SameFile(before, after) || after.Mode() != before.Mode() {
			t.Errorf("it holds %q, and has the mode %v", text, after.Mode())
		}
	})
}

// The restore comes as the run asks for the last row's verdict, and loses only that row.
func TestARunThatMeetsARestoreKeepsTheIDsOfTheRowsThatSurvive(t *testing.T) { // bug 5320
	for _, linkHolds := range []bool{true, false} {
		playPayouts(t, func(s payoutScene) {
			s.pays(s.run)
			s.run.rows = rowsNamed("a", "b", "c")
			sent, told := false, false
			w := s.run.wallet(s.ledger, func(call string, answer func()) bool {
				if told && !linkHolds {
					return false
				}
				answer()
				if told = told || sent && call == api.LedgerHistoryProcedure; call == api.LedgerSubmitBatchProcedure {
					sent = true
					s.ledger.restore(s.ledger.height - 1)
				}
				return true
			})
			down := linkedLedger{link: func(string, func()) bool { return false }}
			w.Watchers = []*client.Watcher{client.DialWatcher("w", client.WithHTTPClient(&http.Client{Transport: down}))}
			out, err := OpenReport(s.run.report)
			noError(s.T, err)
			if err := w.Payout(s.Context(), s.run.rows, out, false); !errors.Is(err, client.ErrRestored) {
				t.Fatalf("it ends with %v", err)
			}
			// Without an answer, any of the three may have survived.
			want := map[bool][]string{true: {"paid,ID", "paid,ID", "unknown,"}, false: {"unknown,ID", "unknown,ID", "unknown,ID"}}[linkHolds]
			for i, line := range strings.Split(anID.ReplaceAllString(s.report(), "ID"), "\n")[1:4] {
				if !strings.Contains(line, ",1.00,"+want[i]+",") {
					t.Errorf("a line is %s, and not %s", line, want[i])
				}
			}
		})
	}
}
