package setup

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
)

// CAFile holds the certificate that vouches for the public ports, unless the system's
// roots do. It lies in the genesis directory, which clients are given anyway.
const CAFile = "ca.pem"

// certificateYears is how long the certificates that Init issues last. Their
// authority's key is not kept, so nobody can issue another, or renew one.
const certificateYears = 10

// KeyPair is a certificate chain and its private key, both in PEM.
type KeyPair struct{ Chain, Key []byte }

// TLS says how the daemons' public ports prove who they are.
type TLS struct {
	// Pairs hold one for each daemon's host. If there are none, Init issues them.
	Pairs []KeyPair
	// CA vouches for them, in PEM. If it is nil, the system's roots do.
	CA []byte
}

// Secure completes the layout's TLS. Clients refuse plain text to another machine, so
// only a chain that is all on loopback can do without.
func (l *Layout) Secure() error {
	var hosts []string
	for _, addr := range slices.Concat(l.Replicas, l.Validators, l.Twins, l.Watchers, l.Providers) {
		host, _, _ := splitAddr(addr)
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	if l.TLS == nil && !slices.ContainsFunc(hosts, func(host string) bool { return !client.IsLoopback(host) }) {
		return nil
	}
	if l.TLS == nil || len(l.TLS.Pairs) == 0 {
		issued, err := issue(hosts)
		if err != nil {
			return fmt.Errorf("issuing the certificates: %w", err)
		}
		l.TLS = issued
	}
	l.TLS = l.TLS.withKeysApart()
	for _, host := range hosts {
		if _, err := l.TLS.pairFor(host); err != nil {
			return err
		}
	}
	return nil
}

// withKeysApart leaves only certificates in the chains and in CA, which anyone may read once
// they are written. A file that an operator brings may hold a private key as well.
func (t *TLS) withKeysApart() *TLS {
	apart := &TLS{}
	if t.CA != nil {
		apart.CA = certificatesIn(t.CA)
	}
	for _, pair := range t.Pairs {
		apart.Pairs = append(apart.Pairs, KeyPair{certificatesIn(pair.Chain), pair.Key})
	}
	return apart
}

// certificatesIn never returns nil, which as a CA would stand for the system's roots.
func certificatesIn(file []byte) []byte {
	certificates := []byte{}
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, inPEM(block.Type, block.Bytes)...)
		}
	}
	return certificates
}

// pairFor returns the first certificate that a client would accept from a host.
func (t *TLS) pairFor(host string) (KeyPair, error) {
	var roots *x509.CertPool
	if t.CA != nil {
		roots = x509.NewCertPool()
		roots.AppendCertsFromPEM(t.CA) // If it holds none, no certificate passes.
	}
	var faults []error
	for i, c := range t.Pairs {
		pair, err := tls.X509KeyPair(c.Chain, c.Key)
		if err == nil {
			intermediates := x509.NewCertPool()
			intermediates.AppendCertsFromPEM(c.Chain)
			_, err = pair.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: roots, Intermediates: intermediates})
		}
		if err == nil {
			return c, nil
		}
		faults = append(faults, fmt.Errorf("certificate %d: %w", i+1, err))
	}
	return KeyPair{}, fmt.Errorf("no certificate is good for %s; give one with its key, and name a private authority with --ca\n%w",
		host, errors.Join(faults...))
}

// issue makes an authority, and has it sign a certificate for each host. The keys are
// ECDSA, since browsers take no certificate with an Ed25519 key.
func issue(hosts []string) (*TLS, error) {
	authorityKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	since, until := time.Now().AddDate(0, 0, -1), time.Now().AddDate(certificateYears, 0, 0)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Kestrel bridge " + rand.Text()}, NotBefore: since, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	if err != nil {
		return nil, err
	}
	authority, err = x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	t := &TLS{CA: inPEM("CERTIFICATE", der)}
	for _, host := range hosts {
		leaf := &x509.Certificate{
			Subject: pkix.Name{CommonName: host}, NotBefore: since, NotAfter: until,
			KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		}
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = []net.IP{ip}
		} else {
			leaf.DNSNames = []string{host}
		}
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return nil, err
		}
		cert, certErr := x509.CreateCertificate(rand.Reader, leaf, authority, key.Public(), authorityKey)
		secret, keyErr := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(certErr, keyErr); err != nil {
			return nil, err
		}
		t.Pairs = append(t.Pairs, KeyPair{inPEM("CERTIFICATE", cert), inPEM("PRIVATE KEY", secret)})
	}
	return t, nil
}

func inPEM(label string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: label, Bytes: der})
}
