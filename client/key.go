package client

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// ErrKeyExposed reports a key file that others than its owner may use.
var ErrKeyExposed = errors.New("the key file is open to other users")

// NewKey draws a key and writes it to a new file.
func NewKey(path string) (ed25519.PrivateKey, error) {
	_, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return secret, WriteKey(path, secret)
}

// WriteKey writes a key's seed in hexadecimal to a new file that only its
// owner can read. It never overwrites a file, which might hold another key.
// If the writing fails, it leaves no file.
func WriteKey(path string, secret ed25519.PrivateKey) error {
	if namedAsPublic(path) {
		return fmt.Errorf("%s is named as a public key, and would hold a secret; give it another name", path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("making the key file: %w", err)
	}
	_, err = fmt.Fprintf(f, "%x\n", secret.Seed())
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return fmt.Errorf("writing the key file: %w", errors.Join(err, os.Remove(path)))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReadKey reads what WriteKey wrote.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the key file: %w", err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(f, 1<<10))
	if err != nil {
		return nil, fmt.Errorf("reading the key file: %w", err)
	}
	text = textfile.Decode(text)
	// A file of format 1 has no first line. Any later format must start with this one.
	var version int
	if _, err := fmt.Sscanf(string(text), "kestrel key %d", &version); err == nil && version != 1 {
		return nil, wire.CheckVersion(path, version, 1)
	}
	if new(chain.Key).UnmarshalText(bytes.TrimSpace(text)) == nil {
		return nil, fmt.Errorf("%s holds an address, which cannot sign; name the key file that it came from", path)
	}
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is not a key file, which holds a secret as 64 hexadecimal digits; %s", path, aboutPublicKeys)
	}
	// A public key can be written as just such digits. Anyone could sign for the address whose secret it was taken for.
	if namedAsPublic(path) {
		return nil, fmt.Errorf("%s is named as a public key, and its digits would be read as a secret; %s, and a secret needs another name", path, aboutPublicKeys)
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("%w, and is read as a secret key; if it is one, run: chmod 600 %s; %s", ErrKeyExposed, path, aboutPublicKeys)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func namedAsPublic(path string) bool { return strings.EqualFold(filepath.Ext(path), ".pub") }

const aboutPublicKeys = "a public key must be in PEM, as openssl pkey -pubout writes it"
