package peerport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// The same bytes are read as each thing that comes from the other end before it has proved a key.
func FuzzWhatAStrangerSendsAPeer(f *testing.F) {
	_, all, err := place.Found(2)
	must(f, err)
	tr := New(Config{Credentials: all[0], Addresses: map[ID]string{2: "nowhere"}, Patience: 2 * time.Second, Logger: slog.New(slog.DiscardHandler)})
	tr.Follow(place.Roster{all[0].Certificate, all[1].Certificate})
	shown, err := tr.introduction()
	must(f, err)
	leaf, err := x509.ParseCertificate(shown.Certificate[0])
	must(f, err)
	f.Add(leaf.SubjectKeyId)
	f.Add(encodeFixed(preauth{Mark: preauthMark, Place: 2, Salt: tr.preauth.with[2].current.value}))
	f.Add(encodeFixed(preauthReply{Admitted: true, Certificate: all[1].Certificate}))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = introduced(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{SubjectKeyId: b}}})
		_ = tr.readReply(2, bytes.NewReader(b))
		if a := tr.preauth.with[2]; a.replied.secret != nil && a.replied.with != all[1].Certificate {
			t.Errorf("a notice gave a key to %v", a.replied.with)
		}
		k := decodeFixed[preauth](b)
		k.Salt = tr.preauth.with[2].current.value // Every reply tells him that.
		if peer, _ := tr.answer(k); peer != 0 {
			t.Errorf("%x was taken for an initiation of replica %d", b, peer)
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
