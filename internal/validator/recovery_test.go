package validator_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// damage changes every file in a directory.
func (w *world) damage(dir string, change func([]byte) []byte) {
	names, err := cache.Dir(dir).List()
	w.must(err)
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(dir, name))
		w.must(err)
		w.must(os.WriteFile(filepath.Join(dir, name), change(data), 0o600))
	}
}

// forge changes every record of a file, and gives them good checksums.
func (w *world) forge(dir, name string, change func(record []byte)) {
	c := validator.OpenCache(cache.Dir(dir), w.genesis.ID(), slog.New(slog.DiscardHandler))
	var records [][]byte
	for record := range c.File(name).Records(w.Context()) {
		records = append(records, slices.Clone(record))
		change(records[len(records)-1])
	}
	c.File(name).Save(slices.Values(records))
	if len(records) == 0 || !c.Flush() {
		w.Fatalf("%s was not forged", name)
	}
}

// holds wants exactly some files, besides the note of the last claim, which belongs to no one epoch.
func (w *world) holds(dir string, want ...string) {
	w.Helper()
	names, _ := cache.Dir(dir).List()
	names = slices.DeleteFunc(names, func(name string) bool { return name == "claim" })
	if !slices.Equal(names, want) {
		w.Fatalf("the disk holds %q, want %q", names, want)
	}
}

func TestComesBackInMidGameWithAnyDisk(t *testing.T) {
	needs.TimeOrCores(t)
	t.Run("after the first wide splits", func(t *testing.T) { comeBackWithAnyDisk(t, chain.Reference().SplitLevels, 2) })
	t.Run("deep in a game of halves", func(t *testing.T) { comeBackWithAnyDisk(t, 1, 8) })
}

func comeBackWithAnyDisk(t *testing.T, splitLevels, blocksBeforeCrash int) {
	t.Parallel()
	restore := func(w *world, dir, old string) {
		w.must(os.RemoveAll(dir))
		w.must(os.Rename(old, dir))
	}
	for name, spoil := range map[string]func(w *world, dir, old string){
		"intact": func(*world, string, string) {},
		"empty":  func(w *world, dir, _ string) { w.must(os.RemoveAll(dir)) },
		"old":    restore,
		"old under new names": func(w *world, dir, old string) {
			restore(w, dir, old)
			for _, rename := range [][2]string{{"2.state", "3.state"}, {"1.state", "2.state"}, {"2.history", "3.history"}, {"2.inbox", "3.inbox"}} {
				w.must(os.Rename(filepath.Join(dir, rename[0]), filepath.Join(dir, rename[1])))
			}
		},
		"torn": func(w *world, dir, _ string) { w.damage(dir, func(b []byte) []byte { return b[:len(b)/2] }) },
		"flipped": func(w *world, dir, _ string) {
			w.damage(dir, func(b []byte) []byte {
				b[len(b)/2] ^= 1
				return b
			})
		},
		"unwritable": func(w *world, dir, _ string) {
			w.must(os.RemoveAll(dir))
			w.must(os.WriteFile(dir, nil, 0o600))
		},
		"wrong parts with good checksums":    func(w *world, dir, _ string) { w.forge(dir, "2.state", func(r []byte) { r[len(r)-1]++ }) },
		"wrong messages with good checksums": func(w *world, dir, _ string) { w.forge(dir, "3.inbox", func(r []byte) { r[len(r)-9]++ }) },
		"wrong spans with good checksums": func(w *world, dir, _ string) {
			const firstSpan = 32 + 32 + 32*8 + 8 + 4 + 1 + 4
			w.forge(dir, "3.history", func(r []byte) { r[firstSpan]++ })
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				o, dir := w.options()
				old := filepath.Join(w.TempDir(), "old")
				p := w.start(o)
				w.closeEpoch()
				w.win()
				w.closeEpoch()
				w.must(p.Stop())
				w.holds(dir, "1.state", "2.history", "2.inbox", "2.state")
				w.must(os.CopyFS(old, os.DirFS(dir)))

				p = w.start(o)
				w.win()
				w.closeEpoch()
				w.lieEverywhere()
				for range blocksBeforeCrash {
					w.block()
				}
				w.must(p.Stop())
				w.holds(dir, "2.state", "3.history", "3.inbox", "3.state")
				w.block()
				w.block()
				spoil(w, dir, old)

				p = w.start(o)
				w.blockAnswersAll()
				if s := p.Status(); s.RecoveredHeight != s.Height-1 || s.Alarm != "" {
					w.Errorf("status: %v", s)
				}
				w.win()
			}, func(c *chain.Constants) {
				c.SplitLevels = splitLevels
				c.Window = c.Bounds().StallTicks + 2
			})
		})
	}
}

