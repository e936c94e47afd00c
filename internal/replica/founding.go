package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// FoundingDir is the directory, beside a replica's credentials, that holds its word unless its settings name another.
const FoundingDir = "founding"

// An operator's word must found a chain once, however it is copied. So it names the machine on which it was given, and the
// stub that then lay beside it. Spending a word changes the stub, and so does giving another.
// A copy therefore counts neither on another machine nor later on this one, and damage to the stub can only void a word.
//
// A copy of the whole directory would bring back the old stub too. So spending a word also leaves
// an empty file, a mark, under a name that no earlier copy has. A word names the marks along with the stub.
//
// A copy that deletes what it lacks takes the marks away too, and a clone of the machine never had them. So a word from kestrel found
// also names the stub's origin, which no copy shares, and the boot, which no clone does.
// One from kestrel init may be copied before the first start, so it names the boot but no origin. Instead, spending it
// leaves a record elsewhere on the machine (foundingrecord.go).
const (
	// A word starts with its format, the chain's id and the time, which take wordSize bytes. One of wordFormat
	// ends there, and counts only where there is no stub. One of tiedWordFormat goes on to name its machine and its stub,
	// and one of pinnedWordFormat the stub's origin and the boot as well. One of recordedWordFormat
	// has random bytes in place of the origin, so that no two have the same record.
	wordFormat         = 1
	tiedWordFormat     = 2
	pinnedWordFormat   = 3
	recordedWordFormat = 4
	wordSize           = 1 + 32 + 8
	// wordLifetime limits the use of a copy that nothing can tell from the word itself.
	wordLifetime = 7 * 24 * time.Hour

	machineIDFile = "/etc/machine-id"
	bootIDFile    = "/proc/sys/kernel/random/boot_id"
)

// wordFile is the path of an operator's word that one replica may found the chain. It is not in the
// data directory, so that neither a backup nor a disk that fails to mount can bring it back.
type wordFile string

func wordIn(dir string, replica uint8) wordFile {
	return wordFile(filepath.Join(dir, fmt.Sprint("replica-", replica)))
}

// stub is the path of the file that earlier words have left behind.
func (w wordFile) stub() string { return string(w) + ".spent" }

// markPrefix begins the path of each mark. The rest is from the spent word's hash, so a word that keeps coming back leaves only one.
func (w wordFile) markPrefix() string { return w.stub() + "-" }

// whereabouts is what a word is tied to. Each field is a hash, and that of the stub is zero if there is no stub and no mark.
// The origin is zero if there is no stub, or if the word is not to be tied to it. The boot is zero where it cannot be read.
type whereabouts struct{ machine, stub, origin, boot chain.Hash }

func (w wordFile) whereabouts() (whereabouts, error) {
	name, err := machineName()
	if err != nil {
		return whereabouts{}, fmt.Errorf("finding out which machine this is: %w", err)
	}
	here := whereabouts{machine: sha256.Sum256([]byte("kestrel founding\x00" + name))}
	marks, err := w.marks()
	if err != nil {
		return whereabouts{}, fmt.Errorf("listing what earlier words left: %w", err)
	}
	stub, err := os.ReadFile(w.stub())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return whereabouts{}, fmt.Errorf("reading what earlier words left: %w", err)
	}
	if err == nil || marks != "" {
		here.stub = sha256.Sum256(append(stub, marks...))
	}
	if made, err := origin(w.stub()); err == nil {
		here.origin = sha256.Sum256([]byte(made))
	}
	if boot, err := os.ReadFile(bootIDFile); err == nil {
		here.boot = sha256.Sum256(boot)
	}
	return here, nil
}

