package peerport

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"time"

	"filippo.io/edwards25519"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// A TLS handshake takes an open file and a part of a core before it shows who calls. So a peer puts a short token, its preauth,
// before its hello, in the same packet, and the callee judges that for a hash or two. A preauth only decides
// whether the handshake is worth its cost. Who is at the other end is still for the handshake to prove.
//
// A preauth ends in a MAC, under a secret that only the holders of two certificates can work out.
// It is good once: it holds a salt that the callee chose, and a number that is new under that salt.
//
// Every preauth, good or bad, gets a reply, which holds the salt and the callee's certificate.
// Replicas dial each other all the time. So each learns, at a pace of its own choosing, the key with which the
// other will preauth, even if that key is new or its own disk is empty. Nothing vouches for a reply.
// It is used for making preauths and for nothing else, and the next one replaces it.

// preauth is the start of a call to the peers' port.
type preauth struct {
	Mark           byte                 // It is preauthMark.
	Place          uint8                // This is the caller's.
	AdmissionToken lobby.AdmissionToken // Only the kernel reads it.
	Salt           uint64
	Number         uint64
	MAC            [16]byte
}

// preauthReply answers a preauth.
type preauthReply struct {
	Admitted    bool // TLS follows. Otherwise the callee hangs up.
	Salt        uint64
	Certificate place.Certificate
}

const (
	preauthMark          = 'K' // No record of TLS begins so.
	admissionTokenOffset = 2
	// A salt is changed at the first preauth after saltLife, or at its maxPerSalt'th. The one before it stays good.
	// So whoever overhears an admission token can soon crowd no lobby with it, and a salt that nobody uses never runs out.
	saltLife, maxPerSalt = 10 * time.Second, 4096
)

var preauthSize, replySize = binary.Size(preauth{}), binary.Size(preauthReply{})

func encodeFixed(m any) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, m) // It is given only types of a fixed size.
	return b
}

// decodeFixed gives the zero value if there are too few bytes.
func decodeFixed[T any](b []byte) (m T) {
	_, _ = binary.Decode(b, binary.BigEndian, &m)
	return m
}

// pairKey is the secret that this replica shares with the holder of a certificate. The zero pairKey is none.
type pairKey struct {
	with   place.Certificate
	secret []byte
}

// newPairKey returns none for a certificate that the authority did not sign. It turns the signing
// keys into the X25519 keys with the same secrets, so that a certificate needs no second key.
func newPairKey(own place.Credentials, with place.Certificate) pairKey {
	point, err := new(edwards25519.Point).SetBytes(with.Key[:])
	if err != nil || !with.SignedBy(own.Authority) {
		return pairKey{}
	}
	scalar := sha512.Sum512(own.Secret.Seed())
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:32])           // Any 32 bytes will do,
	public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery()) // for either key.
	secret, err := private.ECDH(public)
	if err != nil {
		return pairKey{}
	}
	return pairKey{with, secret}
}

// sum covers the caller's place, so that what is good in one direction is not good in the other.
func (p pairKey) sum(purpose string, caller uint8, salt, number uint64) []byte {
	w := wire.Writer(purpose)
	w.U8(caller)
	w.U64(salt)
	w.U64(number)
	h := hmac.New(sha256.New, p.secret)
	h.Write(w)
	return h.Sum(nil)
}

func (p pairKey) admissionToken(caller uint8, salt uint64) lobby.AdmissionToken {
	return lobby.AdmissionToken(p.sum("kestrel peer's badge\x00", caller, salt, 0))
}

func (p pairKey) mac(k preauth) [16]byte {
	return [16]byte(p.sum("kestrel peer's knock\x00", k.Place, k.Salt, k.Number))
}

// salt is one that this replica has given a peer, with the numbers of the preauths that it has admitted under it.
type salt struct {
	value uint64 // It is never zero, which stands for none.
	since time.Time
	spent map[uint64]bool
}

func newSalt(now time.Time) salt { return salt{randomNumber() | 1, now, make(map[uint64]bool)} }

func randomNumber() uint64 {
	var b [8]byte
	rand.Read(b[:]) //nolint:errcheck // The system's randomness does not fail.
	return binary.BigEndian.Uint64(b[:])
}

// peerKeys is what a replica knows for making preauths to one peer, and for checking those of that peer. It does no I/O.
type peerKeys struct {
	// listed is for the place's holder in the roster, and replied for the certificate in the last reply.
	listed, replied pairKey
	// theirs is the salt in the last reply.
	theirs            uint64
	current, previous salt
}

// keys lists those whose preauths count. A key that is known to be replaced is a stranger's.
func (a *peerKeys) keys() []pairKey {
	keys := slices.CompactFunc([]pairKey{a.listed, a.replied}, func(p, q pairKey) bool { return p.with == q.with })
	return slices.DeleteFunc(keys, func(p pairKey) bool { return p.secret == nil || place.Roster{a.listed.with}.Refuses(p.with) })
}

// judge reports whether a preauth is the peer's and is new, and spends it if so.
func (a *peerKeys) judge(k preauth, now time.Time) bool {
	s := a.current
	if k.Salt != s.value {
		s = a.previous
	}
	made := func(p pairKey) bool { mac := p.mac(k); return hmac.Equal(mac[:], k.MAC[:]) }
	if k.Salt != s.value || s.spent[k.Number] || len(s.spent) >= 2*maxPerSalt || !slices.ContainsFunc(a.keys(), made) {
		return false
	}
	s.spent[k.Number] = true
	if k.Salt == a.current.value && (len(s.spent) >= maxPerSalt || now.Sub(s.since) >= saltLife) {
		a.previous, a.current = a.current, newSalt(now)
	}
	return true
}

// next makes this replica's next. Its admission token is made with the peer's salt, or else with none, for a peer that may have restarted.
// If no key of the peer's is known, the preauth only asks for a reply.
func (a *peerKeys) next(own uint8, salted bool) preauth {
	key := a.replied
	if key.secret == nil {
		key = a.listed
	}
	k := preauth{Mark: preauthMark, Place: own, AdmissionToken: key.admissionToken(own, 0), Salt: a.theirs, Number: randomNumber()}
	if salted {
		k.AdmissionToken = key.admissionToken(own, a.theirs)
	}
	k.MAC = key.mac(k)
	return k
}

// routes leads the peer's calls to its own lobby. An admission token with no salt is good for as long as the keys are,
// so such calls have another lobby, where one that was overheard can hold up only a peer that needs a reply.
func (a *peerKeys) routes(peer uint8, own, unsalted int) (routes []lobby.Route) {
	for _, key := range a.keys() {
		routes = append(routes,
			lobby.Route{AdmissionToken: key.admissionToken(peer, a.current.value), Lobby: own},
			lobby.Route{AdmissionToken: key.admissionToken(peer, a.previous.value), Lobby: own},
			lobby.Route{AdmissionToken: key.admissionToken(peer, 0), Lobby: unsalted})
	}
	return routes
}
