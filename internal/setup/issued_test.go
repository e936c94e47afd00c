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

func TestAChainKeepsItsSizeUntilEveryPlaceHasACertificateOfTheNew(t *testing.T) { // bug 2060
	secret, record := newKey(), Issued(t.TempDir())
	authority, generation := chain.KeyOf(secret), uint32(0)
	draw := func(replica, of uint8) place.Certificate {
		generation++
		return must(place.Draw(secret, of, replica, generation)).Certificate
	}
	for replica := range uint8(5) {
		if err := record.Add(draw(replica+1, 5), authority); err != nil {
			t.Fatal(err)
		}
	}
	for replica := uint8(1); replica <= 7; replica++ {
		if err := record.Grow(draw(replica, 7), authority); err != nil {
			t.Fatal(err)
		}
		five, seven := record.Add(draw(3, 5), authority), record.Add(draw(1, 7), authority)
		if grown := replica == 7; (five != nil) != grown || (seven == nil) != grown {
			t.Fatalf("with %d of seven certified, one of five gives %v, and one of seven %v", replica, five, seven)
		}
	}
}
