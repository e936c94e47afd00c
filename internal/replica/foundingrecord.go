package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Nothing in a word's directory can tell the copy that is made for a first start from one that is made afterwards. So spending a word
// from kestrel init leaves a record outside it, which is an empty file that is named after the word's hash.
// A record need not outlast the boot, since the word does not.

const recordPrefix = "kestrel-spent-word-"

// recordDirs has a directory that all the machine's users share, and one that stays when a service is given temporary directories of its own.
func recordDirs() []string {
	dirs := []string{"/var/tmp"}
	if own := storage.UsersState("words"); own != "" {
		dirs = append(dirs, own)
	}
	return dirs
}

func needsRecord(word []byte) bool { return len(word) > 0 && word[0] == recordedWordFormat }

func recordOf(word []byte, dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%s%x", recordPrefix, sha256.Sum256(word)))
}

// checkRecords fails if a word has been spent, or if there is nowhere to record that it has.
func checkRecords(word []byte, dirs []string) error {
	if !needsRecord(word) {
		return nil
	}
	for _, dir := range dirs {
		if _, err := os.Lstat(recordOf(word, dir)); err == nil {
			return errors.New("it or a copy of it has been spent on this machine; only if the chain has never begun, run kestrel found")
		}
	}
	var failures error
	for _, dir := range dirs {
		_ = os.MkdirAll(dir, 0o700) // If this fails, so does the next step.
		trial, err := os.CreateTemp(dir, recordPrefix)
		if err == nil {
			_, _ = trial.Close(), os.Remove(trial.Name())
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("its use could not be recorded; only if the chain has never begun, run kestrel found: %w", failures)
}

// recordSpent leaves a record wherever it can. It reports no error, since a word counts only where checkRecords has just made
// such a file, and one that does not count must not keep a replica from starting.
func recordSpent(word []byte, dirs []string) {
	if !needsRecord(word) {
		return
	}
	for _, dir := range dirs {
		_ = os.MkdirAll(dir, 0o700) // If this fails, so does the next step.
		// O_EXCL follows no link, which another user might have put there.
		if record, err := os.OpenFile(recordOf(word, dir), os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_ = record.Close() // Nothing was written.
		}
		if _, done := swept.LoadOrStore(dir, true); !done {
			sweepRecords(dir)
		}
	}
}

// swept has the directories that this process has swept. Tests start hundreds of replicas in one, and each sweep looks at every record.
var swept sync.Map

// replaced is the path of a word from kestrel init that another has replaced. It never counts there.
func (w wordFile) replaced() string { return string(w) + ".replaced" }

// setAside records a word that is about to be replaced, since its copies live on. It also keeps the word, for
// the replica to record when it spends the new one. A service may see none of the records that this process can make.
func (w wordFile) setAside(disk vfs.FS) error {
	word, err := storage.Read(vfs.Default, string(w))
	if err != nil || !needsRecord(word) {
		return nil //nolint:nilerr // A damaged word must not stop the giving of a sound one.
	}
	recordSpent(word, recordDirs())
	return storage.Write(disk, w.replaced(), word)
}

// founder is a replica with its word. A word from kestrel init may have been deleted before kestrel found could record it. So
// spending one from kestrel found also leaves a record that is named after the chain and the replica's key, which voids any from init.
type founder struct {
	word  wordFile
	chain chain.ID
	key   chain.Key
}

// anyFromInit stands, in the records, for every word that kestrel init gave to this replica.
func (f founder) anyFromInit() []byte {
	return slices.Concat([]byte{recordedWordFormat}, f.chain[:], f.key[:])
}

func (f founder) hasWordOf(format byte) bool {
	word, err := storage.Read(vfs.Default, string(f.word))
	return err == nil && len(word) > 0 && word[0] == format
}

func (f founder) hasWord(now time.Time, log *slog.Logger) bool {
	holds := f.word.holds(f.chain, now, log)
	if !holds || !f.hasWordOf(recordedWordFormat) {
		return holds
	}
	err := checkRecords(f.anyFromInit(), recordDirs())
	if err != nil {
		log.Warn("ignoring the word to found the chain", "file", f.word, "error", err)
	}
	return err == nil
}

func (f founder) spendWord() error {
	if f.hasWordOf(pinnedWordFormat) {
		recordSpent(f.anyFromInit(), recordDirs())
	}
	return f.word.spend()
}

// sweepRecords deletes the records of words that have lapsed. A word counts for a lifetime on either side of its date.
func sweepRecords(dir string) {
	files, _ := os.ReadDir(dir) // A record that stays does no harm.
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), recordPrefix) {
			continue
		}
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > 2*wordLifetime {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}
