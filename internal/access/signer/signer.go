// Package signer opens the key with which a command signs. A key file holds either the secret, or only the public key
// of one that stays in a hardware module or a key service. Another program then makes each signature (docs/signers.md).
package signer

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// Read returns the signer for a key file. If that has only a public key, it is the command, which cannot sign if it has no Line.
// With a Line no other file is read, since a public key in hexadecimal looks just like a secret one.
func Read(path string, command Command) (crypto.Signer, error) {
	switch key, public, err := readPublic(path); {
	case err != nil:
		return nil, err
	case public:
		command.Key = key
		return command, nil
	case command.Line != "":
		if _, err := os.Stat(path); err != nil {
			return nil, fmt.Errorf("reading the key file: %w", err)
		}
		return nil, fmt.Errorf("%s holds a secret key, or a public key that is not in PEM, and --signer-command is for a file that has only an address or a public key in PEM; "+
			"name such a file, or for a secret key leave out the flag and KESTREL_SIGNER_COMMAND", path)
	}
	secret, err := client.ReadKey(path)
	if err != nil {
		return nil, err
	}
	return secret, nil
}

// Open is Read for a caller that must sign.
func Open(path string, command Command) (crypto.Signer, error) {
	s, err := Read(path, command)
	if _, public := s.(Command); public && command.Line == "" {
		return nil, fmt.Errorf("%s holds an address, which cannot sign; name the key file that it came from, or give --signer-command", path)
	}
	return s, err
}

// readPublic reads a file that holds an address, or a public key in PEM. It leaves any other file to client.ReadKey.
func readPublic(path string) (key chain.Key, public bool, _ error) {
	// A secret may come through a pipe, which can be read only once.
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return key, false, nil //nolint:nilerr // client.ReadKey says what is wrong.
	}
	file, err := os.Open(path)
	if err != nil {
		return key, false, fmt.Errorf("reading the key file: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 1<<14))
	if err != nil {
		return key, false, fmt.Errorf("reading the key file: %w", err)
	}
	text = bytes.TrimSpace(textfile.Decode(text))
	block, _ := pem.Decode(text)
	switch {
	case block == nil && bytes.HasPrefix(text, []byte("kes1")):
		if err := key.UnmarshalText(text); err != nil {
			return key, false, fmt.Errorf("%s: %w", path, err)
		}
		return key, true, nil
	case block == nil:
		return key, key.UnmarshalText(text) == nil, nil
	case block.Type != "PUBLIC KEY":
		return key, false, fmt.Errorf("%s is in PEM, and is no public key; openssl pkey -pubout writes the one that goes with a private key", path)
	}
	parsed, err := x509.ParsePKIXPublicKey(block.Bytes)
	if found, ok := parsed.(ed25519.PublicKey); ok {
		return chain.Key(found), true, nil
	}
	return key, false, errors.Join(fmt.Errorf("%s is not a public key of Ed25519, which is the only kind that can have an account", path), err)
}

// KeyOf is the address of a signer, which must be of Ed25519.
func KeyOf(s crypto.Signer) chain.Key { return chain.Key(s.Public().(ed25519.PublicKey)) }

// Sign signs a message with plain Ed25519.
func Sign(s crypto.Signer, message []byte) (signature chain.Signature, _ error) {
	made, err := s.Sign(rand.Reader, message, crypto.Hash(0))
	copy(signature[:], made)
	return signature, err
}
