package genesisdir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// PieceSize is the most that ReadPiece returns.
const PieceSize = 1 << 20

// ErrNoSuchPiece is for a name or an offset that no genesis has.
var ErrNoSuchPiece = fmt.Errorf("a genesis has only the files %v, each of at most %d bytes", files, MaxZipped)

// ReadPiece returns a piece of one of the genesis's files, which is empty at the file's end.
func ReadPiece(dir, name string, offset uint64) ([]byte, error) {
	if !slices.Contains(files, name) || offset > MaxZipped {
		return nil, ErrNoSuchPiece
	}
	f, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, int64(offset), PieceSize))
}

// Fetch stores in dir the files whose pieces a stranger gives, and fails unless they are the genesis of the given chain.
// It returns all but the accounts, which it fetches only if they are wanted.
func Fetch(dir string, id chain.ID, accounts bool, piece func(name string, offset uint64) ([]byte, error)) (*genesis.Genesis, error) {
	fetch := func(name string, limit uint64) (err error) {
		f, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, f.Sync(), f.Close()) }()
		for offset := uint64(0); offset <= limit; {
			data, err := piece(name, offset)
			if err == nil {
				_, err = f.Write(data)
			}
			if err != nil || len(data) == 0 {
				return err
			}
			offset += uint64(len(data))
		}
		return fmt.Errorf("%s is larger than it can be", name)
	}
	err := os.MkdirAll(dir, 0o755)
	if err == nil {
		err = fetch(manifestFile, maxManifestText)
	}
	if err == nil {
		err = fetch(guestFile, MaxZipped)
	}
	if err != nil {
		return nil, err
	}
	g, err := readManifest(os.DirFS(dir))
	switch {
	case err != nil:
		return nil, err
	case g.ID() != id:
		return nil, otherChain(g.ID(), id)
	case !accounts:
		return g, nil
	}
	if err := fetch(accountsFile, MaxZipped); err != nil {
		return nil, err
	}
	return g, Check(dir)
}

func otherChain(found, wanted chain.ID) error {
	return fmt.Errorf("it is the genesis of chain %s, and not of %s", found, wanted)
}