func TestAsksForNothingThatItHas(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.passEpochs(1)
		w.closeEpoch()
		w.traffic()
		w.block()
		w.must(p.Stop())
		had := w.Standing().Open.Messages
		w.offer(firstUser, chain.Transfer{To: w.key(firstUser + 1), Amount: 1})
		w.block()

		p = w.start(o)
		w.block()
		wanted := w.wanted(parts.OfIndex, parts.OfMemory, parts.OfInbox)
		if missed := parts.InboxIDs(w.Standing().Open, had); had == 0 || !slices.Equal(slices.Compact(wanted), missed) || p.Ready() != nil {
			w.Errorf("it asked for %v, and had missed only %v; it says %v", wanted, missed, p.Ready())
		}
	})
}

func TestDownloadsOnlyThePartsThatItsOldStateLacks(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.passEpochs(1)
		w.must(p.Stop())
		old := w.state.Index().IDs()
		w.passEpochs(1)
		w.closeEpoch()
		w.start(o)
		w.blockHoldsTheClaim()
		wanted := w.wanted(parts.OfMemory)
		if len(wanted) == 0 || slices.ContainsFunc(wanted, func(id parts.ID) bool { return slices.Contains(old, id) }) {
			w.Errorf("it had %v, and asked for %v", old, wanted)
		}
	})
}

func TestComesBackWipedAtAnyStageOfAnOldChain(t *testing.T) {
	for stage, replayed := range map[chain.Stage]uint32{chain.Disputing: 0, chain.Paying: 1, chain.Recording: 1} {
		t.Run(stage.String(), func(t *testing.T) {
			play(t, func(w *world) {
				w.passEpochs(3)
				w.closeEpoch()
				w.claimAsAStranger()
				if stage > chain.Disputing {
					w.confirmTruth()
				}
				if stage == chain.Recording {
					w.payAsAStranger()
					w.until(stage)
				}
				// Nobody else supplies what is lacking, so the next epoch closes only if the validator does.
				p := w.startAfresh()
				w.until(chain.Recording)
				w.closeEpoch()
				w.lieEverywhere()
				w.win()
				if got := p.Status().ReplayedEpochs; got != replayed {
					w.Errorf("it replayed %d epochs, want %d", got, replayed)
				}
			})
		})
	}
}

func TestDownloadsTheInboxesWhileTheStateIsStillToCome(t *testing.T) {
	play(t, func(w *world) {
		w.passEpochs(1)
		w.closeEpoch()
		w.traffic()
		w.block()
		w.intercept(func(s sparring.Step) {
			switch want, ok := s.Message.(seatwire.Want); {
			case ok && want.Kind == parts.OfIndex:
				// If the index took no time, the slow parts that it lists could get ahead of the inboxes on every connection.
				time.Sleep(time.Millisecond)
			case ok && want.Kind == parts.OfMemory:
				time.Sleep(time.Second)
			}
		})
		o, dir := w.options()
		w.start(o)
		time.Sleep(time.Second / 2)
		w.holds(dir, "2.inbox", "3.inbox")
	})
}

func TestFollowsHeadsThatJump(t *testing.T) {
	for name, stalls := range map[string]func(sparring.Step) bool{
		"it is cut off":                       func(sparring.Step) bool { return true },
		"it is downloading a state that goes": func(s sparring.Step) bool { want, _ := s.Message.(seatwire.Want); return want.Kind == parts.OfIndex },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.passEpochs(1)
				w.block()
				released := make(chan struct{})
				stall := func(s sparring.Step) {
					if stalls(s) {
						<-released
					}
				}
				if !stalls(sparring.Step{}) {
					w.intercept(stall)
				}
				o, dir := w.options()
				p := w.start(o)
				time.Sleep(time.Second)
				w.intercept(stall)
				w.passEpochs(3)
				w.closeEpoch()
				w.lieEverywhere()
				close(released)
				w.win()
				w.must(p.Stop())
				w.holds(dir, "4.state", "5.history", "5.inbox", "5.state")
			})
		})
	}
}
