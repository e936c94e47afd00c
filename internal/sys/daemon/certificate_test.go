package daemon

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// writePair saves a certificate and its key in one file, behind a byte order mark (bug 613).
func writePair(t *testing.T, from, until time.Time) Public {
	public, secret, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotBefore: from, NotAfter: until}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, secret)
	key, keyErr := x509.MarshalPKCS8PrivateKey(secret)
	path := filepath.Join(t.TempDir(), "both.pem")
	text := slices.Concat([]byte("\ufeff"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	if err := errors.Join(certErr, keyErr, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return Public{TLSCert: path, TLSKey: path}
}

func TestAPortWarnsBeforeItsCertificateExpiresAndIsNotReadyAfterwards(t *testing.T) { // bug 612
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		var log bytes.Buffer
		until := time.Now().Add(90 * day)
		port, err := NewPort(writePair(t, time.Now().Add(day), until), slog.New(slog.NewTextHandler(&log, nil)))
		if err != nil {
			t.Fatal(err)
		}
		ready := port.Ready(func() error { return nil })
		for _, step := range []struct {
			after           time.Duration
			logged, unready string
		}{
			{0, "not valid until", "not valid until"}, {2 * day, "", ""}, {70 * day, "expires soon", ""}, {19 * day, "expired at", "expired at"},
		} {
			time.Sleep(step.after)
			ctx, cancel := context.WithTimeout(t.Context(), expiryPause+time.Minute)
			port.keepCheckingCertificate(ctx)
			cancel()
			if step.logged == "" && log.Len() > 0 || step.logged != "" && strings.Count(log.String(), step.logged) != 2 {
				t.Errorf("with %s left, it logged %q in an hour", time.Until(until), log.String())
			}
			if err := ready(); (err == nil) != (step.unready == "") || err != nil && !strings.Contains(err.Error(), step.unready) {
				t.Errorf("with %s left, its readiness is %v", time.Until(until), err)
			}
			log.Reset()
		}
		registry := prometheus.NewRegistry()
		port.Register(registry)
		metrics, _ := registry.Gather()
		var got float64
		for _, m := range metrics {
			if m.GetName() == "kestrel_public_certificate_expiry_timestamp_seconds" {
				got = m.Metric[0].GetGauge().GetValue()
			}
		}
		if got != float64(until.Unix()) {
			t.Errorf("the metric is %v", got)
		}
	})
}
