package validator_test

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

func names(dir string) (all []string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		all = append(all, e.Name())
	}
	return all
}

// damage changes every file under dir.
func damage(w *world, dir string, change func([]byte) []byte) {
	w.must(filepath.WalkDir(dir, func(path string, e os.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, change(data), 0o600)
	}))
}

// holds waits until a data directory holds these, and no more but the
// verdicts, which are kept for ever.
func (w *world) holds(dir string, want ...string) {
	w.Helper()
	w.eventually("the disk to hold "+want[0], func() bool {
		return slices.Equal(slices.DeleteFunc(names(dir), func(name string) bool { return name == "verdicts" }), want)
	})
}

func TestComesBackInMidGameWithAnyDisk(t *testing.T) {
	t.Run("after the first wide splits", func(t *testing.T) { comeBackWithAnyDisk(t, chain.Reference().SplitLevels, 2) })
	t.Run("deep in a game of halves", func(t *testing.T) { comeBackWithAnyDisk(t, 1, 8) })
}

func comeBackWithAnyDisk(t *testing.T, splitLevels, blocksBeforeCrash int) {
	t.Parallel()
	for name, spoil := range map[string]func(w *world, dir, old string){
		"intact": func(*world, string, string) {},
		"empty":  func(w *world, dir, _ string) { w.must(os.RemoveAll(dir)) },
		"old": func(w *world, dir, old string) {
			w.must(os.RemoveAll(dir))
			w.must(os.Rename(old, dir))
		},
		"old under new names": func(w *world, dir, old string) {
			w.must(os.RemoveAll(dir))
			w.must(os.Rename(old, dir))
			w.must(os.Rename(filepath.Join(dir, "state-1"), filepath.Join(dir, "state-2")))
			w.must(os.Rename(filepath.Join(dir, "history-2"), filepath.Join(dir, "history-3")))
		},
		"torn": func(w *world, dir, _ string) { damage(w, dir, func(b []byte) []byte { return b[:len(b)/2] }) },
		"flipped": func(w *world, dir, _ string) {
			damage(w, dir, func(b []byte) []byte {
				if len(b) > 0 {
					b[len(b)/2] ^= 1
				}
				return b
			})
		},
		"unwritable": func(w *world, dir, _ string) {
			w.must(os.RemoveAll(dir))
			w.must(os.WriteFile(dir, nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, func(c *chain.Constants) { c.SplitLevels = splitLevels })
			o, old := w.options(), filepath.Join(t.TempDir(), "old")
			p := w.start(o)
			w.closeEpoch(p)
			w.win(p)
			w.closeEpoch(p)
			w.holds(o.DataDir, "history-2", "history-3", "state-1", "state-2")
			w.must(p.Stop())
			w.must(os.CopyFS(old, os.DirFS(o.DataDir)))
			w.must(os.RemoveAll(filepath.Join(old, "history-3")))

			p = w.start(o)
			w.win(p)
			w.closeEpoch(p)
			w.lieEverywhere()
			for range blocksBeforeCrash {
				w.block(p)
			}
			w.holds(o.DataDir, "history-3", "history-4", "state-2", "state-3")
			w.must(p.Stop())
			w.block()
			w.block()
			spoil(w, o.DataDir, old)

			p = w.start(o)
			due, height := w.due(), w.Height()
			b := w.block(p)
			if len(due) == 0 || slices.ContainsFunc(due, func(n chain.Node) bool { return !answered(b, n) }) {
				t.Fatalf("its first block does not answer all %d due nodes", len(due))
			}
			if got := p.Status().RecoveredHeight; got != height {
				t.Errorf("recovered at %d, want %d", got, height)
			}
			w.win(p)
		})
	}
}

// noOldInboxes is a ledger that is too slow to replay from.
type noOldInboxes struct {
	validator.Ledger
	confirmed uint64
}

func (l noOldInboxes) Inbox(ctx context.Context, epoch uint64, first uint32) ([]chain.Message, error) {
	if epoch <= l.confirmed {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return l.Ledger.Inbox(ctx, epoch, first)
}

// gate is a ledger whose blocks wait while its lock is held.
type gate struct {
	validator.Ledger
	sync.Mutex
}

func (g *gate) Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error] {
	return func(yield func(*chain.Block, error) bool) {
		for b, err := range g.Ledger.Follow(ctx, from) {
			g.Lock()
			more := yield(b, err)
			g.Unlock()
			if !more {
				return
			}
		}
	}
}

func TestGivesNoBalanceUntilItHasCaughtUp(t *testing.T) {
	w := newWorld(t)
	w.confirm()
	_, restoring := w.watcher(noOldInboxes{w.Ledger, 1})
	if b, err := restoring.Balance(w.ctx, w.genesis.ID(), firstUser); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("while restoring: got %v, %v", b, err)
	}

	g := &gate{Ledger: w.Ledger}
	p, watcher := w.watcher(g)
	w.must(p.Settle(w.ctx))
	g.Lock()
	w.confirm()
	w.confirm()
	b, err := watcher.Balance(w.ctx, w.genesis.ID(), firstUser)
	g.Unlock()
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("two epochs behind: got %v, %v", b, err)
	}
	w.must(p.Settle(w.ctx))
	if b, err := watcher.Balance(w.ctx, w.genesis.ID(), firstUser); err != nil || b.Epoch != 3 || b.Balance != funds-3*withdrawals {
		t.Fatalf("caught up: got %v, %v", b, err)
	}
}