// marks joins the names of all the marks, in order.
func (w wordFile) marks() (string, error) {
	files, err := os.ReadDir(filepath.Dir(string(w)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	var names strings.Builder
	for _, file := range files {
		if strings.HasPrefix(file.Name(), filepath.Base(w.markPrefix())) {
			names.WriteString(file.Name())
		}
	}
	return names.String(), nil
}

// machineName is the machine's id and its host name. Neither is enough, since all that are
// made from one image may share an id, and a new machine often takes the name of the one that it replaces.
func machineName() (string, error) {
	id, _ := os.ReadFile(machineIDFile) // Many containers have none, and some may not read theirs.
	host, err := os.Hostname()
	return strings.TrimSpace(string(id)) + "\x00" + host, err
}

// voidEarlier gives the stub bytes that it has never had. The very first word needs
// no stub, and gets none, so that a copy of what kestrel init wrote cannot put one back.
func (w wordFile) voidEarlier(disk vfs.FS) error {
	_, noWord := os.Lstat(string(w))
	_, noStub := os.Lstat(w.stub())
	if errors.Is(noWord, fs.ErrNotExist) && errors.Is(noStub, fs.ErrNotExist) {
		return nil
	}
	return w.renewStub(disk)
}

func (w wordFile) renewStub(disk vfs.FS) error {
	return storage.Write(disk, w.stub(), []byte(rand.Text()))
}

func newWord(id chain.ID, now time.Time, here whereabouts) []byte {
	format := uint8(pinnedWordFormat)
	if here.origin == (chain.Hash{}) {
		format = recordedWordFormat
		here.origin = sha256.Sum256([]byte(rand.Text()))
	}
	var word wire.Writer
	word.U8(format)
	word.B32(id)
	word.U64(uint64(now.Unix()))
	word.B32(here.machine)
	word.B32(here.stub)
	word.B32(here.origin)
	word.B32(here.boot)
	return word
}

func (c Config) foundingDir() string {
	return cmp.Or(c.FoundingDir, filepath.Join(c.Credentials, "..", FoundingDir))
}

func (c Config) word(own place.Credentials) wordFile { return wordIn(c.foundingDir(), own.Place) }

// GiveWord lets a replica on this machine found a chain once. The directory must be the one that its settings lead to, or be copied there.
func GiveWord(dir string, id chain.ID, replica uint8) error { return giveWord(dir, id, replica, false) }

// giveWord writes a word. One that is pinned counts only where it was written. None counts once the machine is booted again.
func giveWord(dir string, id chain.ID, replica uint8, pinned bool) error {
	disk, file := storage.Forgiving{FS: vfs.Default}, wordIn(dir, replica)
	void := file.voidEarlier
	if pinned {
		void = file.renewStub
	}
	if err := file.setAside(disk); err != nil {
		return fmt.Errorf("keeping the earlier word of replica %d: %w", replica, err)
	}
	if err := void(disk); err != nil {
		return fmt.Errorf("voiding the earlier words of replica %d: %w", replica, err)
	}
	here, err := file.whereabouts()
	if !pinned {
		here.origin = chain.Hash{}
	}
	if err == nil {
		err = storage.Write(disk, string(file), newWord(id, time.Now(), here))
	}
	if err != nil {
		return fmt.Errorf("writing the word of replica %d: %w", replica, err)
	}
	return nil
}

// Found gives a word to the replica that some settings describe, and returns its path. No copy of that word counts.
func Found(cfg Config) (string, error) {
	if err := cfg.validate(); err != nil {
		return "", err
	}
	own, err := cfg.credentials()
	if err != nil {
		return "", err
	}
	g, err := genesisdir.Read(cfg.Genesis)
	if err != nil {
		return "", daemon.BadKey("genesis", "%v; name the genesis directory that kestrel init wrote", err)
	}
	// Such a word would be of use only at a start on which the disk is not mounted.
	held, _, err := archiveIn(vfs.Default, cfg.DataDir, g.ID()).Span()
	if err != nil {
		return "", fmt.Errorf("finding out whether the chain has begun: %w", err)
	}
	if held.Last > 0 {
		return "", fmt.Errorf("the chain has begun, since %s holds its block %d, so no word was given: founding it again would let old orders be paid twice", cfg.DataDir, held.Last)
	}
	return string(cfg.word(own)), giveWord(cfg.foundingDir(), g.ID(), own.Place, true)
}

// spendLateWord spends a word that was given while the replica was past its gate. Otherwise it would count at the next start.
func (r *Replica) spendLateWord(context.Context) {
	if _, absent := os.Lstat(string(r.word)); absent != nil || !r.gateOpen.Load() {
		return
	}
	r.log.Warn("spending a word to found the chain, which has already begun", "file", r.word)
	if err := r.word.spend(); err != nil {
		r.log.Error("a word to found the chain is still there", "error", err)
	}
}

// holds reports whether the file has a word for a chain, and logs why one that is there does not count.
func (w wordFile) holds(id chain.ID, now time.Time, log *slog.Logger) bool {
	word, err := storage.Read(vfs.Default, string(w))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	var here whereabouts
	if err == nil {
		here, err = w.whereabouts()
	}
	if err == nil {
		err = checkWord(word, here, id, now)
	}
	if err == nil {
		err = checkRecords(word, recordDirs())
	}
	if err != nil {
		log.Warn("ignoring the word to found the chain", "file", w, "error", err)
	}
	return err == nil
}

func checkWord(word []byte, here whereabouts, id chain.ID, now time.Time) error {
	r := wire.NewReader(word)
	format, named, given := r.U8(), chain.ID(r.B32()), time.Unix(int64(r.U64()), 0)
	tied := whereabouts{machine: here.machine, origin: here.origin}
	if format >= tiedWordFormat {
		tied.machine, tied.stub = r.B32(), r.B32()
	}
	if format >= pinnedWordFormat {
		tied.origin, tied.boot = r.B32(), r.B32()
	}
	switch {
	case format < wordFormat || format > recordedWordFormat:
		return wire.CheckVersion("the word", format, recordedWordFormat)
	case named != id:
		return fmt.Errorf("it is for chain %s", named)
	case tied.machine != here.machine:
		return errors.New("it was given on another machine, or under another host name; only if the chain has never begun, run kestrel found on this one")
	case tied.stub != here.stub:
		return errors.New("it is a copy of one that has been spent or replaced, or the .spent files beside it are damaged; delete the word wherever it is kept")
	case format == pinnedWordFormat && tied.origin != here.origin:
		return errors.New("it is a copy; only if the chain has never begun, run kestrel found where it is to be used")
	case tied.boot != here.boot && tied.boot != chain.Hash{} && here.boot != chain.Hash{}:
		return errors.New("it was given before the machine was last booted; only if the chain has never begun, run kestrel found")
	case now.Sub(given).Abs() > wordLifetime:
		return fmt.Errorf("it was given on %s, and has lapsed", given.Format(time.DateOnly))
	}
	return r.Done()
}

// spend leaves a mark and makes the word the stub, whether or not it counts, so that no power cut brings it back. Either step is
// enough to void it, and neither writes any bytes. No word is tied to such a stub, since giving one first replaces it.
func (w wordFile) spend() error {
	path := string(w)
	info, err := os.Lstat(path)
	if err != nil {
		// An earlier process may have died between renaming and syncing. A directory that is missing or read-only needs no sync.
		_ = storage.SyncDir(vfs.Default, filepath.Dir(path))
		return nil //nolint:nilerr // A word that cannot be seen cannot be used either.
	}
	for _, file := range []string{path, w.replaced()} {
		if word, err := storage.Read(vfs.Default, file); err == nil {
			recordSpent(word, recordDirs())
		}
	}
	word, _ := os.ReadFile(path) // One that cannot be read still leaves a mark.
	hash := sha256.Sum256(word)
	mark := fmt.Sprintf("%s%x", w.markPrefix(), hash[:8])
	noMark := os.WriteFile(mark, nil, 0o600)
	switch {
	case !info.Mode().IsRegular():
		// A link would lead to whatever is put in its target's place, or to nothing, so it makes no stub.
		err = errors.Join(w.voidEarlier(vfs.Default), os.Remove(path))
	case noMark != nil:
		// A disk that has no room for another file can still rename one.
		err = os.Rename(path, mark)
	default:
		err = os.Rename(path, w.stub())
	}
	if err == nil {
		err = storage.SyncDir(vfs.Default, filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("spending the word to found the chain: %w; the replica needs it no more, so delete %s and start it again", err, path)
	}
	return nil
}
