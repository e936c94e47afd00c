package door

import (
	"crypto/ed25519"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// knockPrefix starts a knock, and what is signed for it. It carries the version.
const knockPrefix = "kestrel-knock/1"

// Knock lets a replica tell a seat from a stranger by the first message of the
// handshake, so that the seat never waits among strangers. It travels in that
// message's list of protocols, where it is never chosen.
//
// A knock proves nothing about its sender, since whoever sees one can send it again. It only says
// whose account pays for the handshake, and there the newest knock goes first.
type Knock struct {
	Key  chain.Key
	Time uint64 // by the seat's own clock, and compared only with its other knocks

	signature []byte
}

func knock(secret ed25519.PrivateKey, authority chain.Key, time uint64) string {
	k := Knock{Key: chain.KeyOf(secret), Time: time}
	w := wire.Writer(knockPrefix)
	w.B32(k.Key)
	w.U64(k.Time)
	w.Raw(ed25519.Sign(secret, k.message(authority)))
	return string(w)
}

func (k Knock) message(authority chain.Key) []byte {
	w := wire.Writer(knockPrefix)
	w.B32(authority)
	w.U64(k.Time)
	return w
}

// FindKnock reads the first knock among the protocols that a caller names.
func FindKnock(protocols []string) (k Knock, ok bool) {
	const signed = len(k.Key) + 8
	for _, protocol := range protocols {
		if fields, ok := strings.CutPrefix(protocol, knockPrefix); ok && len(fields) == signed+ed25519.SignatureSize {
			r := wire.NewReader([]byte(fields[:signed]))
			return Knock{r.B32(), r.U64(), []byte(fields[signed:])}, true
		}
	}
	return Knock{}, false
}

// Signed reports whether the knock's key made it, for the replicas of an authority.
func (k Knock) Signed(authority chain.Key) bool {
	return ed25519.Verify(k.Key[:], k.message(authority), k.signature)
}
