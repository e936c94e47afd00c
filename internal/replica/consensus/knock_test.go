package consensus

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// The same bytes are read as each thing that comes from the other end before it has proved a key.
func FuzzWhatAStrangerSendsAPeer(f *testing.F) {
	_, all, err := place.Found(2)
	must(f, err)
	tr := newTransport(all[0], map[ID]string{2: "nowhere"}, DefaultElectionTimeout, slog.New(slog.DiscardHandler))
	tr.follow(place.Roster{all[0].Certificate, all[1].Certificate})
	shown, err := tr.introduction()
	must(f, err)
	leaf, err := x509.ParseCertificate(shown.Certificate[0])
	must(f, err)
	f.Add(leaf.SubjectKeyId)
	f.Add(encodeFixed(knock{Mark: knockMark, Place: 2, Salt: tr.knocks.with[2].current.value}))
	f.Add(encodeFixed(notice{Admitted: true, Certificate: all[1].Certificate}))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = introduced(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{SubjectKeyId: b}}})
		_ = tr.readNotice(2, bytes.NewReader(b))
		if a := tr.knocks.with[2]; a.noticed.secret != nil && a.noticed.with != all[1].Certificate {
			t.Errorf("a notice gave a key to %v", a.noticed.with)
		}
		k, _ := parseFixed[knock](b)
		k.Salt = tr.knocks.with[2].current.value // Every notice tells him that.
		if knocker, _ := tr.answer(k); knocker != 0 {
			t.Errorf("%x was taken for a knock of replica %d", b, knocker)
		}
	})
}
