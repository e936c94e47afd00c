package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

func TestTheAuthoritysRecordKnowsTheNewestKeysAndIssuesNoGenerationTwice(t *testing.T) { // bug 525
	secret, record := newKey(), Issued(filepath.Join(t.TempDir(), "new"))
	authority := chain.KeyOf(secret)
	draw := func(replicas uint8, generation uint32) place.Certificate {
		return must(place.Draw(secret, replicas, 2, generation)).Certificate
	}
	newest := draw(5, 10)
	for _, c := range []place.Certificate{draw(5, 1), draw(5, 9), newest, newest} {
		if err := record.Add(c, authority); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []place.Certificate{draw(5, 10), draw(5, 3), draw(3, 11)} {
		if record.Add(c, authority) == nil {
			t.Errorf("%s of %d was issued", c, c.Replicas)
		}
	}
	if got := must(record.Roster(authority)); got.Holder(2) != newest || len(got) != 1 {
		t.Errorf("it knows %v", got)
	}
	if _, err := record.Roster(chain.KeyOf(newKey())); err == nil {
		t.Error("it serves another authority")
	}
	const damaged = "replica-2-generation-10.json"
	if err := os.Truncate(filepath.Join(string(record), damaged), 9); err != nil {
		t.Fatal(err)
	}
	if _, err := record.Roster(authority); err == nil || !strings.Contains(err.Error(), damaged) {
		t.Errorf("with its newest certificate damaged, it says %v", err)
	}
}
