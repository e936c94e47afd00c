package wallet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// Two keys, with two machines each, run files that share rows and reports. Runs lose their links, are interrupted, are killed, and
// are held while others go on. The ledger is restored, and forgets. The model knows what was paid, and who has been told of it:
//
//   - No run pays a row again whose payment its machine has sent or printed, with either key, or its report has ever shown.
//   - A report never loses the id of a payment that stands, and the record's files never change.
//   - A run that succeeds has every row's payment in its report.
//   - A run with no fault succeeds, unless one of its rows has a try that is forgotten, or that is another machine's.
func TestPayoutsAgainstAModelOfWhatWasPaid(t *testing.T) { // bugs 3015, 5021, 5022 and 5023
	seeds := uint64(200)
	if testing.Short() {
		seeds = 40
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				m := &payoutModel{
					t: t, dir: dir, random: rand.New(rand.NewPCG(seed, 0)), ledger: &payingLedger{height: 10}, end: make(chan struct{}),
					told: map[string]map[string]bool{}, sent: map[string]map[string]bool{}, tried: map[string][]modelTry{}, record: map[string]string{},
					sentFrom: map[string]string{},
				}
				defer m.finish()
				for range 40 {
					m.step()
					m.checkFiles()
				}
			})
		})
	}
}

type payoutModel struct {
	t      *testing.T
	dir    string
	random *rand.Rand
	ledger *payingLedger
	end    chan struct{} // The runs that were killed wait for it.
	runs   sync.WaitGroup
	held   []*modelRun
	names  int // The files are drawn from the newest few.
	ages   int // It counts the times that the ledger has forgotten everything.

	told     map[string]map[string]bool // the ids that each machine and each report has had
	sent     map[string]map[string]bool // the machines that have had each reference saved
	sentFrom map[string]string          // the home of the run that has had each id saved
	tried    map[string][]modelTry      // the runs that have had each name
	record   map[string]string          // what each of the record's files held
}

type modelTry struct {
	orders string
	age    int
}

type modelRun struct {
	payoutRun
	names  []string
	knew   map[string]bool // the ids that its machine and its report had had when it began
	resume chan struct{}
}

func (m *payoutModel) finish() {
	close(m.end)
	m.runs.Wait()
	time.Sleep(time.Minute) // The clients' probes end.
}

func (m *payoutModel) step() {
	switch n := m.random.IntN(20); {
	case n < 4 && len(m.held) > 0:
		m.resumeOne()
	case n == 4:
		height := m.ledger.height - min(m.ledger.height-1, m.random.Uint64N(8))
		m.t.Log("the ledger is restored to block", height)
		m.ledger.restore(height)
	case n == 5 || n == 6:
		// A real ledger refuses an order that was signed so long ago, and this one does not.
		for len(m.held) > 0 {
			m.resumeOne()
		}
		m.t.Log("the ledger forgets")
		m.ledger.pass(fakeMemory + 400)
		m.ages++
	case n < 10:
		m.names++
	default:
		m.start()
	}
	m.ledger.pass(1)
}

func (m *payoutModel) resumeOne() {
	at := m.random.IntN(len(m.held))
	run := m.held[at]
	m.held = slices.Delete(m.held, at, at+1)
	m.t.Log("a run goes on:", run.orders)
	close(run.resume)
	synctest.Wait()
	m.checkFiles()
}

