package intake

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// An envelope that cannot be read takes no place in its group, so each verdict must still find its own envelope.
func TestEachEnvelopeOfABatchGetsTheAnswerThatItWouldAlone(t *testing.T) {
	id, r := chain.ID{7}, rand.New(rand.NewPCG(1, 2))
	for size := range 40 {
		batch := make([][]byte, size)
		for i := range batch {
			e := chain.Envelope{Chain: id, Expiry: 9, Salt: r.Uint64(), Moves: []chain.Move{chain.Withdraw{Amount: 1}}}
			batch[i] = e.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, 32))).Encode()
			switch r.IntN(6) {
			case 0:
				batch[i] = batch[i][:50]
			case 1:
				batch[i][len(batch[i])-1-r.IntN(64)] ^= 1
			}
		}
		answered := 0
		for _, got := range chain.OpenEachBy(checkSignatures, batch, id) {
			if _, want := chain.Open(batch[answered], id); got != want {
				t.Errorf("envelope %d of %d is %s, and alone it is %s", answered, size, got.String(), want.String())
			}
			answered++
		}
		if answered != size {
			t.Errorf("%d envelopes have %d answers", size, answered)
		}
	}
}
