package replica

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// idleReplica is the settings of a replica that has never run, and whose data directory is on the real disk.
func idleReplica(t *testing.T) (*cluster, Config) {
	g := testGenesis(t, testConstants())
	c := newCluster(t, g, certify(t, g, 1))
	cfg := c.members[0].cfg
	cfg.DataDir, cfg.FoundingDir = t.TempDir(), t.TempDir()
	return c, cfg
}

// countsOnceMirrored spends a word, and then makes its directory again what it was, as rsync --delete would.
func countsOnceMirrored(t *testing.T, c *cluster, word wordFile) bool {
	dir, kept, log := filepath.Dir(string(word)), t.TempDir(), slog.New(slog.DiscardHandler)
	must(t, os.CopyFS(kept, os.DirFS(dir)))
	if !word.holds(c.genesis.ID(), time.Now(), log) {
		t.Fatal("a new word does not count")
	}
	must(t, word.spend())
	time.Sleep(20 * time.Millisecond) // A copy may be given the old inode, and a file's times move only at the kernel's ticks.
	must(t, os.RemoveAll(dir))
	must(t, os.CopyFS(dir, os.DirFS(kept)))
	return word.holds(c.genesis.ID(), time.Now(), log)
}

func TestAnExactCopyOfTheDirectoryDoesNotBringBackAWordFromFound(t *testing.T) { // bug 292
	c, cfg := idleReplica(t)
	path, err := Found(cfg)
	must(t, err)
	if countsOnceMirrored(t, c, wordFile(path)) {
		t.Error("it counts again")
	}
}

func TestAnExactCopyOfTheDirectoryDoesNotBringBackAWordFromInit(t *testing.T) { // bug 293
	c, cfg := idleReplica(t)
	must(t, GiveWord(cfg.FoundingDir, c.genesis.ID(), 1))
	if countsOnceMirrored(t, c, wordIn(cfg.FoundingDir, 1)) {
		t.Error("it counts again")
	}
}

func TestAWordFromInitIsSpentWithTheWordThatReplacedIt(t *testing.T) { // bug 441
	c, cfg := idleReplica(t)
	word, written := wordIn(cfg.FoundingDir, 1), t.TempDir()
	must(t, GiveWord(cfg.FoundingDir, c.genesis.ID(), 1))
	must(t, os.CopyFS(written, os.DirFS(cfg.FoundingDir)))
	first, err := storage.Read(vfs.Default, string(word))
	must(t, err)
	for range 2 { // The second replaces a word that is not from init.
		_, err := Found(cfg)
		must(t, err)
	}
	for _, dir := range recordDirs() { // A replica under systemd sees none of the places that kestrel found does.
		_ = os.Remove(recordOf(first, dir))
	}
	must(t, word.spend())
	must(t, os.RemoveAll(cfg.FoundingDir))
	must(t, os.CopyFS(cfg.FoundingDir, os.DirFS(written)))
	if word.holds(c.genesis.ID(), time.Now(), slog.New(slog.DiscardHandler)) {
		t.Error("it counts, though the chain has been founded")
	}
}

func TestOfAllTheCopiesOfAWordFromInitOnlyTheFirstToBeUsedCounts(t *testing.T) { // bug 293
	written, id, log := t.TempDir(), chain.ID{1}, slog.New(slog.DiscardHandler)
	for replica := range uint8(2) { // These are given in one second, and yet spending one must leave the other.
		must(t, GiveWord(written, id, replica))
	}
	for i := range 2 {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(written)))
		t.Setenv("XDG_STATE_HOME", t.TempDir()) // Each is started by another user.
		for replica := range uint8(2) {
			word := wordIn(dir, replica)
			if counts := word.holds(id, time.Now(), log); counts != (i == 0) {
				t.Errorf("in copy %d, that word %d counts is %t", i, replica, counts)
			}
			must(t, word.spend())
		}
	}
}

