package witness

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// No bytes pass for a replica's order, only the signed ones pass for an answer, and a file is read back as it was written.
func FuzzMessagesAndFiles(f *testing.F) {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id, key, challenge := chain.ID{1}, chain.KeyOf(secret), chain.Hash{2}
	answer := Answer{}.seal(challenge, secret, id)
	f.Add(answer)
	f.Add(record{lost: []Head{{Height: 7}}}.encode(id, key))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := unsealOrder(data, id, key); err == nil {
			t.Error("an order passes that no replica signed")
		}
		if _, err := unsealAnswer(data, challenge, key, id); (err == nil) != bytes.Equal(data, answer) {
			t.Errorf("as an answer it gives %v", err)
		}
		if r, err := decodeRecord(data, id, key); err == nil && !bytes.Equal(r.encode(id, key), data) {
			t.Error("the file has two encodings")
		}
	})
}
