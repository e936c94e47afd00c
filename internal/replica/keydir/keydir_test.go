package keydir

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

func TestCredentialsAreReadBackUnlessTheyDoNotBelongTogether(t *testing.T) {
	_, all, err := place.Found(2)
	must(t, err)
	dir := t.TempDir()
	must(t, Save(dir, all[1]))
	if loaded, err := Load(dir); err != nil || !reflect.DeepEqual(loaded, all[1]) {
		t.Errorf("loaded %v: %v", loaded, err)
	}
	own := CertificateText(all[1].Certificate, all[1].Authority)
	for says, text := range map[string][]byte{
		"is for the key":              CertificateText(all[0].Certificate, all[0].Authority),
		"not as the authority signed": bytes.Replace(own, []byte(`"generation": 1`), []byte(`"generation": 2`), 1),
		"has format 2":                bytes.Replace(own, []byte(`"format": 1`), []byte(`"format": 2`), 1),
	} {
		must(t, os.WriteFile(filepath.Join(dir, CertificateFile), text, 0o600))
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