func (m *payoutModel) draw() *modelRun {
	key, machine := m.random.IntN(3)/2, m.random.IntN(2)
	orders := func(key int) string { return filepath.Join(m.dir, fmt.Sprintf("key%d-machine%d", key, machine)) }
	var names []string
	for range 1 + m.random.IntN(3) {
		names = append(names, fmt.Sprint("row-", m.names+m.random.IntN(4)))
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	run := &modelRun{names: names, knew: map[string]bool{}, resume: make(chan struct{}), payoutRun: payoutRun{
		key: key, rows: rowsNamed(names...),
		orders: orders(key), payers: filepath.Join(m.dir, fmt.Sprint("home", machine)),
		report: filepath.Join(m.dir, fmt.Sprintf("report%d.csv", m.random.IntN(3)/2)),
	}}
	for _, source := range []string{orders(0), orders(1), run.report} {
		for id := range m.told[source] {
			run.knew[id] = true
		}
	}
	return run
}

func (m *payoutModel) start() {
	run := m.draw()
	faults := []string{"none", "none", "cut", "interrupted", "killed", "held", "held and cut"}
	fault, at, answered := faults[m.random.IntN(len(faults))], 1+m.random.IntN(12), m.random.IntN(2) == 0
	m.t.Logf("%s runs %v into %s; at call %d: %s", run.orders, run.names, run.report, at, fault)
	mustSucceed, restores := fault == "none", len(m.ledger.restores)
	for _, row := range run.rows {
		mine := modelTry{run.orders, m.ages}
		mustSucceed = mustSucceed && !slices.ContainsFunc(m.tried[row.Reference], func(t modelTry) bool { return t != mine })
		m.tried[row.Reference] = append(m.tried[row.Reference], mine)
	}
	ctx, interrupt := context.WithCancel(m.t.Context())
	calls, dead, ended := 0, false, false
	link := func(_ string, answer func()) bool {
		if calls++; dead {
			return false
		} else if calls != at || fault == "none" {
			m.watch(run, answer)
			return true
		} else if answered {
			m.watch(run, answer)
		}
		dead = fault != "held"
		switch fault {
		case "interrupted":
			interrupt()
		case "killed":
			<-m.end
		case "held", "held and cut":
			m.held = append(m.held, run)
			select {
			case <-run.resume:
			case <-m.end:
				dead = true
			}
		}
		if !dead && !answered {
			m.watch(run, answer)
		}
		return !dead
	}
	m.runs.Go(func() {
		defer interrupt()
		ids, err := run.play(ctx, m.ledger, link)
		select {
		case <-m.end:
			return
		default:
		}
		m.t.Log("it ends with", err)
		m.tell(run.orders, ids...)
		if ended = true; err != nil && mustSucceed {
			m.t.Errorf("nothing stood in the way of a run that ended with %v", err)
		} else if err == nil && restores == len(m.ledger.restores) {
			m.checkSuccess(run)
		}
	})
	if synctest.Wait(); fault == "none" && !ended {
		m.t.Fatal("a run waits, though it has no fault")
	}
}

func (m *payoutModel) tell(source string, ids ...string) {
	if m.told[source] == nil {
		m.told[source] = map[string]bool{}
	}
	for _, id := range ids {
		m.told[source][id] = true
	}
}

// watch has the ledger answer a call, and checks what that has paid.
func (m *payoutModel) watch(run *modelRun, answer func()) {
	earlier := slices.Clone(m.ledger.saved)
	answer()
	for _, s := range m.ledger.saved[len(earlier):] {
		row := run.rows[slices.IndexFunc(run.rows, func(row sheet.Row) bool { return s.isFor(row) })]
		for _, e := range earlier {
			if e.isFor(row) && (run.knew[e.id] || m.sentFrom[e.id] == run.payers) {
				m.t.Errorf("%s pays %s again, though it knew of %s", run.orders, row.Reference, e.id)
			}
		}
		m.sentFrom[s.id] = run.payers
		reference := s.entry.Reference.String()
		if m.sent[reference] == nil {
			m.sent[reference] = map[string]bool{}
		}
		m.sent[reference][run.orders] = true
		for orders := range m.sent[reference] { // A machine whose own try was lost must reckon with another's.
			m.tell(orders, s.id)
		}
	}
}

func (s savedRow) isFor(row sheet.Row) bool {
	return s.entry.Reference == client.FirstReference(s.entry.Sender, row.Reference)
}

func (m *payoutModel) checkSuccess(run *modelRun) {
	report, _ := os.ReadFile(run.report)
	for _, row := range run.rows {
		shown := slices.ContainsFunc(m.ledger.remembered(), func(s savedRow) bool {
			start := fmt.Sprintf("\n%d,%s,%s,1.00,", row.Line, row.Reference, row.To)
			return s.isFor(row) && s.entry.Sender == chain.KeyOf(numberedKey(run.key)) &&
				(strings.Contains(string(report), start+"paid,"+s.id) || strings.Contains(string(report), start+"saved,"+s.id))
		})
		if !shown {
			m.t.Errorf("%s succeeded, and its report lacks the payment of %s:\n%s", run.orders, row.Reference, report)
		}
	}
}

func (m *payoutModel) checkFiles() {
	reports, _ := filepath.Glob(filepath.Join(m.dir, "*.csv"))
	for _, path := range reports {
		report, err := os.ReadFile(path)
		noError(m.t, err)
		for _, s := range m.ledger.saved {
			if strings.Contains(string(report), ","+s.id+",") {
				m.tell(path, s.id)
			} else if m.told[path][s.id] {
				m.t.Errorf("%s has lost %s:\n%s", path, s.id, report)
			}
		}
	}
	files, _ := filepath.Glob(filepath.Join(m.dir, "key*", "outcomes-*", "*"))
	for path := range m.record {
		files = append(files, path)
	}
	for _, path := range files {
		text, err := os.ReadFile(path)
		noError(m.t, err)
		if was, seen := m.record[path]; seen && was != string(text) {
			m.t.Errorf("%s has changed", path)
		}
		m.record[path] = string(text)
	}
	if m.t.Failed() {
		m.t.FailNow()
	}
}
