package validator

import (
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func FuzzADamagedFileGivesNoWrongVerdict(f *testing.F) {
	const messages = 2*sectionStatuses + 5
	f.Add(uint16(0), byte(3), uint16(0))
	f.Add(uint16(sectionSize+7), byte(3), uint16(0))
	f.Add(uint16(0), byte(0), uint16(40))
	f.Add(uint16(0), byte(0), uint16(0))
	f.Fuzz(func(t *testing.T, at uint16, flip byte, cut uint16) {
		files, statuses := verdictFiles{dir: t.TempDir()}, make([]byte, messages)
		for i := range statuses {
			statuses[i] = byte(1 + i%3)
		}
		if err := files.write(7, statuses); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(files.path(7))
		_ = os.WriteFile(files.path(8), data, 0o600)
		data[int(at)%len(data)] ^= flip
		_ = os.WriteFile(files.path(7), data[:len(data)-int(cut)%len(data)], 0o600)
		for i, want := range statuses {
			if got, err := files.read(7, uint32(i)); err == nil && got != want || err != nil && flip == 0 && cut == 0 {
				t.Fatalf("message %d has the status %d, %v; want %d", i, got, err, want)
			}
		}
		_, otherEpoch := files.read(8, 0)
		_, otherChain := verdictFiles{files.dir, chain.ID{1}}.read(7, 0)
		if otherEpoch == nil || otherChain == nil {
			t.Fatalf("the file passes for that of another epoch (%v) or chain (%v)", otherEpoch, otherChain)
		}
	})
}

func TestAValidatorExecutesForUsersOnlyWhenItsDefenceHasNothingToCompute(t *testing.T) {
	calm := view{state: new(machine.State), caughtUp: true, confirmed: 1, span: new(chain.Span), inboxes: inboxes{closed: inbox{epoch: 2}}}
	keyed := verdicts{v: &Validator{Options: Options{Secret: make([]byte, 64)}}}
	if !keyed.hasSpareCore(calm) {
		t.Error("it never does")
	}
	for work, change := range map[string]func(*view){
		"restoring":           func(w *view) { w.state = nil },
		"catching up":         func(w *view) { w.caughtUp = false },
		"hashing an epoch":    func(w *view) { w.span = nil },
		"working out a reply": func(w *view) { w.pending = 1 },
	} {
		busy := calm
		if change(&busy); keyed.hasSpareCore(busy) {
			t.Errorf("it does while %s", work)
		}
	}
}
