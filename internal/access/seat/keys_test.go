package seat

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A replica that has lost its disk admits the genesis's key, however often that has been replaced (bug 5071).
func TestAnAdmissionOfAnOldKeyTakesNoOtherAway(t *testing.T) { synctest.Test(t, admitAnOldKey) }

func admitAnOldKey(t *testing.T) {
	key := func(n byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
	}
	first, second, third := key(1), key(2), key(3)
	for name, own := range map[string]ed25519.PrivateKey{"moved into place": second, "only ever the next key": first} {
		c := New(Config{Secret: first, Log: slog.New(slog.DiscardHandler)})
		c.Hold(first, second)
		c.noteAdmitted(chain.KeyOf(second))
		c.Hold(own, third)
		c.noteAdmitted(chain.KeyOf(first))
		if keys := c.Keys(); keys.Own != chain.KeyOf(own) || keys.Next != chain.KeyOf(third) || keys.Filed != own.Equal(first) {
			t.Errorf("%s: it names the keys %+v", name, keys)
		}
		c.dials.links = []*link{{secret: second, head: seatwire.Head{Serving: true}, heard: time.Now()}, {secret: first, heard: time.Now()}}
		if keys := c.Keys(); keys.Playing != chain.KeyOf(second) { // bug 5422
			t.Errorf("%s: a replica that serves has admitted the second key, and it names %+v", name, keys)
		}
		if !second.Equal(c.noteAdmitted(chain.KeyOf(second))) {
			t.Errorf("%s: it has dropped the key that is in force", name)
		}
	}
}