func TestAWordFromInitCountsOnlyInItsBootAndWhereItsUseCanBeRecorded(t *testing.T) { // bug 293
	id, now := chain.ID{1}, time.Now()
	word := newWord(id, now, whereabouts{boot: chain.Hash{1}})
	must(t, checkWord(word, whereabouts{boot: chain.Hash{1}}, id, now))
	if checkWord(word, whereabouts{boot: chain.Hash{2}}, id, now) == nil {
		t.Error("it counts on a clone")
	}
	if checkRecords(word, []string{"/proc"}) == nil {
		t.Error("it counts where no record can be made")
	}
	dirs := []string{"/proc", t.TempDir()}
	must(t, checkRecords(word, dirs))
	recordSpent(word, dirs)
	if checkRecords(word, dirs) == nil {
		t.Error("it counts though it has a record")
	}
}

func TestAReplicaThatHoldsBlocksIsGivenNoWord(t *testing.T) { // bug 294
	c, cfg := idleReplica(t)
	age(t, vfs.Default, cfg.DataDir, c.genesis, 1, 0)
	_, err := Found(cfg)
	if err == nil || wordIn(cfg.FoundingDir, 1).holds(c.genesis.ID(), time.Now(), slog.New(slog.DiscardHandler)) {
		t.Errorf("it was given one, with the error %v", err)
	}
}

// A clone of a machine's disk has the same inodes, and the same id and name (bug 292).
func TestAWordFromFoundCountsOnlyInTheBootInWhichItWasGiven(t *testing.T) {
	id, now := chain.ID{1}, time.Now()
	here := whereabouts{origin: chain.Hash{1}, boot: chain.Hash{1}}
	word := newWord(id, now, here)
	for boot, counts := range map[chain.Hash]bool{{1}: true, {2}: false, {}: true} { // A unit may hide the boot from its replica.
		here.boot = boot
		if err := checkWord(word, here, id, now); (err == nil) != counts {
			t.Errorf("in boot %s it gave %v", boot, err)
		}
	}
}

func TestARunningReplicaSpendsAWordThatComesLate(t *testing.T) { // bug 294
	c := startCluster(t, 1, testConstants())
	c.awaitBlocks(2)
	path, err := Found(c.members[0].cfg) // The data is on a simulated disk, where this does not look.
	must(t, err)
	c.await("the word to be spent", func() bool {
		_, err := os.Lstat(path)
		return err != nil
	})
}

func FuzzCheckWord(f *testing.F) {
	id, now, here := chain.ID{1}, time.Unix(1<<30, 0), whereabouts{chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{4}}
	f.Add(newWord(id, now, here))
	f.Add(newWord(id, now, whereabouts{machine: here.machine, stub: here.stub}))
	f.Fuzz(func(t *testing.T, word []byte) {
		if checkWord(word, here, id, now) == nil && (!bytes.Contains(word, id[:]) || !bytes.Contains(word, here.stub[:])) {
			t.Errorf("%x counts, though it does not name the chain and the stub", word)
		}
	})
}

// wordFromInitCountsAfterFounding founds the chain with kestrel found, which never sees the word from init, and then brings that back.
func wordFromInitCountsAfterFounding(t *testing.T, elsewhere bool) bool {
	c, cfg := idleReplica(t)
	own, err := cfg.credentials()
	must(t, err)
	log, unseen := slog.New(slog.DiscardHandler), t.TempDir()
	must(t, GiveWord(unseen, c.genesis.ID(), 1))
	path, err := Found(cfg)
	must(t, err)
	first, second := founder{wordFile(path), c.genesis.ID(), own.Key}, founder{wordIn(unseen, 1), c.genesis.ID(), own.Key}
	if !first.hasWord(time.Now(), log) || !second.hasWord(time.Now(), log) {
		t.Fatal("a new word does not count")
	}
	must(t, first.spendWord())
	if elsewhere {
		for _, dir := range recordDirs() {
			_ = os.Remove(recordOf(first.anyFromInit(), dir)) // Not every directory need have one.
		}
	}
	return second.hasWord(time.Now(), log)
}

func TestAWordFromInitIsSpentThoughFoundNeverSawIt(t *testing.T) { // bug 441
	if wordFromInitCountsAfterFounding(t, false) {
		t.Error("it counts")
	}
}

// The machine where init ran has none of the records.
func TestAWordFromInitIsSpentThoughTheChainWasFoundedElsewhere(t *testing.T) {
	if bug := known.Bug(t, 441); wordFromInitCountsAfterFounding(t, true) {
		bug.Errorf("it counts")
	}
}
