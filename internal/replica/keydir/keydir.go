// Package keydir reads and writes the directory that holds a replica's key and certificate.
package keydir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// These are the files in a directory of credentials. Only the first is secret.
const (
	KeyFile         = "replica.key"
	CertificateFile = "certificate.json"
)

const certificateFormat = 1

// certificateJSON names the authority, so that a replica whose genesis is damaged can still tell its peers.
type certificateJSON struct {
	Format     int       `json:"format"`
	Authority  chain.Key `json:"authority"`
	Replicas   uint8     `json:"replicas"`
	Replica    uint8     `json:"replica"`
	Generation uint32    `json:"generation"`
	Key        chain.Key `json:"key"`
	Signature  []byte    `json:"signature"`
}

// CertificateText is the content of a CertificateFile.
func CertificateText(c place.Certificate, authority chain.Key) []byte {
	file := certificateJSON{certificateFormat, authority, c.Replicas, c.Place, c.Generation, c.Key, c.Signature[:]}
	text, _ := json.MarshalIndent(file, "", "  ") // None of these types can fail.
	return append(text, '\n')
}

// Save writes the credentials into a directory that holds none.
func Save(dir string, c place.Credentials) error {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = client.WriteKey(filepath.Join(dir, KeyFile), c.Secret)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, CertificateFile), CertificateText(c.Certificate, c.Authority), 0o644)
	}
	if err != nil {
		return fmt.Errorf("saving the credentials of replica %d: %w", c.Place, err)
	}
	return nil
}

// Load reads a directory of credentials, and checks that its files belong together.
func Load(dir string) (place.Credentials, error) {
	secret, err := client.ReadKey(filepath.Join(dir, KeyFile))
	if err != nil {
		return place.Credentials{}, err
	}
	path := filepath.Join(dir, CertificateFile)
	c, authority, err := ReadCertificate(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return place.Credentials{}, fmt.Errorf("the key %s has no certificate: %w", chain.KeyOf(secret), err)
	case err != nil:
		return place.Credentials{}, err
	case c.Key != chain.KeyOf(secret):
		return place.Credentials{}, fmt.Errorf("%s is for the key %s, but %s holds %s", path, c.Key, KeyFile, chain.KeyOf(secret))
	}
	return place.Credentials{Certificate: c, Authority: authority, Secret: secret}, nil
}

// ReadCertificate reads a CertificateFile, and returns the authority that has signed it.
func ReadCertificate(path string) (_ place.Certificate, authority chain.Key, _ error) {
	text, err := textfile.Read(path)
	if err != nil {
		return place.Certificate{}, chain.Key{}, err
	}
	var file certificateJSON
	if err := json.Unmarshal(text, &file); err != nil {
		return place.Certificate{}, chain.Key{}, fmt.Errorf("reading %s: %w", path, err)
	}
	if err := wire.CheckVersion(path, file.Format, certificateFormat); err != nil {
		return place.Certificate{}, chain.Key{}, err
	}
	c := place.Certificate{Replicas: file.Replicas, Place: file.Replica, Generation: file.Generation, Key: file.Key}
	copy(c.Signature[:], file.Signature)
	if !c.SignedBy(file.Authority) {
		return place.Certificate{}, chain.Key{}, fmt.Errorf("%s is not as the authority signed it", path)
	}
	return c, file.Authority, nil
}
