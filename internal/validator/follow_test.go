package validator

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

func TestAStateThatIsNotTheConfirmedOneIsNeitherUsedNorKept(t *testing.T) {
	h, _ := smallHistory(t)
	own := newState(h.End())
	own.inbox.Epoch = 1
	page := chain.NameOf(chain.PayPage{Epoch: 1})
	for root, sound := range map[chain.StateRoot]bool{own.Root(): true, {1}: false} {
		paying := chain.Standing{Stage: chain.Paying, Closed: chain.Inbox{Epoch: 1}, Open: chain.Inbox{Epoch: 2}, End: root}
		resting := chain.Standing{Stage: chain.Resting, Open: chain.Inbox{Epoch: 2}, State: root}
		holding := func(s chain.Standing) *follower {
			f := newFollower(t.Context(), idle(t), nil)
			f.constants, f.agenda = new(chain.Reference()), agendaOf(hourlyHead(s))
			f.states[1], f.runs[2] = own, &epochJob{epoch: 2, begun: true, proves: true, from: own.Root(), stop: func() {}}
			return f
		}
		expectKept := func(f *follower, after string) {
			if (f.states[1] != nil) != sound || (f.runs[2] != nil) != sound {
				t.Errorf("it is %t that the state is sound, and after %s it has %d states and %d runs", sound, after, len(f.states), len(f.runs))
			}
		}

		f := holding(paying)
		if proved := f.page(f.agenda, page) != nil; proved != sound {
			t.Errorf("it is %t that the state is sound, and %t that a page of it is proved", sound, proved)
		}
		f.keepOnlyProved()
		expectKept(f, "a confirmation")
		if errors.Is(f.alarm, ErrFalseConfirmed) == sound {
			t.Errorf("it is %t that the state is sound, and the alarm is %v", sound, f.alarm)
		}

		f = holding(resting)
		f.keepOnlyProved()
		expectKept(f, "a retraction")
	}
}

// A second doubt ends the validator, and so would a core that a question kept.
func TestAQuestionAboutAnotherHistoryRaisesNoDoubtAndKeepsNoCore(t *testing.T) {
	h, _ := smallHistory(t)
	v, sound := idle(t), faulty{h, nowhere, nowhere, h.End()}.truth()
	for name, change := range map[string]func(*chain.Node){
		"another epoch":    func(n *chain.Node) { n.Epoch++ },
		"another span":     func(n *chain.Node) { n.Span[0]++ },
		"another base":     func(n *chain.Node) { n.Base[0]++ },
		"beyond the end":   func(n *chain.Node) { n.Start += 1 << smallBits },
		"above the root":   func(n *chain.Node) { n.Height = smallBits + 1 },
		"below the leaves": func(n *chain.Node) { n.Height = -1 },
		"between two":      func(n *chain.Node) { n.Start++ },
	} {
		n := strategy.Descend(sound.root(), h, 0, 8)
		change(&n)
		if move := v.play(t.Context(), sound, chain.NameOf(chain.Split{Node: n})); move != nil || len(v.doubts) > 0 || len(v.cores) > 0 {
			t.Fatalf("%s: it answers %v, has %d doubts, and keeps %d cores", name, move, len(v.doubts), len(v.cores))
		}
	}
}

func TestOnlyItsOwnKindsOfFileAreEverDeleted(t *testing.T) {
	v, dir := idle(t), t.TempDir()
	v.cache = OpenCache(cache.Dir(dir), chain.ID{}, v.log)
	files := map[string]bool{"1.state": false, "1.inbox": false, "1.history": false, "1.key": true, "key": true}
	for name := range files {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	v.prune(func(uint64, string) bool { return true })
	for !v.cache.Flush() {
		t.Log("the disk is slow")
	}
	for name, kept := range files {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != kept {
			t.Errorf("it should be %t that %s is kept: %v", kept, name, err)
		}
	}
}
