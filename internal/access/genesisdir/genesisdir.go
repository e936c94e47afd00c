// Package genesisdir keeps a genesis on disk, as a directory of three files:
// genesis.json, which pins the other two by their digests; guest.elf; and
// accounts.bin, with 48 bytes for each account.
package genesisdir

import (
	"archive/zip"
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	manifestFile = "genesis.json"
	guestFile    = "guest.elf"
	accountsFile = "accounts.bin"
)

var files = []string{manifestFile, guestFile, accountsFile}

// format is the version of all three files. A later one must give the chain another
// id, so that readManifest can tell it from damage.
const format = 2

// manifest names the chain that the genesis founds. Otherwise a flipped bit
// could make it the genesis of another chain, and no less valid.
type manifest struct {
	Format int         `json:"format"`
	Chain  *chain.Hash `json:"chain"`
	*genesis.Genesis
}

// Write stores a finalized genesis in dir.
func Write(dir string, g *genesis.Genesis) error {
	text, err := manifestText(g)
	if err == nil {
		err = os.MkdirAll(dir, 0o755)
	}
	if err == nil {
		err = errors.Join(
			writeSynced(filepath.Join(dir, guestFile), g.Guest),
			writeSynced(filepath.Join(dir, accountsFile), g.EncodeAccounts()),
			writeSynced(filepath.Join(dir, manifestFile), text),
		)
	}
	if err != nil {
		return fmt.Errorf("writing the genesis: %w", err)
	}
	return nil
}

func manifestText(g *genesis.Genesis) ([]byte, error) {
	text, err := json.MarshalIndent(manifest{format, new(chain.Hash(g.ID())), g}, "", "  ")
	return append(text, '\n'), err
}

func writeSynced(path string, data []byte) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// Exists reports whether dir holds any file of a genesis, damaged or not.
func Exists(dir string) bool {
	return slices.ContainsFunc(files, func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	})
}

