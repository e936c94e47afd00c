package daemon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// expiryNotice is how long before its certificate expires a daemon begins to warn. Shorter
	// than the 30 days at which certificates are commonly renewed, it is silent while that works.
	expiryNotice = 21 * 24 * time.Hour
	expiryPause  = time.Hour
	renewAdvice  = "replace the files that tls_cert and tls_key name, and restart"
)

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := textfile.Read(certFile)
	key, keyErr := textfile.Read(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

// expiry is when the first certificate of the port's chain expires. The port must have TLS.
func (p *Port) expiry() time.Time {
	pair := p.tls.Certificates[0]
	first := pair.Leaf.NotAfter
	for _, der := range pair.Certificate[1:] {
		if c, err := x509.ParseCertificate(der); err == nil && c.NotAfter.Before(first) {
			first = c.NotAfter
		}
	}
	return first
}

// checkCertificate fails while every client must refuse the port's certificate. One
// that only lacks a good issuer in its chain passes, since a client may know another.
func (p *Port) checkCertificate() error {
	if p.tls == nil {
		return nil
	}
	switch own, now := p.tls.Certificates[0].Leaf, time.Now(); {
	case now.After(own.NotAfter):
		return fmt.Errorf("its certificate expired at %s, so clients refuse it; %s", own.NotAfter.Format(time.RFC3339), renewAdvice)
	case now.Before(own.NotBefore):
		return fmt.Errorf("its certificate is not valid until %s, so clients refuse it; check this machine's clock", own.NotBefore.Format(time.RFC3339))
	}
	return nil
}

// Ready returns a check that fails if a daemon's own does, or if clients refuse the port's certificate.
func (p *Port) Ready(daemon func() error) func() error {
	return func() error { return errors.Join(daemon(), p.checkCertificate()) }
}

// keepCheckingCertificate logs each hour that the certificate is out of date, or soon will be.
func (p *Port) keepCheckingCertificate(ctx context.Context) {
	for p.tls != nil {
		if err := p.checkCertificate(); err != nil {
			p.log.Error("the public port's certificate is not valid", "error", err)
		} else if time.Until(p.expiry()) < expiryNotice {
			p.log.Warn("a certificate in the public port's chain expires soon, or has expired; "+renewAdvice, "expiry", p.expiry())
		}
		if !wait.For(ctx, expiryPause) {
			return
		}
	}
}
