// Package genesisdir keeps a genesis on disk, as a directory of three files:
// genesis.json, which pins the other two by their digests; guest.elf; and
// accounts.bin, with 48 bytes for each account.
package genesisdir

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/genesis"
)

const (
	manifestFile = "genesis.json"
	guestFile    = "guest.elf"
	accountsFile = "accounts.bin"
)

// Write stores a sealed genesis in dir.
func Write(dir string, g *genesis.Genesis) error {
	manifest, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.MkdirAll(dir, 0o755),
		writeSynced(filepath.Join(dir, guestFile), g.Guest),
		writeSynced(filepath.Join(dir, accountsFile), g.EncodeAccounts()),
		writeSynced(filepath.Join(dir, manifestFile), append(manifest, '\n')),
	)
}

func writeSynced(path string, data []byte) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// ReadManifest reads everything but the accounts, which can be large.
func ReadManifest(dir string) (*genesis.Genesis, error) {
	manifest, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, err
	}
	g := new(genesis.Genesis)
	decoder := json.NewDecoder(bytes.NewReader(manifest))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(g); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, manifestFile), err)
	}
	if g.Guest, err = os.ReadFile(filepath.Join(dir, guestFile)); err != nil {
		return nil, err
	}
	if sha256.Sum256(g.Guest) != g.GuestDigest {
		return nil, mismatch(dir, guestFile)
	}
	return g, g.Constants.Validate()
}

// Read reads and checks the genesis in dir.
func Read(dir string) (*genesis.Genesis, error) {
	g, err := ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	accounts, digest, err := readAccounts(filepath.Join(dir, accountsFile))
	if err != nil {
		return nil, err
	}
	if digest != g.AccountsDigest {
		return nil, mismatch(dir, accountsFile)
	}
	g.Accounts = accounts
	return g, g.Validate()
}

func readAccounts(path string) ([]genesis.Account, chain.Hash, error) {
	f, err := os.Open(path)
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
	accounts := make([]genesis.Account, min(info.Size()/genesis.AccountSize, abi.MaxAccounts))
	var b [genesis.AccountSize]byte
	for i := range accounts {
		if _, err := io.ReadFull(r, b[:]); err != nil {
			return nil, chain.Hash{}, err
		}
		accounts[i] = genesis.Account{Key: chain.Key(b[:]), Ledger: binary.LittleEndian.Uint64(b[32:]), Kestrel: binary.LittleEndian.Uint64(b[40:])}
	}
	return accounts, chain.Hash(digest.Sum(nil)), nil
}

func mismatch(dir, file string) error {
	return fmt.Errorf("%s is not the file that %s names; copy the genesis again", filepath.Join(dir, file), manifestFile)
}
