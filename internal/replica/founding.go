package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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

const (
	wordFormat = 1
	// wordLifetime keeps a forgotten copy of what kestrel init wrote from founding the chain a second time.
	wordLifetime = 7 * 24 * time.Hour
	// wordSize is that of the format, the chain's id and the time.
	wordSize = 1 + 32 + 8
	// mostSpentWords bounds a stub. It is far more than an operator gives in one word's lifetime.
	mostSpentWords = 1000
)

// wordFile is the path of an operator's word that one replica may found the chain. It is not in the
// data directory, so that neither a backup nor a disk that fails to mount can bring it back.
type wordFile string

func wordIn(dir string, replica uint8) wordFile {
	return wordFile(filepath.Join(dir, fmt.Sprint("replica-", replica)))
}

// stub is the path of the list of words that were spent or replaced, by which a copy of one is known if it comes back.
func (w wordFile) stub() string { return string(w) + ".spent" }

// spent returns the words in the stub, oldest first.
func (w wordFile) spent() [][]byte {
	words, _ := storage.Read(vfs.Default, w.stub()) // There is none before the first start.
	return slices.Collect(slices.Chunk(words, wordSize))
}

func among(words [][]byte, word []byte) bool {
	return slices.ContainsFunc(words, func(other []byte) bool { return bytes.Equal(word, other) })
}

// retire adds the word that is in the file, if there is one, to the stub.
func (w wordFile) retire(disk vfs.FS) error {
	word, err := storage.Read(vfs.Default, string(w))
	spent := w.spent()
	if err != nil || len(word) != wordSize || among(spent, word) {
		return nil //nolint:nilerr // What cannot be read as a word cannot be listed.
	}
	spent = append(spent, word)
	return storage.Write(disk, w.stub(), spent[max(0, len(spent)-mostSpentWords):]...)
}

// newWord returns a word that is none of the spent ones. Two of the same second would be alike, so it may be dated a little later.
func newWord(id chain.ID, now time.Time, spent [][]byte) []byte {
	for given := now.Unix(); ; given++ {
		var word wire.Writer
		word.U8(wordFormat)
		word.B32(id)
		word.U64(uint64(given))
		if !among(spent, word) {
			return word
		}
	}
}

func (c Config) foundingDir() string {
	return cmp.Or(c.FoundingDir, filepath.Join(c.Credentials, "..", FoundingDir))
}

func (c Config) word(own place.Credentials) wordFile { return wordIn(c.foundingDir(), own.Place) }

// GiveWord lets a replica found a chain once. The directory must be the one that its settings lead to.
func GiveWord(dir string, id chain.ID, replica uint8) error {
	disk, file := storage.Forgiving{FS: vfs.Default}, wordIn(dir, replica)
	err := file.retire(disk)
	if err == nil {
		err = storage.Write(disk, string(file), newWord(id, time.Now(), file.spent()))
	}
	if err != nil {
		return fmt.Errorf("writing the word of replica %d: %w", replica, err)
	}
	return nil
}

// Found is [GiveWord] for the replica that some settings describe. It returns the path of the word.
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
	return string(cfg.word(own)), GiveWord(cfg.foundingDir(), g.ID(), own.Place)
}

// holds reports whether the file has a word for a chain, and logs why one that is there does not count.
func (w wordFile) holds(id chain.ID, now time.Time, log *slog.Logger) bool {
	word, err := storage.Read(vfs.Default, string(w))
	if err == nil {
		err = checkWord(word, w.spent(), id, now)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("ignoring the word to found the chain", "file", w, "error", err)
	}
	return err == nil
}

func checkWord(word []byte, spent [][]byte, id chain.ID, now time.Time) error {
	r := wire.NewReader(word)
	format, named, given := r.U8(), chain.ID(r.B32()), time.Unix(int64(r.U64()), 0)
	switch {
	case format != wordFormat:
		return wire.CheckVersion("the word", format, wordFormat)
	case named != id:
		return fmt.Errorf("it is for chain %s", named)
	case among(spent, word):
		return errors.New("it is a copy of one that has been spent or replaced; delete it wherever it is kept")
	case now.Sub(given).Abs() > wordLifetime:
		return fmt.Errorf("it was given on %s, and has lapsed", given.Format(time.DateOnly))
	}
	return r.Done()
}

// spend deletes the word, whether or not it counts, so that no power cut brings it back.
func (w wordFile) spend() error {
	path := string(w)
	_, err := os.Lstat(path)
	if err != nil {
		// An earlier process may have died between deleting and syncing. A directory that is missing or read-only needs no sync.
		_ = storage.SyncDir(vfs.Default, filepath.Dir(path))
		return nil //nolint:nilerr // A word that cannot be seen cannot be used either.
	}
	_ = w.retire(vfs.Default) // It is deleting that spends the word, and that needs no room.
	err = os.Remove(path)
	if err == nil {
		err = storage.SyncDir(vfs.Default, filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("spending the word to found the chain: %w; the replica needs it no more, so delete %s and start it again", err, path)
	}
	return nil
}