// Zip writes the files of the genesis in dir as a zip file, without checking them.
func Zip(to io.Writer, dir string) error {
	z := zip.NewWriter(to)
	for _, name := range files {
		w, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		if err != nil {
			return err
		}
		f, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		_, err = io.Copy(w, f)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return z.Close()
}

// A stranger's zip file must cost no more than a true one could. Only the guest and the accounts
// may be large, since a list of files, or JSON, can take a hundred times its size to parse.
const (
	// MaxZipped holds the most accounts that there can be, and a guest of over 100 MiB.
	MaxZipped = abi.MaxAccounts*genesis.MaxAccountSize + 128<<20

	maxListing      = 8 << 10
	maxManifestText = 4 * genesis.MaxManifest // It is indented.
)

// limitedReaderAt fails once it has been asked for more bytes than are left.
type limitedReaderAt struct {
	from io.ReaderAt
	left int
}

func (r *limitedReaderAt) ReadAt(b []byte, offset int64) (int, error) {
	r.left -= len(b)
	if r.left < 0 {
		return 0, errors.New("it is larger than a genesis can be")
	}
	return r.from.ReadAt(b, offset)
}

// Unzip reads what Zip wrote, and refuses anything but the genesis of the given chain.
func Unzip(zipped []byte, id chain.ID) (*genesis.Genesis, error) {
	source := &limitedReaderAt{bytes.NewReader(zipped), maxListing}
	z, err := zip.NewReader(source, int64(len(zipped)))
	if err != nil {
		return nil, fmt.Errorf("unzipping a genesis: %w", err)
	}
	source.left = len(zipped) + maxListing
	for _, f := range z.File {
		// Nothing is compressed, so no file can grow beyond what was read.
		if f.Method != zip.Store || f.UncompressedSize64 > uint64(len(zipped)) || !slices.Contains(files, f.Name) ||
			f.Name == manifestFile && f.UncompressedSize64 > maxManifestText {
			return nil, fmt.Errorf("unzipping a genesis: %w", zip.ErrFormat)
		}
	}
	g, err := readAll(z)
	if err == nil && g.ID() != id {
		return nil, otherChain(g.ID(), id)
	}
	return g, err
}

// Check is Read for a caller that does not want the accounts in memory, and is in no hurry.
func Check(dir string) error {
	g, err := ReadManifest(dir)
	if err != nil {
		return err
	}
	f, err := os.Open(filepath.Join(dir, accountsFile))
	if err != nil {
		return err
	}
	defer f.Close()
	digest := sha256.New()
	_, err = io.Copy(io.MultiWriter(digest, new(wait.Pace)), f)
	if err == nil && chain.Hash(digest.Sum(nil)) != g.AccountsDigest {
		return mismatch(accountsFile)
	}
	return err
}

// ReadManifest reads everything but the accounts, which can be large.
func ReadManifest(dir string) (*genesis.Genesis, error) { return inDir(dir, readManifest) }

// Read reads and checks the genesis in dir.
func Read(dir string) (*genesis.Genesis, error) { return inDir(dir, readAll) }

func inDir(dir string, read func(fs.FS) (*genesis.Genesis, error)) (*genesis.Genesis, error) {
	g, err := read(os.DirFS(filepath.Clean(dir)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return g, nil
}

// parseManifest takes a manifest that names no format for one of the present format.
func parseManifest(text []byte) (manifest, error) {
	m := manifest{Format: format, Genesis: new(genesis.Genesis)}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&m)
	// A later format may fail to decode before the decoder has come to its number.
	named := struct{ Format int }{format}
	if json.Unmarshal(text, &named) != nil || named.Format == format {
		return m, err
	}
	if err == nil && m.Chain != nil && *m.Chain == chain.Hash(m.ID()) {
		return m, fmt.Errorf("it is damaged: it names format %d, and all else in it is of format %d; copy the genesis again", named.Format, format)
	}
	return m, wire.CheckVersion("the genesis", named.Format, format)
}

func readManifest(dir fs.FS) (*genesis.Genesis, error) {
	text, err := fs.ReadFile(dir, manifestFile)
	if err != nil {
		return nil, err
	}
	m, err := parseManifest(textfile.Decode(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", manifestFile, err)
	}
	g := m.Genesis
	g.Guest, err = fs.ReadFile(dir, guestFile)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(g.Guest) != g.GuestDigest {
		return nil, mismatch(guestFile)
	}
	if err := g.Constants.Validate(); err != nil {
		return nil, err
	}
	if m.Chain != nil && *m.Chain != chain.Hash(g.ID()) {
		return nil, fmt.Errorf(`%s has changed since it was written; copy the genesis again, or delete its "chain" to found another chain`, manifestFile)
	}
	return g, nil
}

func readAll(dir fs.FS) (*genesis.Genesis, error) {
	g, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	accounts, digest, err := readAccounts(dir, g.AccountSize())
	if err != nil {
		return nil, err
	}
	if digest != g.AccountsDigest {
		return nil, mismatch(accountsFile)
	}
	g.Accounts = accounts
	return g, g.Validate()
}

func readAccounts(dir fs.FS, size int) ([]genesis.Account, chain.Hash, error) {
	f, err := dir.Open(accountsFile)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, chain.Hash{}, err
	}
	digest := sha256.New()
	r := bufio.NewReaderSize(io.TeeReader(f, digest), 1<<20)
	accounts := make([]genesis.Account, min(info.Size()/int64(size), abi.MaxAccounts))
	var b [genesis.MaxAccountSize]byte
	for i := range accounts {
		if _, err := io.ReadFull(r, b[:size]); err != nil {
			return nil, chain.Hash{}, fmt.Errorf("reading %s: %w", accountsFile, err)
		}
		le := binary.LittleEndian
		accounts[i] = genesis.Account{Key: chain.Key(b[:]), Ledger: le.Uint64(b[32:]), Kestrel: le.Uint64(b[40:]), Asset: chain.AssetNumber(le.Uint16(b[48:]))}
	}
	return accounts, chain.Hash(digest.Sum(nil)), nil
}

func mismatch(file string) error {
	return fmt.Errorf("%s is not the file that %s names; copy the genesis again", file, manifestFile)
}
