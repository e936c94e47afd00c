package consensus

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// Credentials are one replica's certificate and key, in PEM. The certificate names the
// replica and no address, so a replica can move or sit behind a proxy.
type Credentials struct {
	CA, Cert, Key []byte
}

// NewCredentials makes an authority and the credentials of replicas 1 to n, in that
// order. The authority's key is thrown away: the set of replicas is fixed, and
// a replacement takes the credentials of the replica that it replaces.
func NewCredentials(n int) ([]Credentials, error) {
	ca := certificate("kestrel ledger")
	ca.IsCA, ca.BasicConstraintsValid, ca.KeyUsage = true, true, x509.KeyUsageCertSign
	caPublic, caKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	caDER, err := x509.CreateCertificate(rand.Reader, ca, ca, caPublic, caKey)
	if err != nil {
		return nil, err
	}
	all := make([]Credentials, n)
	for i := range all {
		if all[i], err = issue(ID(i+1), n, ca, caKey); err != nil {
			return nil, err
		}
		all[i].CA = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: caDER})
	}
	return all, nil
}

func issue(id ID, replicas int, ca *x509.Certificate, caKey ed25519.PrivateKey) (Credentials, error) {
	cert := certificate(id.host())
	cert.Subject.SerialNumber = strconv.Itoa(replicas)
	cert.DNSNames = []string{id.host()}
	cert.KeyUsage = x509.KeyUsageDigitalSignature
	cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Credentials{}, err
	}
	certDER, err := x509.CreateCertificate(rand.Reader, cert, ca, public, caKey)
	if err != nil {
		return Credentials{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

// certificate is valid at all times, so that a wrong clock cuts nobody off.
func certificate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

func (c *Credentials) files() map[string]*[]byte {
	return map[string]*[]byte{"ca.pem": &c.CA, "cert.pem": &c.Cert, "key.pem": &c.Key}
}

// Save writes ca.pem, cert.pem and key.pem into dir, for their owner only.
func (c Credentials) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, data := range c.files() {
		if err := os.WriteFile(filepath.Join(dir, name), *data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// LoadCredentials reads what [Credentials.Save] wrote.
func LoadCredentials(dir string) (c Credentials, err error) {
	for name, data := range c.files() {
		if *data, err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return Credentials{}, err
		}
	}
	return c, nil
}

// Replicas is how many replicas the ledger has, as the certificate says. A
// replica that was told of fewer would take a minority for a quorum.
func (c Credentials) Replicas() (int, error) {
	_, config, err := c.identity()
	if err != nil {
		return 0, err
	}
	n, err := strconv.Atoi(config.Certificates[0].Leaf.Subject.SerialNumber)
	if err != nil {
		return 0, errors.New("the certificate does not say how many replicas there are")
	}
	return n, nil
}

// Authority is the public key that signed the certificate.
func (c Credentials) Authority() (key [ed25519.PublicKeySize]byte, err error) {
	block, _ := pem.Decode(c.CA)
	if block == nil {
		return key, errors.New("the authority's file holds no certificate")
	}
	ca, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return key, fmt.Errorf("authority's certificate: %w", err)
	}
	public, ok := ca.PublicKey.(ed25519.PublicKey)
	if !ok {
		return key, errors.New("the authority's key is not an Ed25519 key")
	}
	return [ed25519.PublicKeySize]byte(public), nil
}

// identity checks the credentials. It returns their owner, and TLS settings that
// serve for both ends of a connection.
func (c Credentials) identity() (ID, *tls.Config, error) {
	pair, err := tls.X509KeyPair(c.Cert, c.Key)
	if err != nil {
		return 0, nil, fmt.Errorf("replica's certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(c.CA) {
		return 0, nil, errors.New("the authority's file holds no certificate")
	}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return 0, nil, fmt.Errorf("replica's certificate: %w", err)
	}
	id := parseHost(pair.Leaf.Subject.CommonName)
	if id == 0 {
		return 0, nil, fmt.Errorf("the certificate of %q is not a replica's", pair.Leaf.Subject.CommonName)
	}
	return id, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{pair},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}

const hostPrefix = "replica-"

// host is the name in a replica's certificate.
func (id ID) host() string { return hostPrefix + strconv.FormatUint(uint64(id), 10) }

// URL is the base of the requests that [Member.Client] carries to this replica.
func (id ID) URL() string { return "https://" + id.host() }

// parseHost is the inverse of host. It gives zero for any other name.
func parseHost(name string) ID {
	digits, ok := strings.CutPrefix(name, hostPrefix)
	id, err := strconv.ParseUint(digits, 10, 64)
	if !ok || err != nil {
		return 0
	}
	return ID(id)
}
