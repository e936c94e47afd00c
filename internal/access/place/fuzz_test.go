package place_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// FuzzRoster checks that a roster takes in only what the authority signed.
func FuzzRoster(f *testing.F) {
	authority := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	var signed place.Roster
	for n := range uint8(3) {
		c, err := place.Certificate{Replicas: 3, Place: n + 1, Generation: 2, Key: chain.KeyOf(authority)}.Sign(authority)
		if err != nil {
			f.Fatal(err)
		}
		signed = append(signed, c)
	}
	var w wire.Writer
	signed.Write(&w)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, data []byte) {
		roster, _ := signed[:1].With(chain.KeyOf(authority), place.ReadRoster(wire.NewReader(data))...)
		for _, c := range roster {
			if !slices.Contains(signed, c) {
				t.Fatalf("it took in %+v", c)
			}
		}
	})
}
